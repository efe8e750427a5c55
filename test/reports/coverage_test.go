package reports_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryMetricAppearsInAProcessTest(t *testing.T) {
	paths, err := filepath.Glob("../*/*_test.go")
	require.NoError(t, err)
	var sources []byte
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		sources = append(sources, source...)
	}
	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	names := regexp.MustCompile("(?m)^\\| `(tenure_\\w+)` \\|").FindAllSubmatch(manual, -1)
	require.NotEmpty(t, names)
	for _, match := range names {
		assert.True(t, bytes.Contains(sources, match[1]), "no test under test/ checks %s against its event; add one to this package", match[1])
	}
}
