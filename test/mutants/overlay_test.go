package mutants

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// selectorVariable is the environment variable that selects a mutant, by title, in a binary of a sharedBuild.
const selectorVariable = "TENURE_TEST_MUTANT"

// sourceFile is the part of a Go file that mutants compare.
type sourceFile struct {
	content, packageName string
	// functions is keyed by the declaration's text before the body.
	functions map[string]*ast.FuncDecl
	// otherDeclarations is the text of the imports, constants, variables and types.
	otherDeclarations string
}

func parseSourceFile(t *testing.T, path, content string) *sourceFile {
	// Positions in the first file of a set are its offsets plus 1.
	parsed, err := parser.ParseFile(token.NewFileSet(), path, content, parser.SkipObjectResolution)
	require.NoError(t, err)
	file := &sourceFile{content: content, packageName: parsed.Name.Name, functions: map[string]*ast.FuncDecl{}}
	for _, declaration := range parsed.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
			file.functions[content[function.Pos()-1:function.Body.Pos()-1]] = function
		} else {
			file.otherDeclarations += file.getText(declaration)
		}
	}
	return file
}

func (f *sourceFile) getText(node ast.Node) string { return f.content[node.Pos()-1 : node.End()-1] }

// formatBranch returns a statement that runs the body of function, and returns, if the mutant title is selected.
// A function literal keeps the scopes of the parameters, results and labels.
func (f *sourceFile) formatBranch(function *ast.FuncDecl, title string) string {
	var parameters, arguments []string
	for _, field := range function.Type.Params.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			parameters, arguments = append(parameters, name.Name+" "+f.getText(field.Type)), append(arguments, name.Name)
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				arguments[len(arguments)-1] += "..."
			}
		}
	}
	results, statement := "", "%s; return"
	if function.Type.Results != nil {
		results, statement = f.getText(function.Type.Results), "return %s"
	}
	call := fmt.Sprintf("func(%s) %s %s(%s)", strings.Join(parameters, ", "), results, f.getText(function.Body), strings.Join(arguments, ", "))
	return fmt.Sprintf("\nif selectedMutant == %q { "+statement+" }\n", title, call)
}

// listInsertions returns the text to insert at each offset of f, so that it behaves as mutated does
// while the mutant title is selected. It returns false if mutated differs outside of functions.
func (f *sourceFile) listInsertions(mutated *sourceFile, title string) (map[int]string, bool) {
	insertions := map[int]string{}
	for _, signature := range slices.Sorted(maps.Keys(mutated.functions)) {
		function := mutated.functions[signature]
		if original := f.functions[signature]; original == nil {
			insertions[len(f.content)] += "\n" + mutated.getText(function) + "\n"
		} else if f.getText(original.Body) != mutated.getText(function.Body) {
			insertions[int(original.Body.Lbrace)] = mutated.formatBranch(function, title)
		}
	}
	for signature := range f.functions {
		if mutated.functions[signature] == nil {
			return nil, false
		}
	}
	return insertions, f.otherDeclarations == mutated.otherDeclarations
}

// overlayBuild compiles binaries with replaced source files, each at most once.
type overlayBuild struct {
	directory string
	mutex     sync.Mutex
	builders  map[string]func() (string, error)
}

// newOverlayBuild takes the replacements' contents by absolute path.
func newOverlayBuild(t *testing.T, contents map[string]string) *overlayBuild {
	build, replacements := &overlayBuild{directory: t.TempDir(), builders: map[string]func() (string, error){}}, map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(build.directory, fmt.Sprintf("%d-%s", len(replacements), filepath.Base(path)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(build.directory, "overlay.json"), overlay, 0o600))
	return build
}

// buildBinary returns the path of the test binary of packagePath, or of the program if packagePath is mainPackage.
func (b *overlayBuild) buildBinary(t *testing.T, packagePath string) string {
	b.mutex.Lock()
	if b.builders[packagePath] == nil {
		b.builders[packagePath] = sync.OnceValues(func() (string, error) {
			binary, arguments := filepath.Join(b.directory, strings.ReplaceAll(packagePath, "/", "-")), []string{"test", "-c", "-vet=off"}
			if packagePath == mainPackage {
				arguments = []string{"build", "-buildvcs=false"}
			}
			arguments = append(arguments, "-ldflags=-w", "-overlay", filepath.Join(b.directory, "overlay.json"), "-o", binary, "tenure/"+packagePath)
			if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
			}
			return binary, nil
		})
	}
	builder := b.builders[packagePath]
	b.mutex.Unlock()
	binary, err := builder()
	require.NoError(t, err)
	return binary
}

// sharedBuild holds many mutants, of which selectorVariable selects one or none at run time.
// A build for each mutant would take most of the suite's time.
type sharedBuild struct {
	*overlayBuild
	// isIncluded lacks the titles of the mutants that need a build of their own.
	isIncluded map[string]bool
}

func newSharedBuild(t *testing.T, mutants []mutant) *sharedBuild {
	build := &sharedBuild{isIncluded: map[string]bool{}}
	originals, insertionsByPath := map[string]*sourceFile{}, map[string]map[int]string{}
	for _, m := range mutants {
		planned, isIncluded := map[string]map[int]string{}, true
		for path, content := range m.applyEdits(t) {
			if originals[path] == nil {
				original, err := os.ReadFile(path)
				require.NoError(t, err)
				originals[path], insertionsByPath[path] = parseSourceFile(t, path, string(original)), map[int]string{}
			}
			insertions, isSelectable := originals[path].listInsertions(parseSourceFile(t, path, content), m.getTitle())
			planned[path], isIncluded = insertions, isIncluded && isSelectable
		}
		if build.isIncluded[m.getTitle()] = isIncluded; !isIncluded {
			continue
		}
		for path, insertions := range planned {
			for offset, text := range insertions {
				insertionsByPath[path][offset] += text
			}
		}
	}
	contents := map[string]string{}
	for path, insertions := range insertionsByPath {
		content := originals[path].content
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
			content = content[:offset] + insertions[offset] + content[offset:]
		}
		contents[path] = content
		contents[filepath.Join(filepath.Dir(path), "selected_mutant.go")] = fmt.Sprintf(
			"package %s\n\nimport \"os\"\n\nvar selectedMutant = os.Getenv(%q)\n", originals[path].packageName, selectorVariable)
	}
	build.overlayBuild = newOverlayBuild(t, contents)
	return build
}

// getBuild returns a build whose binaries behave as m does while selectorVariable holds its title.
func (b *sharedBuild) getBuild(t *testing.T, m mutant) *overlayBuild {
	if b.isIncluded[m.getTitle()] {
		return b.overlayBuild
	}
	return newOverlayBuild(t, m.applyEdits(t))
}
