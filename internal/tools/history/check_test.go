package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func getTestOptions() Options {
	options := GetDefaultOptions()
	options.Minimum = Counts{}
	return options
}

// newOperation uses content as the ETag of a successful operation.
func newOperation(start, end time.Duration, kind Kind, content string, outcome Outcome) Operation {
	operation := Operation{Key: "key", Kind: kind, Content: content, Start: start * time.Second, End: end * time.Second, Outcome: outcome}
	if outcome == OutcomeSuccess {
		operation.ETag = content
	}
	return operation
}

func addRequestID(operation Operation) Operation {
	operation.RequestID = "request"
	return operation
}

func TestCheckNamesTheViolatedPromise(t *testing.T) {
	putA, putB := newOperation(0, 1, KindPut, "a", OutcomeSuccess), newOperation(2, 3, KindPut, "b", OutcomeSuccess)
	unknownA := addRequestID(newOperation(0, 1, KindPut, "a", OutcomeUnknown))
	corruptGet := newOperation(2, 3, KindGet, "a", OutcomeSuccess)
	corruptGet.Content = "corrupt"
	listing := Operation{Kind: KindList, Key: "k", Start: 2 * time.Second, End: 3 * time.Second, Outcome: OutcomeSuccess}
	repeatedListing := listing
	repeatedListing.Entries = []Entry{{Key: "key", ETag: "a"}, {Key: "key", ETag: "a"}}
	for name, testCase := range map[string]struct {
		expected   Promise
		operations []Operation
	}{
		"lost write":         {PromiseDurability, []Operation{putA, newOperation(2, 3, KindGet, "", OutcomeNotFound)}},
		"incomplete listing": {PromiseFreshReads, []Operation{putA, listing, newOperation(4, 5, KindGet, "a", OutcomeSuccess)}},
		"repeated entry":     {PromiseFreshReads, []Operation{putA, repeatedListing}},
		"stale read":         {PromiseFreshReads, []Operation{putA, putB, newOperation(4, 5, KindHead, "a", OutcomeSuccess)}},
		"corrupt body":       {PromiseFreshReads, []Operation{putA, corruptGet}},
		"two winners": {PromiseTotalOrder, []Operation{
			newOperation(0, 5, KindPutIfAbsent, "a", OutcomeSuccess), newOperation(0, 5, KindPutIfAbsent, "b", OutcomeSuccess),
		}},
		"refusal with no winner": {PromiseTotalOrder, []Operation{newOperation(0, 1, KindPutIfAbsent, "a", OutcomePreconditionFailed)}},
		"changed outcome": {PromiseExactlyOnce, []Operation{
			addRequestID(newOperation(0, 1, KindPutIfAbsent, "a", OutcomeSuccess)),
			addRequestID(newOperation(2, 3, KindPutIfAbsent, "a", OutcomePreconditionFailed)),
		}},
		"applied twice": {PromiseFreshReads, []Operation{
			addRequestID(putA), putB, addRequestID(newOperation(4, 5, KindPut, "a", OutcomeSuccess)), newOperation(6, 7, KindGet, "a", OutcomeSuccess),
		}},
		"outage across retries": {PromiseAvailability, []Operation{
			unknownA, addRequestID(newOperation(2, 11, KindPut, "a", OutcomeSuccess)), newOperation(5, 6, KindGet, "", OutcomeNotFound),
		}},
		"repeated content":   {Inconclusive, []Operation{putA, putA}},
		"late unknown write": {"", []Operation{unknownA, putB, newOperation(20, 21, KindGet, "a", OutcomeSuccess)}},
		"unobserved winner":  {"", []Operation{unknownA, newOperation(20, 21, KindPutIfAbsent, "b", OutcomePreconditionFailed)}},
	} {
		t.Run(name, func(t *testing.T) {
			report := Check(testCase.operations, getTestOptions())
			if testCase.expected == "" {
				require.NoError(t, report.GetError())
				return
			}
			require.Error(t, report.GetError())
			require.Equal(t, testCase.expected, report.Violations[0].Promise, report.GetError())
		})
	}
}

func TestCheckRejectsInsufficientTraffic(t *testing.T) {
	require.Equal(t, InsufficientTraffic, Check(nil, GetDefaultOptions()).Violations[0].Promise)
}

func setETag(operation Operation, etag string) Operation {
	operation.ETag = etag
	return operation
}

func setIfMatch(operation Operation, etag string) Operation {
	operation.IfMatch = etag
	return operation
}

