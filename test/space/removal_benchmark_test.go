package space_test

import (
	"bufio"
	"bytes"
	"container/list"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

var (
	diskQuota         = flag.String("disk-quota", "1200MiB", "the quota of each of the four storage servers in BenchmarkSteady")
	volumeSize        = flag.String("volume-size", "16MiB", "the volume size in benchmarks, which should scale with their rate")
	runDuration       = flag.Duration("run-duration", 3*time.Minute, "the duration of BenchmarkSteady and BenchmarkHitRatio")
	zipfExponent      = flag.Float64("zipf", 0.9, "the exponent of key popularity in BenchmarkHitRatio")
	cachedObjectBytes = flag.Int("object-bytes", 8192, "the size of the objects in the benchmarks of a cache")
	lookupRate        = flag.Int("lookup-rate", 8000, "the lookups per second in BenchmarkHitRatio")
)

// sumMetric returns the sum of a metric without labels over the metadata servers.
func sumMetric(b *testing.B, cluster *clustertest.Cluster, name string) (sum float64) {
	for _, process := range cluster.GetProcesses(config.RoleMetadata) {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+process.MonitoringAddress+"/metrics", nil)
		require.NoError(b, err)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(b, err)
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if text, found := strings.CutPrefix(lines.Text(), "tenure_"+name+" "); found {
				value, err := strconv.ParseFloat(text, 64)
				require.NoError(b, err)
				sum += value
			}
		}
		require.NoError(b, response.Body.Close())
	}
	return sum
}

// sendChecked sends request, verifies the body of a successful GET, and returns the status.
func sendChecked(b *testing.B, client *s3client.Client, request s3client.Request, objectBytes int) (int, error) {
	if request.Method == http.MethodPut {
		request.Body = generateBody(request.Key, objectBytes)
	}
	var response s3client.Response
	if err := client.Do(b.Context(), &request, &response); err != nil {
		return 0, err
	}
	isHit := request.Method == http.MethodGet && response.Status == http.StatusOK
	if response.Status >= 500 || isHit && !bytes.Equal(response.Body, generateBody(request.Key, objectBytes)) {
		return 0, fmt.Errorf("%s key %q: status=%d with %d bytes", request.Method, request.Key, response.Status, len(response.Body))
	}
	return response.Status, nil
}

// BenchmarkSteady runs scripts/steady, which reads its settings from the environment. After a half and two thirds of the
// run, it kills an owner and then a storage server, and starts each again 20 s later. The default quotas hold 5.5 minutes
// of RATE=9000 SIZE=1KiB.
func BenchmarkSteady(b *testing.B) {
	cluster := startDelayedCluster(b, localcluster.Options{StorageServers: 4, Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize, settings.Cluster.IndexCacheSize = config.ByteSize(*volumeSize), "32MiB"
		settings.Cluster.RetryWindow, settings.Cluster.RequestAgeLimit = "1m", "2m"
		for index := range settings.Nodes {
			if settings.Nodes[index].Role == config.RoleStorage {
				settings.Nodes[index].DiskQuota = config.ByteSize(*diskQuota)
			}
		}
	}})
	script := exec.CommandContext(b.Context(), "../../scripts/steady", cluster.ConfigPath)
	script.Env = append(os.Environ(), "TENURE="+cluster.Executable, fmt.Sprint("DURATION=", runDuration.Seconds()))
	script.Stdout, script.Stderr = os.Stdout, os.Stderr
	require.NoError(b, script.Start())
	start := time.Now()
	findStorageServer := func() *localcluster.Process { return cluster.GetProcesses(config.RoleStorage)[0] }
	for index, findFaultTarget := range []func() *localcluster.Process{cluster.FindController, findStorageServer} {
		time.Sleep(time.Until(start.Add(*runDuration * time.Duration(3+index) / 6)))
		faultTarget := findFaultTarget()
		faultTarget.Kill()
		time.Sleep(20 * time.Second)
		cluster.Restart(faultTarget)
	}
	require.NoError(b, script.Wait())
}

// BenchmarkRelocation deletes a random half of the objects of one owner, and measures the rate at which it relocates the others.
func BenchmarkRelocation(b *testing.B) {
	const objectCount, objectBytes, window = 120_000, 8000, 10 * time.Second
	configure := func(gracePeriod config.Duration) func(*config.Config) {
		return func(settings *config.Config) {
			settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = "64MiB", "1s", gracePeriod
		}
	}
	cluster := startDelayedCluster(b, localcluster.Options{MetadataServers: 1, Configure: configure("1h")})
	client, random := cluster.NewClient(bucketName), rand.New(rand.NewPCG(1, 1))
	order := random.Perm(objectCount)
	sendRequests := func(method string, numbers []int, expectedStatus int) {
		require.NoError(b, sched.RunParallel(sched.NewSystem(), len(numbers), 1024, func(index int) error {
			status, err := sendChecked(b, client, s3client.Request{Method: method, Key: fmt.Sprint(numbers[index]), EndpointIndex: index}, objectBytes)
			if err == nil && status != expectedStatus {
				err = fmt.Errorf("%s key %d: status=%d", method, numbers[index], status)
			}
			return err
		}))
	}
	sendRequests(http.MethodPut, random.Perm(objectCount), http.StatusOK)
	sendRequests(http.MethodDelete, order[:objectCount/2], http.StatusNoContent)
	// The restart begins collection, with an empty index cache.
	configure("2s")(cluster.Config)
	require.NoError(b, cluster.Config.Save(cluster.ConfigPath))
	cluster.Restart(cluster.GetProcesses(config.RoleMetadata)[0])

	var firstCount, lastCount float64
	var firstTime, lastTime time.Time
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		count := sumMetric(b, cluster, "collector_relocated_bytes_total") / objectBytes
		if firstCount == 0 && count > 0 {
			firstCount, firstTime, deadline = count, time.Now(), time.Now().Add(window)
		}
		if count > lastCount {
			lastCount, lastTime = count, time.Now()
		}
	}
	sendRequests(http.MethodGet, order[objectCount/2:], http.StatusOK)
	b.ReportMetric(lastCount, "relocated")
	b.ReportMetric((lastCount-firstCount)/lastTime.Sub(firstTime).Seconds(), "objects/s")
}

