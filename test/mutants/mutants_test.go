// Package mutants verifies that the tests can detect a violation of each safety
// rule. A mutant is a textual edit that is applied only through a build overlay,
// so no mutant exists in any production source file or binary.
package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	moduleRoot        = "../.."
	simulationPackage = "internal/simulation"
)

var (
	runMutants = flag.Bool("mutants", false, "build and test every mutant")
	seedLimit  = flag.Int("seed-limit", 5000, "the number of seeds within which the simulation must catch a mutant")

	seedFailurePattern = regexp.MustCompile(`seed=(\d+) backend=.*`)
)

// edit replaces the only occurrence of search in file, a path under internal/.
type edit struct{ file, search, replacement string }

type mutant struct {
	rule  int
	name  string
	edits []edit
	// testPackage and testName select the test that must fail. By default it is the simulation.
	testPackage, testName string
}

// registeredMutants is constant after initialization.
var registeredMutants []mutant

// registerMutants adds mutants to the suite. Call it from an init function.
func registerMutants(mutants ...mutant) { registeredMutants = append(registeredMutants, mutants...) }

func (m mutant) getTitle() string { return fmt.Sprintf("R%d %s", m.rule, m.name) }

// applyEdits returns the mutated contents by absolute path.
func (m mutant) applyEdits(t *testing.T) map[string]string {
	contents := map[string]string{}
	for _, e := range m.edits {
		path, err := filepath.Abs(filepath.Join(moduleRoot, "internal", e.file))
		require.NoError(t, err)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(original)
		}
		require.Equal(t, 1, strings.Count(contents[path], e.search),
			"mutant %q needs exactly one %q in internal/%s; update it in test/mutants", m.getTitle(), e.search, e.file)
		contents[path] = strings.Replace(contents[path], e.search, e.replacement, 1)
	}
	return contents
}

// buildTest returns the path of the test binary of testPackage, with contents in place of the files on disk.
func buildTest(t *testing.T, testPackage string, contents map[string]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binary, "tenure/"+testPackage).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func runTest(t *testing.T, binary, testPackage string, arguments ...string) (output string, hasPassed bool) {
	command := exec.CommandContext(t.Context(), binary, append(arguments, "-test.v")...)
	command.Dir = filepath.Join(moduleRoot, testPackage)
	combined, err := command.CombinedOutput()
	return string(combined), err == nil
}

func TestEveryRuleHasAMutantThatApplies(t *testing.T) {
	mutantCounts := map[int]int{}
	for _, m := range registeredMutants {
		m.applyEdits(t)
		mutantCounts[m.rule]++
	}
	for rule := 3; rule <= 19; rule++ {
		require.Positive(t, mutantCounts[rule], "R%d has no mutant", rule)
	}
}

// TestEveryMutantIsCaught also requires the failing seed or test to pass without the mutant.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*runMutants {
		t.Skip("needs the flag -mutants; run make test-mutants")
	}
	originalSimulation := buildTest(t, simulationPackage, nil)
	for _, m := range registeredMutants {
		t.Run(m.getTitle(), func(t *testing.T) {
			t.Parallel()
			if m.testName != "" {
				checkWithTest(t, m)
			} else {
				checkWithSimulation(t, m, originalSimulation)
			}
		})
	}
}

func checkWithSimulation(t *testing.T, m mutant, originalSimulation string) {
	binary := buildTest(t, simulationPackage, m.applyEdits(t))
	output, _ := runTest(t, binary, simulationPackage, "-test.run=^TestSeeds$", "-workers=1", "-max-failures=1", fmt.Sprintf("-seed-count=%d", *seedLimit))
	failure := seedFailurePattern.FindStringSubmatch(output)
	require.NotNil(t, failure, "no seed below %d fails:\n%.300s", *seedLimit, output)
	output, hasPassed := runTest(t, originalSimulation, simulationPackage, "-test.run=^TestSeeds$", "-seed-count=1", "-first-seed="+failure[1])
	require.True(t, hasPassed, "seed %s also fails without the mutant:\n%s", failure[1], output)
	t.Logf("caught by %.330s", failure[0])
}

func checkWithTest(t *testing.T, m mutant) {
	selection := "-test.run=^" + m.testName + "$"
	output, _ := runTest(t, buildTest(t, m.testPackage, m.applyEdits(t)), m.testPackage, selection)
	require.Contains(t, output, "--- FAIL: "+m.testName, "the mutant survived")
	output, hasPassed := runTest(t, buildTest(t, m.testPackage, nil), m.testPackage, selection)
	require.True(t, hasPassed, "%s also fails without the mutant:\n%s", m.testName, output)
	t.Logf("caught by %s in %s", m.testName, m.testPackage)
}
