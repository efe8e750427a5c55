package architecture

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listBugNumbers returns the sorted numbers that pattern captures in the files under root whose names end in suffix.
func listBugNumbers(t *testing.T, root, suffix, pattern string) []string {
	repository, numbers, compiled := os.DirFS("../.."), map[string]bool{}, regexp.MustCompile(pattern)
	require.NoError(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := fs.ReadFile(repository, path)
		for _, match := range compiled.FindAllSubmatch(content, -1) {
			numbers[string(match[1])] = true
		}
		return err
	}))
	return slices.Sorted(maps.Keys(numbers))
}

func TestEveryOpenBugHasATestAndIsListed(t *testing.T) {
	const markPattern, rowPattern = `knownissue\.(?:Check|Report)\([\w.]+, (\d+),`, `(?m)^\| (\d+) \|`
	tested := slices.Concat(listBugNumbers(t, "internal", "_test.go", markPattern), listBugNumbers(t, "test", "_test.go", markPattern))
	slices.Sort(tested)
	tested = slices.Compact(tested)
	assert.ElementsMatch(t, tested, listBugNumbers(t, "README.md", ".md", rowPattern), "README.md")
	assert.ElementsMatch(t, tested, listBugNumbers(t, "docs/known-issues.md", ".md", rowPattern), "docs/known-issues.md")
	assert.Subset(t, listBugNumbers(t, "journal/bugs", ".md", `\A# Bug (\d+)`), tested, "journal/bugs")
	assert.Subset(t, tested, listBugNumbers(t, "journal/bugs", ".md", `\A# Bug (\d+).*\(open\)\n`), "the open bugs of journal/bugs")
}
