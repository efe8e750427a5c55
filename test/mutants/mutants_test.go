// Package mutants verifies that the tests can detect a violation of each safety
// rule. A mutant is a textual edit that is applied only through a build overlay,
// so no mutant exists in any production source file or binary.
package mutants

import (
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
	mainPackage       = "cmd/tenure"
)

var (
	runMutants   = flag.Bool("mutants", false, "build and test every mutant")
	seedLimit    = flag.Int("seed-limit", 600, "the number of seeds within which the simulation must catch a mutant")
	firstSeed    = flag.Uint64("first-seed", 0, "the first seed of each search")
	failureCount = flag.Int("failures", 1, "the number of failed seeds after which a search stops; a higher one measures the detection rate")

	ruleDefinitionPattern = regexp.MustCompile(`\*\*(R\d+)`)
	seedSummaryPattern    = regexp.MustCompile(`\d+ seeds, \d+ failed`)
	seedFailurePattern    = regexp.MustCompile(`seed=(\d+) backend=.*`)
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

// runTest runs the tests of packagePath with the mutant title, or with none if title is empty.
func runTest(t *testing.T, build *overlayBuild, packagePath, title string, arguments ...string) (output string, hasPassed bool) {
	command := exec.CommandContext(t.Context(), build.buildBinary(t, packagePath), append(arguments, "-test.v", "-test.timeout=10m")...)
	command.Dir, command.Env = filepath.Join(moduleRoot, packagePath), append(os.Environ(), selectorVariable+"="+title)
	if strings.HasPrefix(packagePath, "test/") {
		command.Env = append(command.Env, "TENURE_TEST_BINARY="+build.buildBinary(t, mainPackage))
	}
	combined, err := command.CombinedOutput()
	return string(combined), err == nil
}

func TestEveryRuleHasAMutantThatApplies(t *testing.T) {
	mutantCounts := map[string]int{}
	for _, m := range registeredMutants {
		m.applyEdits(t)
		mutantCounts[fmt.Sprint("R", m.rule)]++
	}
	pages, err := filepath.Glob(filepath.Join(moduleRoot, "docs", "protocols", "*.md"))
	require.NoError(t, err)
	var definitions [][][]byte
	for _, page := range pages {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		definitions = append(definitions, ruleDefinitionPattern.FindAllSubmatch(text, -1)...)
	}
	require.NotEmpty(t, definitions)
	for _, definition := range definitions {
		require.Positive(t, mutantCounts[string(definition[1])], "%s has no mutant", definition[1])
	}
}

// TestEveryMutantIsCaught also requires the failing seed or test to pass without the mutant.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*runMutants {
		t.Skip("needs the flag -mutants; run make test-mutants")
	}
	shared := newSharedBuild(t, registeredMutants)
	for _, m := range registeredMutants {
		t.Run(m.getTitle(), func(t *testing.T) {
			t.Parallel()
			if m.testName != "" {
				checkWithTest(t, m, shared)
			} else {
				checkWithSimulation(t, m, shared)
			}
		})
	}
}

func checkWithSimulation(t *testing.T, m mutant, shared *sharedBuild) {
	output, _ := runTest(t, shared.getBuild(t, m), simulationPackage, m.getTitle(), "-test.run=^TestSeeds$", "-workers=1",
		fmt.Sprintf("-max-failures=%d", *failureCount), fmt.Sprintf("-seed-count=%d", *seedLimit), fmt.Sprintf("-first-seed=%d", *firstSeed))
	failure := seedFailurePattern.FindStringSubmatch(output)
	require.NotNil(t, failure, "none of %d seeds fails:\n%.300s", *seedLimit, output)
	t.Logf("%s; caught by %.330s", seedSummaryPattern.FindString(output), failure[0])
	output, hasPassed := runTest(t, shared.overlayBuild, simulationPackage, "", "-test.run=^TestSeeds$", "-seed-count=1", "-first-seed="+failure[1])
	require.True(t, hasPassed, "seed %s also fails without the mutant:\n%s", failure[1], output)
}

func checkWithTest(t *testing.T, m mutant, shared *sharedBuild) {
	selection := "-test.run=^" + m.testName + "$"
	output, _ := runTest(t, shared.getBuild(t, m), m.testPackage, m.getTitle(), selection, "-test.failfast")
	require.Contains(t, output, "--- FAIL: "+m.testName, "the mutant survived")
	output, hasPassed := runTest(t, shared.overlayBuild, m.testPackage, "", selection)
	require.True(t, hasPassed, "%s also fails without the mutant:\n%s", m.testName, output)
	t.Logf("caught by %s in %s", m.testName, m.testPackage)
}
