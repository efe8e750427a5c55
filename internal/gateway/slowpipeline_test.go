package gateway_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// Writes that alternate between two keys commit in series, so the last one has its turn after 19 s.
func TestDeepPipelineOfTwoKeysOutlastsSlowCommits(t *testing.T) {
	const writeCount, commitLatency = 128, 150 * time.Millisecond
	var violation error
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("0", "0", "", ifAbsent))
		f.requirePut(newPut("1", "0", "", ifAbsent))
		for _, server := range f.servers {
			server.store.Intercept = func(call backendtest.Call, execute func() error) error {
				if call.Method == "put" {
					server.process.Sleep(commitLatency)
				}
				return execute()
			}
		}
		var writes []*object.PutInput
		for index := range writeCount {
			writes = append(writes, newPut(fmt.Sprint(index%2), fmt.Sprint(index/2+1), "", ifContent(fmt.Sprint(index/2))))
		}
		_, errs := f.putPipelined(writes...)
		if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
			require.True(t, index > writeCount/4 && errors.Is(errs[index], object.ErrUnavailable), "index=%d error=%v", index, errs[index])
			violation = fmt.Errorf("write %d of %d failed after its predecessors had succeeded: %w", index, writeCount, errs[index])
		}
	})
	knownissue.Check(t, 1378, violation)
}