// countLRUHits returns the hits of an exact LRU cache of capacity objects among trace[start:].
func countLRUHits(trace []int, start, capacity int) (hitCount int) {
	order, elements := list.New(), map[int]*list.Element{}
	for index, number := range trace {
		if element := elements[number]; element != nil {
			if order.MoveToFront(element); index >= start {
				hitCount++
			}
		} else if elements[number] = order.PushFront(number); order.Len() > capacity {
			delete(elements, order.Remove(order.Back()).(int))
		}
	}
	return hitCount
}

func generateZipfTrace(length, keyCount int, exponent float64) []int {
	cumulative, total, random := make([]float64, keyCount), 0.0, rand.New(rand.NewPCG(1, 1))
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	trace := make([]int, length)
	for index := range trace {
		trace[index] = sort.SearchFloat64s(cumulative, random.Float64()*total)
	}
	return trace
}

// BenchmarkHitRatio looks up keys of Zipf popularity in a cache, creates each one that is missing, and compares the
// second half of the run with exact LRU: at the cache's size, and at the mean size of all volumes, garbage included.
func BenchmarkHitRatio(b *testing.B) {
	const workerCount = 512
	objectBytes := *cachedObjectBytes
	cacheObjectCount := *lookupRate * int(runDuration.Seconds()) / 12
	cluster := startDelayedCluster(b, localcluster.Options{Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = config.ByteSize(*volumeSize), "1s", "5s"
	}})
	client := cluster.NewClient(bucketName)
	_, err := cluster.RunCommand("bucket", "set", bucketName, "--yes", "--cache-size", fmt.Sprint(cacheObjectCount*objectBytes, "B"), "--cache-min-age", "1s")
	require.NoError(b, err)
	trace := generateZipfTrace(*lookupRate*int(runDuration.Seconds()), 20*cacheObjectCount, *zipfExponent)
	var mutex sync.Mutex
	statusCounts, start := map[int]float64{}, time.Now()
	sendLookups := func(first, end int) {
		require.NoError(b, sched.RunParallel(sched.NewSystem(), end-first, workerCount, func(offset int) error {
			time.Sleep(time.Until(start.Add(time.Duration(first+offset) * time.Second / time.Duration(*lookupRate))))
			request := s3client.Request{Method: http.MethodGet, Key: fmt.Sprint(trace[first+offset]), EndpointIndex: offset}
			status, err := sendChecked(b, client, request, objectBytes)
			if request.Method, request.IfAbsent = http.MethodPut, true; status == http.StatusNotFound {
				_, err = sendChecked(b, client, request, objectBytes)
			}
			mutex.Lock()
			defer mutex.Unlock()
			statusCounts[status]++
			return err
		}))
	}
	getRewrittenBytes := func() float64 {
		return sumMetric(b, cluster, "collector_refreshed_bytes_total") + sumMetric(b, cluster, "collector_relocated_bytes_total")
	}
	const stepCount = 20
	half, storedBytes := len(trace)/2, 0.0
	sendLookups(0, half)
	clear(statusCounts)
	initialBytes := getRewrittenBytes()
	for step := range stepCount {
		sendLookups(half+half*step/stepCount, half+half*(step+1)/stepCount)
		storedBytes += sumMetric(b, cluster, "collector_stored_bytes") / stepCount
	}
	b.ReportMetric(100*statusCounts[http.StatusOK]/float64(half), "hit-percent")
	b.ReportMetric(100*float64(countLRUHits(trace, half, cacheObjectCount))/float64(half), "lru-percent")
	b.ReportMetric(100*float64(countLRUHits(trace, half, int(storedBytes)/objectBytes))/float64(half), "lru-on-all-volumes-percent")
	b.ReportMetric(storedBytes/float64(cacheObjectCount*objectBytes), "stored/size")
	b.ReportMetric((getRewrittenBytes()-initialBytes)/(statusCounts[http.StatusNotFound]*float64(objectBytes)), "rewritten/created")
	b.ReportMetric(sumMetric(b, cluster, "collector_dropped_hits_total"), "dropped-hits")
	b.ReportMetric(float64(len(trace))/time.Since(start).Seconds(), "lookups/s")
}
