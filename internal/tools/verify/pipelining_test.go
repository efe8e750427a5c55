package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/history"
)

func TestOnlyTheSerialOrderOfAChainPasses(t *testing.T) {
	newReplace := func(ifMatch, etag string, outcome history.Outcome) history.Operation {
		return history.Operation{Kind: history.KindPutIfMatch, IfMatch: ifMatch, ETag: etag, Outcome: outcome}
	}
	newGet := func(etag string) history.Operation {
		return history.Operation{Kind: history.KindGet, ETag: etag, Outcome: history.OutcomeSuccess}
	}
	first, refusedSecond := newReplace("A", "B", history.OutcomeSuccess), newReplace("B", "", history.OutcomePreconditionFailed)
	second, refusedFirst := newReplace("B", "C", history.OutcomeSuccess), newReplace("A", "", history.OutcomePreconditionFailed)
	for name, test := range map[string]struct {
		operations []history.Operation
		isSerial   bool
	}{
		"in order":                  {[]history.Operation{first, newGet("B"), refusedFirst, second}, true},
		"after an unknown outcome":  {[]history.Operation{newReplace("A", "", history.OutcomeUnknown), second}, true},
		"after an opaque ETag":      {[]history.Operation{newReplace("A", "B-1", history.OutcomeSuccess), refusedSecond}, true},
		"a successor comes first":   {[]history.Operation{first, refusedSecond}, false},
		"the later competitor wins": {[]history.Operation{refusedFirst, first}, false},
		"a read comes early":        {[]history.Operation{first, newGet("A")}, false},
		"a read comes late":         {[]history.Operation{first, newGet("C"), second}, false},
	} {
		require.Equal(t, test.isSerial, checkSerialOrder("A", test.operations) == nil, name)
	}
}
