package formats

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	methodPattern    = regexp.MustCompile(`NewMethod\[([\w.]+), ([\w.]+)\]\(\s*"([^"]+)"`)
	errorCodePattern = regexp.MustCompile(`\b(?:NewError|errorcode\.New|newRefusal)\(\s*"([^"]+)"`)
	sincePattern     = regexp.MustCompile(`Since version (\d+)`)
)

// declarations holds what crosses the network or is stored apart from the codecs' types.
type declarations struct {
	// Methods has the request and the reply type of each method, by its name.
	Methods map[string][2]string `json:"methods,omitempty"`
	// ErrorCodes is sorted.
	ErrorCodes []string `json:"error_codes,omitempty"`
	// Enumerations has the constants of each encoded type that iota numbers, by "package.Type = EXPRESSION" for each block.
	Enumerations map[string]enumeration `json:"enumerations,omitempty"`
}

type enumeration struct {
	// firstValue is the expression of Names[0].
	firstValue string
	Names      []string `json:"names"`
	// Since has N for each constant whose comment says "Since version N".
	Since map[string]string `json:"-"`
}

func readSourceDeclarations(t *testing.T, schemas schemaSet) declarations {
	source, found := os.DirFS("../../internal"), declarations{Methods: map[string][2]string{}, Enumerations: map[string]enumeration{}}
	require.NoError(t, fs.WalkDir(source, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, "_gen.go") ||
			strings.HasPrefix(name, "simulation/") {
			return err
		}
		text, err := fs.ReadFile(source, name)
		require.NoError(t, err)
		packageName := path.Base(path.Dir(name))
		for _, match := range methodPattern.FindAllStringSubmatch(string(text), -1) {
			found.Methods[match[3]] = [2]string{qualifyName(packageName, match[1]), qualifyName(packageName, match[2])}
		}
		for _, match := range errorCodePattern.FindAllStringSubmatch(string(text), -1) {
			found.ErrorCodes = append(found.ErrorCodes, match[1])
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ParseComments|parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if typeName, constants := readEnumeration(declaration); schemas[qualifyName(packageName, typeName)].Underlying != "" {
				found.Enumerations[qualifyName(packageName, typeName)+" = "+constants.firstValue] = constants
			}
		}
		return nil
	}))
	slices.Sort(found.ErrorCodes)
	return found
}

func qualifyName(packageName, name string) string {
	if strings.Contains(name, ".") {
		return name
	}
	return packageName + "." + name
}

// readEnumeration returns an empty typeName unless declaration is a block of constants whose first has a type and uses iota.
func readEnumeration(declaration ast.Decl) (typeName string, constants enumeration) {
	block, isBlock := declaration.(*ast.GenDecl)
	if !isBlock || block.Tok != token.CONST || len(block.Specs) == 0 {
		return "", constants
	}
	first := block.Specs[0].(*ast.ValueSpec)
	if first.Type == nil || !strings.Contains(types.ExprString(first.Values[0]), "iota") {
		return "", constants
	}
	constants = enumeration{firstValue: types.ExprString(first.Values[0]), Since: map[string]string{}}
	for index, specification := range block.Specs {
		constant := specification.(*ast.ValueSpec)
		if name := constant.Names[0].Name; index > 0 && len(constant.Values) > 0 || strings.HasSuffix(name, "Count") { // It is not a value of the type.
			break
		}
		constants.Names = append(constants.Names, constant.Names[0].Name)
		if match := sincePattern.FindStringSubmatch(constant.Doc.Text() + constant.Comment.Text()); match != nil {
			constants.Since[constant.Names[0].Name] = match[1]
		}
	}
	return types.ExprString(first.Type), constants
}
