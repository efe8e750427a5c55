package metadata

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

var liveEntryCount = flag.Int("entries", 1_000_000, "the live entries in the shard of BenchmarkRemoval")

const (
	// A lifetime has stepsPerLifetime maps, and outcomes are kept for half of a lifetime.
	stepsPerLifetime = 100
	stepDuration     = 2 * time.Second
	// objectsPerVolume is the share of one of 256 shards in a volume of 8 KiB objects.
	objectsPerVolume = 128
	requestWindow    = 2048
)

// unusedTransport serves a Server that is only called directly.
type unusedTransport struct{ rpc.Transport }

func (unusedTransport) Handle(rpc.MethodID, rpc.Handler) {}

// removalBenchmark drives one real shard over a backend in memory.
type removalBenchmark struct {
	*testing.B
	*Server
	watcher     *clustermaptest.Watcher
	createCount int
}

func startRemovalBenchmark(b *testing.B) *removalBenchmark {
	runtime, options := sched.NewSystem(), GetDefaultOptions()
	options.RetryWindow, options.RequestAgeLimit = stepsPerLifetime/4*stepDuration, stepsPerLifetime/4*stepDuration
	// The time of the maps passes faster than real time, so merges must too.
	options.Index.MergeBytesPerSecond, options.MaintenanceInterval = 1<<40, 10*time.Millisecond
	r := &removalBenchmark{B: b, watcher: clustermaptest.NewWatcher(runtime, &clustermap.Map{
		Version: 1, Shards: make([]clustermap.Shard, 1), Buckets: []clustermap.Bucket{{ID: 1}}, NextBucketID: 2, NextVolumeID: 1,
	})}
	r.Server = Start(b.Context(), Dependencies{
		Endpoint: rpc.Endpoint{Runtime: runtime, Transport: unusedTransport{}}, Backend: backendtest.NewMemory(), Watcher: r.watcher, Logger: slog.New(slog.DiscardHandler),
	}, options)
	r.watcher.UpdateMap(func(next *clustermap.Map) {
		next.Members = []clustermap.Member{{Incarnation: r.GetReport().Incarnation}}
		next.Shards[0] = clustermap.Shard{Owner: r.GetReport().Incarnation, Epoch: next.Version}
	})
	require.Eventually(b, func() bool { return len(r.ListShards()) == 1 }, time.Minute, time.Millisecond)
	return r
}

// runStep publishes a map with new volumes, which edit may change, sends one step's creates, and reads the counts as the collector does.
func (r *removalBenchmark) runStep(edit func(next *clustermap.Map)) {
	createCount := *liveEntryCount / stepsPerLifetime
	draft := *r.watcher.GetMap()
	draft.Version, draft.ClusterTime, draft.Buckets = draft.Version+1, draft.ClusterTime.Add(stepDuration), []clustermap.Bucket{draft.Buckets[0]}
	firstVolume := draft.NextVolumeID
	for range createCount/objectsPerVolume + 1 {
		draft.Volumes, draft.NextVolumeID = draft.Volumes.PutVolume(clustermap.Volume{ID: draft.NextVolumeID}), draft.NextVolumeID+1
	}
	edit(&draft)
	r.watcher.SetMap(&draft)
	require.NoError(r, r.CountShard(0, func(int) error { return nil }))
	for first := 0; first < createCount; first += requestWindow {
		var pending sync.WaitGroup
		for index := first; index < min(first+requestWindow, createCount); index++ {
			pending.Add(1)
			r.sendCreate(r.createCount+index, firstVolume+clustermap.VolumeID(index/objectsPerVolume), pending.Done)
		}
		pending.Wait()
	}
	r.createCount += createCount
	r.ReadBucketUsage(func(*ShardUsage) {})
	require.NoError(r, r.ReadVolumeUsage(func(*ShardUsage) {}))
}

func (r *removalBenchmark) sendCreate(number int, volume clustermap.VolumeID, done func()) {
	hash := xxh3.Hash128(binary.BigEndian.AppendUint64(nil, uint64(number)))
	write := &metadatarpc.Write{Operation: metadatarpc.OperationPut, Stamp: r.watcher.GetMap().ClusterTime, Conditions: object.Conditions{IfNoneMatch: "*"}}
	write.Object = object.Object{Size: 8192, Creator: object.Request{ID: hash.Bytes()}, Pieces: []object.Piece{{Volume: volume, Extent: hash.Lo, Length: 8192}}}
	request := &metadatarpc.Request{Bucket: 1, Key: fmt.Sprintf("artifacts/%016x%016x%016x", hash.Hi, hash.Lo, ^hash.Hi), Write: write}
	r.handleRequest(request, func(reply *metadatarpc.Reply, _ error) {
		if reply.Status == metadatarpc.StatusOverloaded {
			time.AfterFunc(10*time.Millisecond, func() { r.sendCreate(number, volume, done) })
			return
		}
		if reply.Status != metadatarpc.StatusOK {
			r.Errorf("create %d has status %d", number, reply.Status)
		}
		done()
	})
}

