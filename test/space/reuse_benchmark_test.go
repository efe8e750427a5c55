package space_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/metadata/collector"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/bench"
	"tenure/internal/tools/s3client"
)

// testedCache is a cache on real processes, and the counts of its requests.
type testedCache struct {
	*clustertest.Cluster
	b                                  *testing.B
	client                             *s3client.Client
	createdCount, readCount, missCount atomic.Int64
	tasks                              sync.WaitGroup
}

func startCache(b *testing.B, objectCount int) *testedCache {
	cluster := startDelayedCluster(b, localcluster.Options{Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = config.ByteSize(*volumeSize), "1s", "5s"
	}})
	c := &testedCache{Cluster: cluster, b: b, client: cluster.NewClient(bucketName)}
	_, err := cluster.RunCommand("bucket", "set", bucketName, "--yes", "--cache-size", fmt.Sprint(objectCount**cachedObjectBytes, "B"), "--cache-min-age", "1s")
	require.NoError(b, err)
	return c
}

func (c *testedCache) createObject(key string) {
	status, err := sendChecked(c.b, c.client, s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, EndpointIndex: rand.Int()}, *cachedObjectBytes)
	assert.NoError(c.b, err)
	assert.Equal(c.b, http.StatusOK, status)
}

func (c *testedCache) readObject(key string) {
	status, err := sendChecked(c.b, c.client, s3client.Request{Method: http.MethodGet, Key: key, EndpointIndex: rand.Int()}, *cachedObjectBytes)
	c.readCount.Add(1)
	if assert.NoError(c.b, err); status != http.StatusOK {
		c.missCount.Add(1)
	}
}

func (c *testedCache) createObjects(prefix string, count int) {
	_ = sched.RunParallel(sched.NewSystem(), count, 128, func(index int) error {
		c.createObject(fmt.Sprint(prefix, index))
		return nil
	})
}

// startLoad calls send with 0, 1, 2 and so on, one interval apart, until ctx ends. Each
// call in flight holds a connection, so the load falls behind once maxInFlightCount are.
func (c *testedCache) startLoad(ctx context.Context, interval time.Duration, send func(index int)) {
	const maxInFlightCount = 512
	c.tasks.Go(func() {
		inFlight := make(chan struct{}, maxInFlightCount)
		for index, start := 0, time.Now(); ctx.Err() == nil; index++ {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			inFlight <- struct{}{}
			c.tasks.Go(func() {
				send(index)
				<-inFlight
			})
		}
	})
}

func (c *testedCache) countObjects() float64 {
	admin := c.GetAdminClient()
	_, err := admin.ReadMap()
	require.NoError(c.b, err)
	usage, err := collector.ReadUsage(admin.Endpoint, admin.Watcher, time.Second)
	require.NoError(c.b, err)
	return float64(usage.Buckets[0].ObjectCount)
}

// BenchmarkReuse reads a hot set periodically in a cache whose size is written every 40 s.
// In the case every-object, it reads each object about once a second instead, so some must miss.
func BenchmarkReuse(b *testing.B) {
	const objectCount, turnover = 3000, 40 * time.Second
	for _, testCase := range []struct {
		name     string
		hotCount int
		period   time.Duration
	}{
		{"every-14s", objectCount / 10, 14 * time.Second}, {"every-22s", objectCount / 10, 22 * time.Second},
		{"hot-80-percent", objectCount * 8 / 10, 600 * time.Millisecond}, {"every-object", 0, 0},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			c := startCache(b, objectCount)
			c.createObjects("hot/", testCase.hotCount)
			ctx, cancel := context.WithTimeout(b.Context(), *runDuration)
			defer cancel()
			c.startLoad(ctx, turnover/objectCount, func(index int) {
				c.createObject(fmt.Sprint("cold/", index))
				c.createdCount.Add(1)
			})
			if testCase.hotCount > 0 {
				c.startLoad(ctx, testCase.period/time.Duration(testCase.hotCount), func(index int) { c.readObject(fmt.Sprint("hot/", index%testCase.hotCount)) })
			} else {
				c.startLoad(ctx, time.Second/objectCount/2, func(int) { c.readObject(fmt.Sprint("cold/", rand.Int64N(c.createdCount.Load()+1))) })
			}
			var highestCounts [2]float64 // Of each half of the run.
			for start := time.Now(); ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
				half := min(2*time.Since(start) / *runDuration, 1)
				highestCounts[half] = max(highestCounts[half], c.countObjects())
			}
			c.tasks.Wait()
			b.ReportMetric(float64(c.missCount.Load()), "misses")
			b.ReportMetric(max(highestCounts[0], highestCounts[1])/objectCount, "highest/size")
			b.ReportMetric(highestCounts[1]/objectCount, "highest-in-second-half/size")
			b.ReportMetric(float64(c.createdCount.Load())/runDuration.Seconds(), "creates/s")
			b.ReportMetric(float64(c.readCount.Load())/runDuration.Seconds(), "reads/s")
			for _, cause := range []string{"refreshed", "relocated"} {
				b.ReportMetric(sumMetric(b, c.Cluster, "collector_"+cause+"_bytes_total")/float64(*cachedObjectBytes)/float64(c.createdCount.Load()), cause+"/created")
			}
		})
	}
}

// BenchmarkFirstHit reports the servers' CPU time for a GET in two clusters that run at the same time, and so share the machine's noise.
// Each object is read once. In one cluster every hit leaves a mark, which is the costliest case. In the other the
// objects have a lifetime, so none does. The times include the storing of the marks.
func BenchmarkFirstHit(b *testing.B) {
	const duration, prefix = 60 * time.Second, "artifacts/0123456789abcdef0123456789abcdef0123456789abcdef/"
	objectCount := *lookupRate * int(duration.Seconds())
	caches := map[string]*testedCache{}
	for name, lifetime := range map[string]string{"marked": "0", "unmarked": "1000h"} {
		c := startCache(b, objectCount*3/2)
		_, err := c.RunCommand("bucket", "set", bucketName, "--yes", "--expire-after", lifetime)
		require.NoError(b, err)
		c.createObjects(prefix, objectCount)
		c.createObjects("newest/", objectCount/4)
		caches[name] = c
	}
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var processes []bench.Process
	for name, c := range caches {
		for _, process := range c.Processes {
			processes = append(processes, bench.Process{Role: name + "-" + string(process.Role), PID: process.GetPID()})
		}
		c.startLoad(ctx, time.Second/time.Duration(*lookupRate), func(index int) { c.readObject(fmt.Sprint(prefix, index*7919%objectCount)) })
	}
	usage := bench.SampleUsage(b.Context(), processes, time.Now(), time.Now().Add(duration)).Usage
	totals := map[string]float64{}
	for role, used := range usage {
		name, _, _ := strings.Cut(role, "-")
		microseconds := used.Cores * float64(duration.Microseconds()) / float64(caches[name].readCount.Load())
		b.ReportMetric(microseconds, role+"-us/read")
		totals[name] += microseconds
	}
	for name, c := range caches {
		c.tasks.Wait()
		require.Zero(b, c.missCount.Load())
		b.ReportMetric(totals[name], name+"-us/read")
	}
	b.ReportMetric(100*(totals["marked"]/totals["unmarked"]-1), "added-percent")
}
