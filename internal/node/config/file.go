package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"tenure/internal/node/datadir"
)

const byteOrderMark = "\ufeff"

const fileHeader = "# Tenure cluster configuration. Every node uses the same file. It holds secrets: keep it at mode 0600.\n\n"

// Load reads and validates the file at path, or FileName in it if path is a
// directory. Relative paths in the file are resolved against the file's directory.
func Load(path string) (*Config, error) { return Source{Path: path}.Load() }

func resolvePath(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, FileName)
	}
	return path
}

// Parse decodes and validates document, and reads its cluster.secrets_directory. Each line of an error starts with name, and quotes no secret.
func Parse(name string, document []byte) (*Config, error) {
	config := getDefaults()
	lines, err := decodeDocument(name, document, config)
	if err != nil {
		return nil, err
	}
	if err := config.readSecrets(name); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if err := describeProblems(name, lines, config.findProblems()); err != nil {
		return nil, err
	}
	return config, nil
}

// decodeDocument sets the keys of config that document has, and returns the result of indexLines.
func decodeDocument(name string, document []byte, config *Config) (lines map[string]int, err error) {
	document = bytes.TrimPrefix(document, []byte(byteOrderMark))
	if err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(config); err != nil {
		return nil, describeDecodeError(name, document, err)
	}
	if lines, err = indexLines(document); err != nil {
		return nil, fmt.Errorf("%s:%w", name, err)
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s:1: the file has no keys; copy the cluster's configuration here, or write a new one with 'tenure init'", name)
	}
	return lines, nil
}

// describeProblems returns nil if there are none. name is empty if no file has the values.
func describeProblems(name string, lines map[string]int, problems []problem) error {
	var errs []error
	for _, problem := range problems {
		if name == "" {
			errs = append(errs, problem)
		} else {
			errs = append(errs, fmt.Errorf("%s:%d: %w", name, findLine(lines, problem.path), problem))
		}
	}
	return errors.Join(errs...)
}

// Save validates c and atomically writes it to path with mode 0600. It omits the secrets that cluster.secrets_directory holds.
func (c *Config) Save(path string) error {
	saved := *c
	for _, secret := range saved.listSecrets() {
		if directory := c.getSecretsDirectory(path); directory != "" {
			if stored, _ := readSecret(directory, secret.key); stored == normalizeSecret(*secret.value) {
				*secret.value = ""
			}
		}
	}
	document, err := toml.Marshal(saved)
	if err := errors.Join(describeProblems("", nil, c.findProblems()), err); err != nil {
		return err
	}
	return datadir.WriteFile(path, append([]byte(fileHeader), document...))
}

func describeDecodeError(name string, document []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, unknownKey := range unknown.Errors {
			line, _ := unknownKey.Position()
			key := unknownKey.Key()
			parent, depth := findType(key)
			errs = append(errs, fmt.Errorf("%s:%d: unknown key %q; remove it or use one of: %s", name, line, strings.Join(key[:min(depth+1, len(key))], "."), listKeys(parent)))
		}
		return errors.Join(errs...)
	}
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", name, err)
	}
	line, column := invalid.Position()
	// The decoder reports only the first byte of a multi-byte character.
	if character := getCharacter(document, line, column); character > unicode.MaxASCII && character != utf8.RuneError {
		return fmt.Errorf("%s:%d: unexpected character %#U at column %d; replace it with an ASCII space, quote or letter", name, line, character, column)
	}
	if expected, depth := findType(invalid.Key()); depth > 0 && depth == len(invalid.Key()) {
		if example := describeType(expected); example != "" {
			return fmt.Errorf("%s:%d: %s: expected %s, given once (%w)", name, line, strings.Join(invalid.Key(), "."), example, err)
		}
	}
	return fmt.Errorf("%s:%d: invalid syntax at column %d (%w); write UTF-8 lines of the form key = \"value\"", name, line, column, err)
}

// getCharacter returns the character at a line and byte column, both counted from 1, or utf8.RuneError.
func getCharacter(document []byte, line, column int) rune {
	lines := bytes.Split(document, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 || column > len(lines[line-1]) {
		return utf8.RuneError
	}
	character, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return character
}

// findType returns the type of the longest known prefix of key, and that prefix's length.
func findType(key toml.Key) (current reflect.Type, depth int) {
	current = reflect.TypeFor[Config]()
	for ; depth < len(key) && current.Kind() == reflect.Struct; depth++ {
		fields := reflect.VisibleFields(current)
		index := slices.IndexFunc(fields, func(field reflect.StructField) bool { return strings.EqualFold(getKeyName(field), key[depth]) })
		if index < 0 {
			break
		}
		if current = fields[index].Type; current.Kind() == reflect.Slice {
			current = current.Elem()
		}
	}
	return current, depth
}

func getKeyName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return name
}

func listKeys(table reflect.Type) string {
	var names []string
	if table.Kind() == reflect.Struct {
		for field := range table.Fields() {
			names = append(names, getKeyName(field))
		}
	}
	return strings.Join(names, ", ")
}

func describeType(value reflect.Type) string {
	switch {
	case value == reflect.TypeFor[Duration]():
		return `a quoted duration such as "2s"`
	case value == reflect.TypeFor[ByteSize]():
		return `a quoted size such as "256MiB"`
	}
	return map[reflect.Kind]string{reflect.String: "a quoted string", reflect.Int: "an integer without quotes", reflect.Bool: "true or false without quotes"}[value.Kind()]
}

// indexLines maps the path of each table and key of a valid document, such as "node.2.address", to its line.
// The decoder ignores case but not when it looks for repetitions, so a second spelling would silently replace the first. That is an error.
func indexLines(document []byte) (map[string]int, error) {
	lines, tableCounts, table := map[string]int{}, map[string]int{}, ""
	spellings := map[string]string{}
	var parser unstable.Parser
	parser.Reset(document)
	line, offset := 1, 0
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		for keys := expression.Key(); keys.Next(); {
			parts = append(parts, string(keys.Node().Data))
			keyOffset := int(keys.Node().Raw.Offset)
			line, offset = line+bytes.Count(document[offset:keyOffset], []byte("\n")), keyOffset
		}
		spelling := strings.Join(parts, ".")
		path := strings.ToLower(spelling)
		if expression.Kind == unstable.KeyValue {
			path = strings.TrimPrefix(table+"."+path, ".")
		}
		if previous, found := spellings[path]; found && previous != spelling {
			return nil, fmt.Errorf("%d: %q is also spelled %q in an earlier line; write both in lower case, and give each key once", line, spelling, previous)
		}
		if spellings[path] = spelling; expression.Kind == unstable.KeyValue {
			lines[path] = line
			continue
		}
		if table = path; expression.Kind == unstable.ArrayTable {
			table = fmt.Sprintf("%s.%d", path, tableCounts[path])
			tableCounts[path]++
		}
		lines[table] = line
	}
	return lines, nil
}

// findLine returns the line of path, or else of the nearest table that contains it.
func findLine(lines map[string]int, path string) int {
	for lines[path] == 0 && strings.Contains(path, ".") {
		path = path[:strings.LastIndexByte(path, '.')]
	}
	return max(lines[path], 1)
}