func TestCheckAssumesNoFormulaForETags(t *testing.T) {
	putA, putB := setETag(newOperation(0, 1, KindPut, "a", OutcomeSuccess), "opaque-a"), newOperation(4, 5, KindPut, "b", OutcomeSuccess)
	unknownC, unknownD := newOperation(2, 3, KindPut, "c", OutcomeUnknown), newOperation(2, 3, KindPut, "d", OutcomeUnknown)
	newHead := func(start time.Duration, etag string) Operation {
		return newOperation(start, start+1, KindHead, etag, OutcomeSuccess)
	}
	newSelfCopy := func(etag string) Operation {
		return setETag(newOperation(2, 7, KindSelfCopy, "", OutcomeSuccess), etag)
	}
	newReplace := func(start time.Duration, content, ifMatch string, outcome Outcome) Operation {
		return setIfMatch(newOperation(start, start+1, KindPutIfMatch, content, outcome), ifMatch)
	}
	for name, testCase := range map[string]struct {
		isValid    bool
		operations []Operation
	}{
		"ETag of an unknown put":      {true, []Operation{putA, unknownC, newHead(4, "x"), newReplace(6, "e", "x", OutcomeSuccess)}},
		"ETag of no put":              {false, []Operation{putA, newHead(4, "x")}},
		"ETag of a later unknown put": {false, []Operation{newHead(0, "x"), unknownC}},
		"two ETags of an unknown put": {false, []Operation{unknownC, newHead(4, "c"), newHead(6, "x")}},
		"read before an unknown put":  {false, []Operation{putA, unknownC, newHead(4, "x"), newHead(6, "opaque-a")}},
		"one of two unknown puts":     {true, []Operation{putA, unknownC, unknownD, newHead(4, "x"), newReplace(6, "e", "x", OutcomeSuccess)}},
		"two winners of one of two unknown puts": {false, []Operation{
			unknownC, unknownD, newHead(4, "x"), newReplace(6, "e", "x", OutcomeSuccess), newReplace(6, "f", "x", OutcomeSuccess),
		}},
		"one ETag for two bodies":        {false, []Operation{putA, setETag(putB, "opaque-a")}},
		"self-copy keeps the ETag":       {true, []Operation{putA, newSelfCopy("opaque-a"), putB, newHead(8, "b")}},
		"self-copy undoes a write":       {false, []Operation{putA, newSelfCopy("opaque-a"), putB, newHead(8, "opaque-a")}},
		"self-copy changes the ETag":     {true, []Operation{putA, newSelfCopy("a"), newHead(8, "a"), newReplace(10, "e", "opaque-a", OutcomePreconditionFailed)}},
		"changed ETag undoes a write":    {false, []Operation{putA, newSelfCopy("a"), putB, newHead(8, "a")}},
		"self-copy of an absent key":     {false, []Operation{newSelfCopy("x")}},
		"refusal of an unchanged ETag":   {false, []Operation{putA, newSelfCopy("opaque-a"), newReplace(10, "e", "opaque-a", OutcomePreconditionFailed)}},
		"ETag of an unknown self-copy":   {true, []Operation{putA, newOperation(2, 3, KindSelfCopy, "", OutcomeUnknown), newHead(8, "x")}},
		"self-copy misses a present key": {false, []Operation{putA, newOperation(2, 3, KindSelfCopy, "", OutcomeNotFound)}},
	} {
		err := Check(testCase.operations, getTestOptions()).GetError()
		require.Equal(t, testCase.isValid, err == nil, "%s: %v", name, err)
	}
}

// TestOpaqueETagsCauseNoFalseViolation hides the ETags of unknown puts in linearizable histories.
func TestOpaqueETagsCauseNoFalseViolation(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random, append(getAllKinds(), KindSelfCopy), 1+random.IntN(5), 20, 0.2)
		for index := range operations {
			if operation := &operations[index]; operation.Content != "" {
				operation.Content = "content of " + operation.Content
			}
		}
		require.NoError(t, Check(operations, getTestOptions()).GetError(), "seed=%d", seed)
	}
}

// executeOperation is the reference semantics. The state is the current content, or "".
func executeOperation(state string, operation Operation) (next string, outcome Outcome, etag string) {
	isMatch := operation.Kind == KindPutIfMatch || operation.Kind == KindDeleteIfMatch
	isRead := operation.Kind == KindHead || operation.Kind == KindSelfCopy
	switch {
	case state == "" && (isMatch || isRead):
		return state, OutcomeNotFound, ""
	case isRead:
		return state, OutcomeSuccess, state
	case isMatch && state != operation.IfMatch, operation.Kind == KindPutIfAbsent && state != "":
		return state, OutcomePreconditionFailed, ""
	}
	return operation.Content, OutcomeSuccess, operation.Content
}

