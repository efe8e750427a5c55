package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// placementFixture is a cluster with production options, under a load whose latencies and history are recorded.
type placementFixture struct {
	*workload
	t *testing.T
	// latencies has the duration of each request that has ended since the last call of measureLatencies began.
	latencies []time.Duration
}

func newPlacementScenario(metadataCount, gatewayCount, shardCount int) Scenario {
	scenario := Scenario{MetadataCount: metadataCount, GatewayCount: gatewayCount, StorageCount: 3, ClientTimeout: 10 * time.Second, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = shardCount
	scenario.Options.Storage.ReserveBytes, scenario.Options.Storage.PrewriteBytes = 0, 0
	return scenario
}

// runPlacementTest runs test for a few seeds, and checks the history of its requests.
func runPlacementTest(t *testing.T, scenario Scenario, test func(*placementFixture)) {
	runPlacementSeeds(t, scenario, max(1, *seedCount/200), test)
}

func runPlacementSeeds(t *testing.T, scenario Scenario, runCount int, test func(*placementFixture)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(runCount); seed++ {
		f := &placementFixture{t: t}
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			f.workload = &workload{cluster: startCluster(s, scenario, slog.New(slog.DiscardHandler)), etags: map[string]string{}}
			require.NoError(t, f.waitForFormation())
			s.Sleep(s.DrawDuration(time.Second, 2*time.Second))
			test(f)
			f.isStopping = true
			require.True(t, s.WaitUntil(recoveryTimeout, func() bool { return f.runningCount == 0 }))
		}), "seed=%d", seed)
		options := history.GetDefaultOptions()
		options.Minimum = history.Counts{}
		require.NoError(t, history.Check(f.recorder.GetOperations(), options).GetError(), "seed=%d", seed)
	}
}

// startLoad starts a task every interval until stop is called. It calls run with a client of the next gateway.
func (f *placementFixture) startLoad(interval time.Duration, run func(*client)) (stop func()) {
	isStopped := false
	f.startTask(func() {
		for index := 0; !f.isStopping && !isStopped; index++ {
			f.startTask(func() { run(&client{workload: f.workload, id: index, gatewayIndex: index}) })
			f.Sleep(interval)
		}
	})
	return func() { isStopped = true }
}

// sendTimed requires that the first attempt of r succeeds.
func (f *placementFixture) sendTimed(sender *client, r *request) {
	startedAt := f.Now()
	if err := sender.sendAttempt(r); err != nil {
		f.Fail(err)
	}
	f.latencies = append(f.latencies, f.Now()-startedAt)
}

func (f *placementFixture) createObject(sender *client, key string) {
	body, write := f.newPayload(), object.Write{Caller: f.newCaller(), Name: getName(key)}
	write.Conditions.IfNoneMatch = "*"
	operation := history.Operation{Kind: history.KindPutIfAbsent, Key: key, RequestID: write.IdempotencyKey, Content: body.getContent()}
	f.sendTimed(sender, sender.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.PutObject(body.newInput(write))
	}))
}

// startCreates creates an object every interval, and reads it a second later.
func (f *placementFixture) startCreates(interval time.Duration) (stop func()) {
	return f.startLoad(interval, func(sender *client) {
		key := f.generateName(coldPrefix)
		f.createObject(sender, key)
		f.Sleep(time.Second)
		f.sendTimed(sender, sender.newHead(key))
	})
}

// measureLatencies returns the 99th percentile and the maximum of the requests that end while action runs.
func (f *placementFixture) measureLatencies(action func()) (p99, longest time.Duration) {
	f.latencies = nil
	action()
	slices.Sort(f.latencies)
	return f.latencies[len(f.latencies)*99/100], slices.Max(f.latencies)
}

// findMetadataNode returns the controller, or the first other metadata server.
func (f *placementFixture) findMetadataNode(isController bool) *node {
	servers := f.listNodes(roleMetadata)
	return servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() == isController })]
}

func (f *placementFixture) countShards(n *node) int {
	return f.maps.latest.CountShards()[f.maps.latest.FindMemberByName(n.name).Incarnation]
}

func (f *placementFixture) getShardID(key string) clustermap.ShardID {
	return f.maps.latest.GetShardID(f.maps.latest.FindBucketByName(mainBucket).ID, key)
}

// waitForCondition returns the time until predicate holds, and requires that to be at most timeout.
func (f *placementFixture) waitForCondition(description string, timeout time.Duration, predicate func() bool) time.Duration {
	startedAt := f.Now()
	for !predicate() {
		require.Less(f.t, f.Now()-startedAt, timeout, "%s: members=%+v shard_counts=%v", description, f.maps.latest.Members, f.maps.latest.CountShards())
		f.Sleep(10 * time.Millisecond)
	}
	return f.Now() - startedAt
}

func (f *placementFixture) waitUntilEmpty(n *node, timeout time.Duration) time.Duration {
	return f.waitForCondition(n.name+" has shards", timeout, func() bool { return f.countShards(n) == 0 && f.checkShardsOpened() == nil })
}

func (f *placementFixture) waitUntilEven(timeout time.Duration) time.Duration {
	return f.waitForCondition("the shard counts are uneven", timeout, func() bool { return f.checkOwnership() == nil })
}

// requireNoMove fails if a shard's assignment changes within duration.
func (f *placementFixture) requireNoMove(duration time.Duration) {
	before := f.maps.latest.Shards
	f.Sleep(duration)
	require.Equal(f.t, before, f.maps.latest.Shards, "members=%+v", f.maps.latest.Members)
}

func (f *placementFixture) requireNoSeal() {
	for _, n := range f.listNodes(roleMetadata) {
		require.Zero(f.t, n.metadata.Controller.GetStatistics().SealCount, n.name)
	}
}
