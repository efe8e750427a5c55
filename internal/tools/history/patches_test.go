package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// parseSteps returns operations that do not overlap. Each step is "put a", "delete", "get a,b", or "patch b"
// with any of "if-match=a", "if-content=a" and an outcome. The ETag of an element is its upper case.
func parseSteps(steps string) (operations []Operation) {
	for index, step := range strings.Split(steps, "; ") {
		words := strings.Fields(step)
		operation := Operation{Kind: Kind(words[0]), Key: "key", Start: time.Duration(2 * index), End: time.Duration(2*index + 1), Outcome: OutcomeSuccess}
		for position, word := range words[1:] {
			switch name, value, _ := strings.Cut(word, "="); {
			case position == 0:
				elements := strings.Split(word, ",")
				if operation.Content = elements[len(elements)-1]; operation.Kind == KindGet {
					operation.Elements = elements
				}
			case name == "if-match":
				operation.IfMatch = strings.ToUpper(value)
			case name == "if-content":
				operation.IfContent = value
			default:
				operation.Outcome = Outcome(word)
			}
		}
		if operation.Outcome == OutcomeSuccess {
			operation.ETag = strings.ToUpper(operation.Content)
		}
		operations = append(operations, operation)
	}
	return operations
}

func TestPatchHistories(t *testing.T) {
	const valid = Promise("")
	for steps, expected := range map[string]Promise{
		"patch x not-found; put a; patch b; patch c if-match=b; patch d if-content=c; get a,b,c,d":         valid,
		"put a; patch b; patch c if-match=a precondition-failed; patch d if-content=a precondition-failed": valid,
		"put a; patch b unknown; patch c unknown; patch d; get a,d; patch e; get a,d,b,e; put f; get f":    valid,
		"put a; patch b; patch c; get a,b,c,b":                                                             PromiseExactlyOnce,
		"put a; patch b; patch c; get a,c":                                                                 PromiseTotalOrder,
		"put a; patch b; patch c; get a,c,b":                                                               PromiseFreshReads,
		"put a; patch b; get a":                                                                            PromiseFreshReads,
		"put a; put b; patch c; get a,c":                                                                   PromiseTotalOrder,
		"put a; patch b; put c; get a,b,c":                                                                 PromiseFreshReads,
		"put a; patch b unknown; patch c; get a,c; get a,b,c":                                              PromiseTotalOrder,
		"put a; delete; patch b":                                                                           PromiseTotalOrder,
		"put a; patch b not-found":                                                                         PromiseTotalOrder,
		"put a; patch b; patch c if-content=a":                                                             PromiseTotalOrder,
		"put a; patch b; patch c if-match=a; get a,b,c":                                                    PromiseTotalOrder,
		"put a; patch b precondition-failed":                                                               PromiseTotalOrder,
		"put a; patch b if-content=a precondition-failed":                                                  PromiseTotalOrder,
		"put a; patch b if-content=x precondition-failed; patch c; get a,b,c":                              PromiseFreshReads,
	} {
		options := GetDefaultOptions()
		options.Minimum = Counts{}
		report := Check(parseSteps(steps), options)
		if expected == valid {
			require.NoError(t, report.GetError(), steps)
			continue
		}
		require.NotEmpty(t, report.Violations, steps)
		require.Equal(t, expected, report.Violations[0].Promise, "%s: %v", steps, report.GetError())
	}
}

func TestDocumentWithAPartOfAPatchIsInvalid(t *testing.T) {
	var read Operation
	require.NoError(t, read.ParseDocument(BuildDocument("a")))
	require.Equal(t, []string{"a"}, read.Elements)
	require.ErrorContains(t, read.ParseDocument([]byte(`{"elements":["a","b"],"last":"a"}`)), "part of a patch")
}
