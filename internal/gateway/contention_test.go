package gateway_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

func TestLosersOfARaceStoreNoBody(t *testing.T) {
	runFixture(t, func(f *fixture) {
		created := f.requirePut(newPut("key", "0", "", ifAbsent))
		errs := make([]error, 1000)
		race := func() {
			_ = sched.RunParallel(f.process, len(errs), len(errs), func(index int) error {
				_, errs[index] = f.PutObject(newPut("key", fmt.Sprint("writer ", index), fmt.Sprint(index), ifMatch(created)))
				return nil
			})
			require.NoError(t, errs[0])
			for _, err := range errs[1:] {
				require.ErrorIs(t, err, object.ErrPreconditionFailed)
			}
		}
		start := f.Now()
		race()
		require.Less(t, f.Now()-start, 2*gateway.GetDefaultOptions().MaxRefusalDelay)
		require.Len(t, f.data.bodies, 2)

		// The refusals are recorded: their retries are refused although the condition is true again.
		require.Equal(t, created.ETag, f.requirePut(newPut("key", "0", "", unconditional)).ETag)
		race()
		require.Len(t, f.data.bodies, 3)
		f.requirePutError(object.ErrRequestMismatch, newPut("key", "other", "1", ifMatch(created)))

		// The gateway takes this ETag for stale, and the owner corrects it.
		f.requirePut(newPut("key", "new", "", ifMatch(created)))
		f.requireContent("key", "new")
	})
}

func TestReadRevealsAReplaceThroughAnotherGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first := f.requirePut(newPut("key", "B", "", ifMatch(f.requirePut(newPut("key", "A", "", ifAbsent)))))
		f.requireContent("key", "B")
		f.requireResult(f.newGateway(f.watcher).PutObject(newPut("key", "C", "", ifMatch(first))))
		f.requireContent("key", "C")
		f.requirePutError(object.ErrPreconditionFailed, newPut("key", "D", "", ifMatch(first)))
		require.Len(t, f.data.bodies, 3)
	})
}

func TestFailedReplaceDoesNotRefuseTheNextOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		created := f.requirePut(newPut("key", "A", "", ifAbsent))
		short, long := newPut("key", "B", "", ifMatch(created)), newPut("key", "BB", "", ifMatch(created))
		short.Size, long.Size = 2, 1
		require.ErrorContains(t, getError(f.PutObject(short)), "read the body")
		require.ErrorContains(t, getError(f.PutObject(long)), "longer")
		f.data.writeErr = object.ErrUnavailable
		f.requirePutError(object.ErrUnavailable, newPut("key", "B", "", ifMatch(created)))
		f.data.writeErr = nil

		// A replace whose storage is slow delays another one only briefly.
		f.data.afterWrite = func() { f.Sleep(time.Second) }
		f.process.Go(func() { f.requirePutError(object.ErrPreconditionFailed, newPut("key", "slow", "", ifMatch(created))) })
		f.Sleep(time.Millisecond)
		f.requirePut(newPut("key", "fast", "", ifMatch(created)))
		f.Sleep(2 * time.Second)
		f.requireContent("key", "fast")
	})
}

// slowReader sleeps before each read, as a body from the network does.
type slowReader struct {
	io.Reader
	fixture *fixture
}

func (r slowReader) Read(data []byte) (int, error) {
	r.fixture.Sleep(time.Millisecond)
	return r.Reader.Read(data)
}

func TestLargeBodyWithAFalseConditionIsNotStored(t *testing.T) {
	runFixture(t, func(f *fixture) {
		newLargePut := func(letter, requestID string, conditions object.Conditions) *object.PutInput {
			content := strings.Repeat(letter, 2<<20)
			input := newPut("key", content, requestID, conditions)
			input.Body = stringBody{slowReader{iotest.HalfReader(strings.NewReader(content)), f}, content}
			return input
		}
		f.requirePutError(object.ErrNoSuchKey, newLargePut("A", "early", object.Conditions{IfMatch: "*"}))
		created := f.requirePut(newLargePut("A", "create", ifAbsent))
		f.requirePutError(object.ErrPreconditionFailed, newLargePut("B", "loser", ifAbsent))
		require.Equal(t, created, f.requirePut(newLargePut("A", "create", ifAbsent)))
		f.requirePutError(object.ErrRequestMismatch, newLargePut("B", "create", ifAbsent))
		require.Len(t, f.data.bodies, 1)

		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		f.requirePutError(object.ErrPreconditionFailed, newLargePut("B", "loser", ifAbsent))
	})
}

func TestEachGatewayGetsAHotBodyOnceWithItsLookup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		other := f.newGateway(f.watcher)
		requireOffers := func(expected ...string) {
			t.Helper()
			f.data.cached = nil
			for _, reader := range []*gateway.Gateway{f.Gateway, other, other} {
				require.NoError(t, getError(reader.HeadObject(getName("key"))))
			}
			require.Equal(t, expected, f.data.cached)
		}
		current := f.requirePut(newPut("key", "[1]", "", ifMatch(f.requirePut(newPut("key", "[0]", "", ifAbsent)))))
		requireOffers()
		f.requirePut(newPut("key", "[2]", "", ifMatch(current)))
		f.requirePutError(object.ErrPreconditionFailed, newPut("key", "loser", "", object.Conditions{IfMatch: "unknown"}))
		requireOffers("[2]=[2]")
		f.requireResult(f.appendElement("key", 3))
		requireOffers("[2,3]=[2,3]", "[2,3]=[2,3]")
	})
}
