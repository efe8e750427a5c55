package formats

import (
	"io/fs"
	"os"
	"path"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listDecodableTypes returns the exported types in the source tree that have an UnmarshalMsg method, as "import path.Name".
func listDecodableTypes(t *testing.T) (names []string) {
	source, pattern := os.DirFS("../.."), regexp.MustCompile(`(?m)^func \(\w+ \*([A-Z]\w*)\) UnmarshalMsg\(`)
	require.NoError(t, fs.WalkDir(source, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(source, name)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			names = append(names, path.Join("tenure", path.Dir(name))+"."+string(match[1]))
		}
		return err
	}))
	return names
}

// collectEncodedTypes adds valueType and the types that its encoding contains to names.
func collectEncodedTypes(valueType reflect.Type, names map[string]bool) {
	names[valueType.PkgPath()+"."+valueType.Name()] = true
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectEncodedTypes(valueType.Elem(), names)
	case reflect.Struct:
		for field := range valueType.Fields() {
			if isEncodedField(field) {
				collectEncodedTypes(field.Type, names)
			}
		}
	default:
	}
}

func TestRoundTripCoversEveryExportedType(t *testing.T) {
	covered := map[string]bool{}
	for _, message := range listMessages() {
		collectEncodedTypes(reflect.TypeOf(message), covered)
	}
	decodable := listDecodableTypes(t)
	require.Contains(t, decodable, "tenure/internal/cluster/clustermap.Map")
	for _, name := range decodable {
		if !covered[name] {
			t.Errorf("type %s is neither in listMessages nor part of a type in it", name)
		}
	}
}
