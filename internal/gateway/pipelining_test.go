package gateway_test

import (
	"crypto/md5"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/object/pipeline"
	"tenure/internal/platform/sched"
)

func ifContent(content string) object.Conditions {
	return object.Conditions{IfMatch: fmt.Sprintf(`"%x"`, md5.Sum([]byte(content)))}
}

// newChain returns replaces of "key" from each of contents to the next one.
func newChain(contents ...string) (chain []*object.PutInput) {
	for index, content := range contents[1:] {
		chain = append(chain, newPut("key", content, "", ifContent(contents[index])))
	}
	return chain
}

func listNumbers(count int) (numbers []string) {
	for number := range count {
		numbers = append(numbers, fmt.Sprint(number))
	}
	return numbers
}

// putPipelined starts each of chain at once, the last one first.
func (f *fixture) putPipelined(chain ...*object.PutInput) (results []object.WriteResult, errs []error) {
	order := pipeline.New(f.process)
	for _, input := range chain {
		input.Turn = order.AddTurn(input.Bucket, input.Key)
	}
	results, errs = make([]object.WriteResult, len(chain)), make([]error, len(chain))
	_ = sched.RunParallel(f.process, len(chain), len(chain), func(reverseIndex int) error {
		index := len(chain) - 1 - reverseIndex
		defer chain[index].Turn.Finish()
		results[index], errs[index] = f.PutObject(chain[index])
		return nil
	})
	return results, errs
}

func (f *fixture) requirePipelined(expected []error, chain ...*object.PutInput) []object.WriteResult {
	f.t.Helper()
	results, errs := f.putPipelined(chain...)
	for index, err := range errs {
		require.ErrorIs(f.t, err, expected[index], "write %d", index)
	}
	return results
}

func TestPipelinedChainReachesItsOwnerBeforeTheFirstCommit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "0", "", ifAbsent))
		owner, _ := f.findOwner("key")
		releaseTime := f.Now() + 200*time.Millisecond
		owner.store.Intercept = func(_ backendtest.Call, execute func() error) error {
			owner.process.Sleep(max(0, releaseTime-f.Now()))
			return execute()
		}
		f.Go(func() {
			f.Sleep(100 * time.Millisecond)
			require.Len(t, f.data.bodies, 11)
			require.EqualValues(t, 11, owner.GetStatistics().WriteCount)
		})
		f.requirePipelined(make([]error, 10), newChain(listNumbers(11)...)...)
		f.requireContent("key", "10")
	})
}

func TestPipelinedChainContinuesAtTheNextOwner(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "0", "", ifAbsent))
		owner, _ := f.findOwner("key")
		f.Go(func() {
			f.WaitUntil(time.Second, func() bool { return owner.GetStatistics().WriteCount > 1 })
			f.takeOver("key")
		})
		f.requirePipelined(make([]error, 100), newChain(listNumbers(101)...)...)
		f.requireContent("key", "100")
	})
}

func TestOpaqueETagBreaksAPipelinedChain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		results := f.requirePipelined([]error{nil, nil, object.ErrPreconditionFailed, object.ErrPreconditionFailed}, newChain("A", "B", "A", "C", "D")...)
		require.Equal(t, results[1].ETag, f.requireContent("key", "A").ETag)

		// The refusals have not made the gateway take C's ETag for stale, so each body is stored at once.
		owner, _ := f.findOwner("key")
		initialCount, chain := owner.GetStatistics().BatchCount, newChain("A", "C", "D")
		chain[0].Conditions = ifMatch(results[1])
		f.requirePipelined([]error{nil, nil}, chain...)
		require.LessOrEqual(t, owner.GetStatistics().BatchCount-initialCount, uint64(2))
	})
}

func TestPipelinedWriteWaitsForAPredecessorThatNeedsItsBody(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.requirePut(newPut("key", "B", "", ifContent("A")))
		// The gateway takes A's ETag for stale, so it first sends the next replace without a body.
		f.requirePut(newPut("key", "A", "", unconditional))
		f.requirePipelined([]error{nil, nil, nil}, newChain("A", "C", "D", "E")...)
		f.requireContent("key", "E")
	})
}

func TestLargePipelinedWriteSeesItsPredecessor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		chain := newChain("A", "B", strings.Repeat("C", 2<<20))
		for _, input := range chain {
			input.Body = slowBody{input.Body, f.process}
		}
		f.requirePipelined([]error{nil, nil}, chain...)
	})
}

// slowBody takes 10 ms for each read.
type slowBody struct {
	object.Body
	runtime sched.Runtime
}

func (b slowBody) Read(data []byte) (int, error) {
	b.runtime.Sleep(10 * time.Millisecond)
	return b.Body.Read(data)
}

// The replay has an outcome at once, which must not let the last write pass the first.
func TestReplayInAPipelineLetsNoWriteOvertake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "create", ifAbsent))
		first := newPut("key", "B", "", ifContent("A"))
		first.Body = slowBody{first.Body, f.process}
		f.requirePipelined([]error{nil, nil, object.ErrPreconditionFailed}, first, newPut("key", "A", "create", ifAbsent), newPut("key", "C", "", ifContent("A")))
		f.requireContent("key", "B")
	})
}

func TestFailedPipelinedWriteLetsNoWriteOvertake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		chain := newChain("A", "B", "C")
		chain[0].Body, chain[1].Size = slowBody{chain[0].Body, f.process}, 2
		_, errs := f.putPipelined(append(chain, newPut("key", "D", "", ifContent("B")))...)
		require.ErrorContains(t, errs[1], "read the body")
		f.requireContent("key", "D")
	})
}

func TestPipelinedWriteOfAnotherKeyWaitsForTheEarlierAnswers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first := newPut("artifact", "A", "", ifAbsent)
		first.Body = slowBody{first.Body, f.process}
		f.Go(func() {
			f.WaitUntil(time.Second, func() bool { return getError(f.HeadObject(getName("manifest"))) == nil })
			f.requireContent("artifact", "A")
		})
		f.requirePipelined([]error{nil, nil}, first, newPut("manifest", "M", "", ifAbsent))
		f.Sleep(time.Second)
	})
}

func TestPipelinedWriteFindsABucketThatAppearedDuringAnEarlierOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second := newPut("key", "A", "", ifAbsent), newPut("key", "B", "", ifAbsent)
		first.Body, second.Bucket = slowBody{first.Body, f.process}, "later"
		f.Go(func() {
			f.Sleep(5 * time.Millisecond)
			f.publishMap(func(next *clustermap.Map) {
				next.Buckets = append(next.Buckets, clustermap.Bucket{ID: 2, Name: "later"})
			})
		})
		f.requirePipelined([]error{nil, nil}, first, second)
	})
}