// generateHistory returns a linearizable history of clientCount closed-loop clients on one key.
func generateHistory(random *rand.Rand, kinds []Kind, clientCount, operationCount int, unknownProbability float64) []Operation {
	type client struct {
		start, effectTime time.Duration
		lastETag          string
	}
	clients, operations, state := make([]client, clientCount), make([]Operation, operationCount), ""
	for index := range operations {
		earliest := 0
		for candidate := range clients {
			if clients[candidate].effectTime < clients[earliest].effectTime {
				earliest = candidate
			}
		}
		c := &clients[earliest]
		operation := Operation{Client: earliest, Key: "key", Kind: kinds[random.IntN(len(kinds))], Start: c.start, IfMatch: cmp.Or(c.lastETag, "none")}
		operation.End = c.effectTime + time.Duration(random.IntN(1000))
		if operation.Kind.isPut() {
			operation.Content = strconv.Itoa(index)
		}
		previous := state
		state, operation.Outcome, operation.ETag = executeOperation(state, operation)
		if random.Float64() < unknownProbability {
			operation.Outcome, operation.ETag = OutcomeUnknown, ""
			state = []string{previous, state}[random.IntN(2)]
		}
		c.lastETag, c.start = cmp.Or(operation.ETag, c.lastETag), operation.End+1
		c.effectTime = c.start + time.Duration(random.IntN(1000))
		operations[index] = operation
	}
	return operations
}

// checkWithoutReduction gives the history to Porcupine unchanged.
func checkWithoutReduction(operations []Operation) bool {
	var converted []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == OutcomeUnknown {
			operation.End = never
		}
		converted = append(converted, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(Operation)
			next, outcome, etag := executeOperation(state.(string), operation)
			// Some stores answer If-Match on an absent key with 412.
			isEquivalent := outcome == OutcomeNotFound && operation.Outcome == OutcomePreconditionFailed
			return operation.Outcome == OutcomeUnknown || isEquivalent || outcome == operation.Outcome && etag == operation.ETag, next
		},
	}, converted)
}

func getAllKinds() []Kind {
	return []Kind{KindPut, KindPutIfAbsent, KindPutIfMatch, KindPutIfMatch, KindDelete, KindDeleteIfMatch, KindHead, KindHead}
}

func TestReductionAgreesWithPlainPorcupine(t *testing.T) {
	illegalCount := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random, getAllKinds(), 1+random.IntN(5), 20, 0.1)
		require.NoError(t, Check(operations, getTestOptions()).GetError(), "seed=%d", seed)
		for range 1 + random.IntN(3) {
			moved := &operations[random.IntN(len(operations))]
			moved.Start += time.Duration(random.IntN(4000) - 2000)
			moved.End = moved.Start + time.Duration(random.IntN(1000))
		}
		expected := checkWithoutReduction(operations)
		require.Equal(t, expected, Check(operations, getTestOptions()).GetError() == nil, "seed=%d", seed)
		if !expected {
			illegalCount++
		}
	}
	require.Greater(t, illegalCount, 1000)
}

func TestCheckFindsOneStaleReadInALongHistory(t *testing.T) {
	operations := generateHistory(rand.New(rand.NewPCG(1, 0)), getAllKinds(), 6, 30_000, 0.0002)
	require.NoError(t, Check(operations, getTestOptions()).GetError())
	isRead := func(operation Operation) bool {
		return operation.Kind == KindHead && operation.Outcome == OutcomeSuccess
	}
	operations[20_000+slices.IndexFunc(operations[20_000:], isRead)].ETag = operations[slices.IndexFunc(operations, isRead)].ETag
	require.Equal(t, PromiseFreshReads, Check(operations, getTestOptions()).Violations[0].Promise)
}

func BenchmarkCheckOneKey(b *testing.B) {
	for _, workload := range []struct {
		name        string
		kinds       []Kind
		clientCount int
	}{
		{"create", []Kind{KindPutIfAbsent, KindHead}, 256},
		{"replace", []Kind{KindPutIfAbsent, KindPutIfMatch, KindHead}, 256},
		{"mixed", getAllKinds(), 8},
		{"mixed", getAllKinds(), 16},
	} {
		b.Run(fmt.Sprintf("%s/clients=%d", workload.name, workload.clientCount), func(b *testing.B) {
			const operationCount = 200_000
			operations := generateHistory(rand.New(rand.NewPCG(1, 0)), workload.kinds, workload.clientCount, operationCount, 0.0001)
			for b.Loop() {
				require.NoError(b, Check(operations, getTestOptions()).GetError())
			}
			b.ReportMetric(float64(b.N*operationCount)/b.Elapsed().Seconds(), "operations/s")
		})
	}
}
