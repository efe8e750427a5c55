package failover_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node"
	"tenure/internal/node/config"
	"tenure/internal/object"
)

// counter is a manifest that holds a number, and what its writers were told.
type counter struct {
	key string
	// acknowledgedCount is also a lower bound of the value, since each acknowledged write adds 1.
	acknowledgedCount atomic.Int64
}

func (c *counter) increment(ctx context.Context, client *s3.Client) error {
	lowerBound := c.acknowledgedCount.Load()
	content, etag, err := getObject(ctx, client, c.key)
	if err != nil {
		return err
	}
	value, err := strconv.ParseInt(string(content), 10, 64)
	if err != nil || value < lowerBound {
		return fmt.Errorf("stale read of key %q: content=%q after %d acknowledged increments", c.key, content, lowerBound)
	}
	result, err := putObject(ctx, client, c.key, strconv.AppendInt(nil, value+1, 10), etag)
	if result.status == http.StatusOK {
		c.acknowledgedCount.Add(1)
	}
	return err
}

// createCounters returns one counter for each metadata server that owns it.
func (f *fixture) createCounters() map[*localcluster.Process]*counter {
	counters := map[*localcluster.Process]*counter{}
	for number := 0; len(counters) < len(f.GetProcesses(config.RoleMetadata)); number++ {
		key := fmt.Sprint("manifest-", number)
		if owner := f.FindOwner(bucket, key); counters[owner] == nil {
			counters[owner] = &counter{key: key}
			f.requirePut(key, "0", "")
		}
	}
	return counters
}

// runCounters increments counters from racing writers while injectFault runs. No writer may see an error.
func (f *fixture) runCounters(faultTarget *localcluster.Process, injectFault func(key string, waitForProgress func())) {
	counters := f.createCounters()
	var stopped atomic.Bool
	defer stopped.Store(true)
	writers, ctx := errgroup.WithContext(f.t.Context())
	for _, shared := range counters {
		for writer := range 4 {
			writers.Go(func() (err error) {
				for err == nil && !stopped.Load() {
					err = shared.increment(ctx, f.getClient(writer))
				}
				return err
			})
		}
	}
	waitForProgress := func() {
		for _, shared := range counters {
			target := shared.acknowledgedCount.Load() + 30
			require.Eventually(f.t, func() bool { return ctx.Err() != nil || shared.acknowledgedCount.Load() >= target }, time.Minute, time.Millisecond)
		}
		require.NoError(f.t, context.Cause(ctx))
	}
	waitForProgress()
	injectFault(counters[faultTarget].key, waitForProgress)
	waitForProgress()
	stopped.Store(true)
	require.NoError(f.t, writers.Wait())
	for _, shared := range counters {
		f.requireContent(shared.key, strconv.AppendInt(nil, shared.acknowledgedCount.Load(), 10))
	}
}

func runForOwnerAndController(t *testing.T, test func(t *testing.T, f *fixture, faultTarget *localcluster.Process)) {
	t.Helper()
	for name, isController := range map[string]bool{"owner": false, "controller": true} {
		t.Run(name, func(t *testing.T) {
			runOnBothBackends(t, func(t *testing.T, f *fixture) {
				controller := f.FindController()
				for _, faultTarget := range f.GetProcesses(config.RoleMetadata) {
					if (faultTarget == controller) == isController {
						test(t, f, faultTarget)
						return
					}
				}
				require.Fail(t, "no metadata server fits", "isController=%v", isController)
			})
		})
	}
}

func TestCountersThroughKill(t *testing.T) {
	runForOwnerAndController(t, func(t *testing.T, f *fixture, faultTarget *localcluster.Process) {
		f.runCounters(faultTarget, func(key string, waitForProgress func()) {
			faultTarget.Kill()
			waitForProgress()
			require.NotSame(t, faultTarget, f.FindOwner(bucket, key))
			f.Restart(faultTarget)
			f.WaitForBalance()
		})
	})
}

func TestCountersThroughPause(t *testing.T) {
	runForOwnerAndController(t, func(t *testing.T, f *fixture, faultTarget *localcluster.Process) {
		f.runCounters(faultTarget, func(key string, waitForProgress func()) {
			sendToFaultTarget := f.connectToOwner(key)
			require.Equal(t, metadatarpc.StatusOK, sendToFaultTarget(&metadatarpc.Request{Lookup: &metadatarpc.Lookup{}})())
			faultTarget.Pause()
			waitForProgress()
			require.NotSame(t, faultTarget, f.FindOwner(bucket, key))

			// These wait in the fault target's socket, as requests from a gateway with a stale map would.
			getReadStatus := sendToFaultTarget(&metadatarpc.Request{Lookup: &metadatarpc.Lookup{}})
			getWriteStatus := sendToFaultTarget(&metadatarpc.Request{Write: &metadatarpc.Write{
				Operation: metadatarpc.OperationPut, Conditions: object.Conditions{IfNoneMatch: "*"},
			}})
			faultTarget.Resume()
			require.Equal(t, metadatarpc.StatusRetry, getReadStatus())
			require.Equal(t, metadatarpc.StatusRetry, getWriteStatus())
			f.WaitForBalance()
		})
	})
}

// connectToOwner returns a function that sends a request about key straight to its present owner.
func (f *fixture) connectToOwner(key string) func(*metadatarpc.Request) (waitForStatus func() metadatarpc.Status) {
	current := f.WaitForMap(func(*clustermap.Map) bool { return true })
	bucketID := current.FindBucketByName(bucket).ID
	owner := current.FindMember(current.Shards[current.GetShardID(bucketID, key)].Owner).GetPeer()
	connection, err := node.Connect(f.Config, config.Node{}, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return func(request *metadatarpc.Request) func() metadatarpc.Status {
		request.Bucket, request.Key = bucketID, key
		var answered sync.WaitGroup
		var reply *metadatarpc.Reply
		var callErr error
		answered.Add(1)
		metadatarpc.Execute.Send(connection.Environment.Endpoint, owner, time.Minute, request, func(received *metadatarpc.Reply, err error) {
			reply, callErr = received, err
			answered.Done()
		})
		return func() metadatarpc.Status {
			answered.Wait()
			require.NoError(f.t, callErr)
			return reply.Status
		}
	}
}