// removeOldVolumes keeps the volumes of the last stepCount steps in next.
func removeOldVolumes(next *clustermap.Map, stepCount int) {
	volumes := next.Volumes.ListVolumes()
	next.Volumes = clustermap.NewVolumeList(volumes[max(0, len(volumes)-stepCount*(*liveEntryCount/stepsPerLifetime/objectsPerVolume+1)):]...)
}

func getExpiryBoundary(now clustermap.ClusterTime) clustermap.ClusterTime {
	first, _ := usage.GetSlotBounds(max(now.Add(-stepsPerLifetime*stepDuration), 0), now)
	return first
}

// expireOneByOne is the design that cutoffs replaced, with pipelined decisions: a scan, and a deletion for each old entry.
func (r *removalBenchmark) expireOneByOne() {
	var expired []metadatarpc.Entry
	group := clustermap.Group{Cutoff: getExpiryBoundary(r.watcher.GetMap().ClusterTime)}
	_, err := r.ScanCovered(0, 1, group, func(int) error { return nil }, func(entry *metadatarpc.Entry) error {
		expired = append(expired, *entry)
		return nil
	})
	require.NoError(r, err)
	require.NoError(r, sched.RunParallel(sched.NewSystem(), len(expired), requestWindow, func(index int) (err error) {
		for err = r.Expire(&expired[index]); errors.Is(err, errOverloaded); err = r.Expire(&expired[index]) {
			time.Sleep(10 * time.Millisecond)
		}
		return err
	}))
}

func readCPUTime(b *testing.B) time.Duration {
	var resources syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &resources))
	return time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
}

// BenchmarkRemoval measures an owner's CPU time for each create in a shard that holds -entries objects. Without
// removal, the shard grows from that size. It leaves out the network and the backend servers. Use -benchtime 1x.
func BenchmarkRemoval(b *testing.B) {
	const warmupStepCount, measuredStepCount, stepsPerScan = 3 * stepsPerLifetime / 2, 2 * stepsPerLifetime, stepsPerLifetime / 4
	for _, design := range []struct {
		name    string
		runStep func(r *removalBenchmark, step int)
	}{
		{"none", func(r *removalBenchmark, _ int) { r.runStep(func(*clustermap.Map) {}) }},
		{"cutoff", func(r *removalBenchmark, step int) {
			r.runStep(func(next *clustermap.Map) {
				next.Buckets[0].Retention = clustermap.Retention{Groups: []clustermap.Group{{Cutoff: getExpiryBoundary(next.ClusterTime), Class: clustermap.ClassExpiring}}}
				removeOldVolumes(next, stepsPerLifetime+5)
			})
		}},
		{"per-object", func(r *removalBenchmark, step int) {
			r.runStep(func(next *clustermap.Map) { removeOldVolumes(next, stepsPerLifetime+stepsPerScan+5) })
			if step%stepsPerScan == 0 {
				r.expireOneByOne()
			}
		}},
	} {
		b.Run(design.name, func(b *testing.B) {
			r := startRemovalBenchmark(b)
			for step := range warmupStepCount {
				design.runStep(r, step)
			}
			startTime, startCount, startStatistics, startLogBytes := readCPUTime(b), r.createCount, r.indexStore.GetStatistics(), r.GetStatistics().LogBytes
			var peakEntryCount int64
			for step := range measuredStepCount {
				design.runStep(r, warmupStepCount+step)
				peakEntryCount = max(peakEntryCount, r.GetStatistics().IndexEntries)
			}
			createCount, statistics := float64(r.createCount-startCount), r.indexStore.GetStatistics()
			writtenBytes := statistics.MergedBytes + statistics.FlushedBytes - startStatistics.MergedBytes - startStatistics.FlushedBytes
			b.ReportMetric(float64((readCPUTime(b)-startTime).Microseconds())/createCount, "cpu-us/create")
			b.ReportMetric((float64(writtenBytes)+float64(r.GetStatistics().LogBytes-startLogBytes))/createCount, "backend-bytes/create")
			b.ReportMetric(float64(statistics.ReadCount-startStatistics.ReadCount)/createCount, "backend-reads/create")
			b.ReportMetric(float64(peakEntryCount)/float64(*liveEntryCount), "peak-entries/live")
		})
	}
}
