package s3_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/clients/publisher"
	"tenure/internal/node/config"
)

const manifestKey = "releases/a manifest+.txt"

// publishUpdates applies updateCount results of getUpdate to manifestKey, first through gateway 0, and calls afterDone with the count of those that are done.
func (f *fixture) publishUpdates(updateCount int, getUpdate func(index int) func([]byte) []byte, afterDone func(doneCount int)) error {
	updates, doneCount := make(chan publisher.Update, updateCount), 0
	for index := range updateCount {
		updates <- publisher.Update{Apply: getUpdate(index), Done: func(string) {
			doneCount++
			afterDone(doneCount)
		}}
	}
	close(updates)
	err := publisher.Run(f.t.Context(), f.NewClient(*f.bucket).GetPublisherOptions(manifestKey, 0), updates)
	if err == nil && doneCount != updateCount {
		return fmt.Errorf("%d of %d updates are done", doneCount, updateCount)
	}
	return err
}

// appendLines returns updates that each append a line with prefix and their index.
func appendLines(prefix string) func(index int) func([]byte) []byte {
	return func(index int) func([]byte) []byte {
		return func(current []byte) []byte { return fmt.Appendf(slices.Clip(current), "%s%d\n", prefix, index) }
	}
}

func (f *fixture) requireLines(prefix string, count int) {
	var expected []string
	for index := range count {
		expected = append(expected, fmt.Sprint(prefix, index))
	}
	lines := strings.Fields(string(mustSucceed(f.readObject(manifestKey))(f.t)))
	require.Equal(f.t, expected, slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, prefix) }))
}

func TestPublisher(t *testing.T) {
	ignoreCount := func(int) {}
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"alone, it has no write refused": func(t *testing.T, f *fixture) {
			f.requirePut(manifestKey, nil)
			var applyCount atomic.Int64
			require.NoError(t, f.publishUpdates(1000, func(index int) func([]byte) []byte {
				return func(current []byte) []byte {
					applyCount.Add(1)
					return appendLines("a")(index)(current)
				}
			}, ignoreCount))
			f.requireLines("a", 1000)
			require.EqualValues(t, 1000, applyCount.Load())
		},
		"competing publishers lose nothing": func(t *testing.T, f *fixture) {
			f.requirePut(manifestKey, nil)
			var group errgroup.Group
			for _, prefix := range []string{"a", "b", "c", "d"} {
				group.Go(func() error { return f.publishUpdates(200, appendLines(prefix), ignoreCount) })
			}
			require.NoError(t, group.Wait())
			for _, prefix := range []string{"a", "b", "c", "d"} {
				f.requireLines(prefix, 200)
			}
		},
		"it recovers from opaque ETags": func(t *testing.T, f *fixture) {
			f.requirePut(manifestKey, nil)
			// Each tenth update changes nothing, so its version gets an opaque ETag (R28).
			require.NoError(t, f.publishUpdates(200, func(index int) func([]byte) []byte {
				if index%10 == 9 {
					return slices.Clone
				}
				return appendLines("a")(index - index/10)
			}, ignoreCount))
			f.requireLines("a", 180)
			require.Contains(t, *f.headObject(manifestKey).ETag, "-")
		},
		"it reports a refusal": func(t *testing.T, f *fixture) {
			require.ErrorContains(t, f.publishUpdates(1, appendLines("a"), ignoreCount), fmt.Sprint("GET got status ", http.StatusNotFound))
		},
	})
}

func TestPublisherAppliesEachUpdateOnceWhileItsOwnerAndGatewayFail(t *testing.T) {
	f := startFaultFixture(t, nil)
	f.requirePut(manifestKey, nil)
	owner := f.FindOwner(*f.bucket, manifestKey)
	require.NoError(t, f.publishUpdates(2000, appendLines("a"), func(doneCount int) {
		switch doneCount {
		case 500:
			owner.Kill()
		case 1200:
			f.GetProcesses(config.RoleGateway)[0].Kill()
		}
	}))
	f.requireLines("a", 2000)
}
