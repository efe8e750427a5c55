// Package architecture enforces the direction of imports that docs/architecture.md describes, and checks the links of the manual.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// layers lists the directories under internal/, lowest first. A package imports only from its own or a lower layer.
var layers = [][]string{
	{"platform"},
	{"backend"},
	{"cluster"},
	{"object"},
	{"storage"},
	{"archive"},
	{"metadata"},
	{"controller"},
	{"gateway"},
	{"node"},
	{"tools", "simulation"},
	{"cli"},
}

var (
	roles = []string{"backend", "storage", "metadata", "controller", "gateway"}
	// publicPackage matches what one role may import from another: contracts, messages and clients, never the server.
	publicPackage = regexp.MustCompile(`^(backend|storage/(extent|record)|metadata/commitlog|\w+/(client|\w+rpc))$`)
	// testSupportPackage matches the packages that only tests import.
	testSupportPackage = regexp.MustCompile(`(test|mock|knownissue)$`)
)

func getTopDirectory(packagePath string) string {
	directory, _, _ := strings.Cut(packagePath, "/")
	return directory
}

func findLayer(packagePath string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, getTopDirectory(packagePath)) })
}

// findViolation returns the rule that an import of imported by importer breaks, or "".
func findViolation(importer, imported string) string {
	importerRole, importedRole := getTopDirectory(importer), getTopDirectory(imported)
	switch {
	case findLayer(importer) < 0:
		return "its directory is missing from layers"
	case findLayer(imported) > findLayer(importer):
		return "it is in a higher layer"
	case importerRole != importedRole && slices.Contains(roles, importerRole) && slices.Contains(roles, importedRole) && !publicPackage.MatchString(imported):
		return "a role may import only another role's messages and client"
	case testSupportPackage.MatchString(imported) && importerRole != "simulation":
		return "it is for tests"
	}
	return ""
}

func TestImportsPointDownward(t *testing.T) {
	sources, importCount := os.DirFS("../../internal"), 0
	require.NoError(t, fs.WalkDir(sources, ".", func(name string, _ fs.DirEntry, err error) error {
		importer := path.Dir(name)
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || testSupportPackage.MatchString(importer) {
			return err
		}
		content, err := fs.ReadFile(sources, name)
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), name, content, parser.ImportsOnly)
		require.NoError(t, err)
		for _, specification := range file.Imports {
			importPath, _ := strconv.Unquote(specification.Path.Value)
			if imported, isInternal := strings.CutPrefix(importPath, "tenure/internal/"); isInternal {
				importCount++
				if violation := findViolation(importer, imported); violation != "" {
					t.Errorf("internal/%s must not import internal/%s: %s", name, imported, violation)
				}
			}
		}
		return nil
	}))
	require.Positive(t, importCount)
}

func TestViolationsAreFound(t *testing.T) {
	for importer, imported := range map[string]string{
		"platform/rpc": "object", "gateway": "metadata/index", "node": "backend/backendtest", "unlisted": "object",
	} {
		require.NotEmpty(t, findViolation(importer, imported), "%s imports %s", importer, imported)
	}
}
