package archive

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
	"tenure/internal/object"
	"tenure/internal/tools/s3client"
)

const (
	publisherCount = 16
	// Manifest n names the artifacts from n-windowSize+1 through n, and each earlier multiple of keptInterval.
	windowSize    = 3
	keptInterval  = 20
	artifactBytes = 6000
)

func getArtifactKey(publisher, number int) string {
	return fmt.Sprintf("artifacts/%d/%d", publisher, number)
}

func getManifestKey(publisher int) string { return fmt.Sprint("manifests/", publisher) }

// runPublisher creates an artifact, names it in its manifest, and then deletes one that the manifest no longer names. acknowledged is the last manifest.
func runPublisher(ctx context.Context, t *testing.T, client *s3client.Client, publisher int, acknowledged *atomic.Int64) {
	for number := 1; ctx.Err() == nil; number++ {
		key := getArtifactKey(publisher, number)
		requests := []s3client.Request{
			{Method: http.MethodPut, Key: key, IfAbsent: true, Body: generateBody(key, artifactBytes)},
			{Method: http.MethodPut, Key: getManifestKey(publisher), Body: []byte(strconv.Itoa(number))},
		}
		if dropped := number - windowSize; dropped > 0 && dropped%keptInterval != 0 {
			requests = append(requests, s3client.Request{Method: http.MethodDelete, Key: getArtifactKey(publisher, dropped)})
		}
		for _, request := range requests {
			if !assert.NoError(t, sendRequest(t, client, request)) {
				return
			}
		}
		acknowledged.Store(int64(number))
	}
}

// checkManifests returns the number of each publisher's manifest.
func checkManifests(t *testing.T, objects map[object.Name][]byte) (numbers [publisherCount]int) {
	for publisher := range publisherCount {
		numbers[publisher], _ = strconv.Atoi(string(objects[object.Name{Bucket: "packages", Key: getManifestKey(publisher)}]))
		for number, last := 1, numbers[publisher]; number <= last+2; number++ {
			key := getArtifactKey(publisher, number)
			body, isFound := objects[object.Name{Bucket: "packages", Key: key}]
			if number <= last && (number > last-windowSize || number%keptInterval == 0) {
				require.True(t, bytes.Equal(body, generateBody(key, artifactBytes)), "manifest %d names %s, which has %d bytes", last, key, len(body))
			} else if number != last-windowSize && number != last+1 {
				require.False(t, isFound, "%s exists beside manifest %d", key, last)
			}
		}
	}
	return numbers
}

func TestNoManifestNamesAnArtifactThatItsRestorePointLacks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = "1MiB", "250ms", "2s"
	}})
	client := f.NewClient("packages")
	ctx, stopPublishers := context.WithCancel(t.Context())
	var publishers sync.WaitGroup
	defer publishers.Wait()
	defer stopPublishers()
	var acknowledged [publisherCount]atomic.Int64
	for publisher := range publisherCount {
		publishers.Go(func() { runPublisher(ctx, t, client, publisher, &acknowledged[publisher]) })
	}
	f.requireCommand("backup", "start", "--to", f.directory, "--interval", "100ms")
	waitForPoints := func() {
		count := len(f.listPoints()) + 3
		f.WaitUntil("more restore points", func() bool { return len(f.listPoints()) >= count })
	}
	waitForPoints()

	for _, failed := range []*localcluster.Process{f.FindController(), f.GetProcesses(config.RoleStorage)[0]} {
		failed.Kill()
		waitForPoints()
		f.Restart(failed)
		waitForPoints()
	}
	paused := f.FindOwner("packages", getManifestKey(0))
	paused.Pause()
	waitForPoints()
	paused.Resume()
	waitForPoints()
	f.WaitForBalance()
	f.requireCommand("drain", f.FindOwner("packages", getManifestKey(1)).Name)
	f.WaitUntil("collection", func() bool {
		return f.sumMetric("tenure_collector_relocated_pieces_total") > 0 && f.sumMetric("tenure_collector_removed_volumes_total") > 0
	})

	var minimum [publisherCount]int
	for publisher := range minimum {
		minimum[publisher] = int(acknowledged[publisher].Load())
	}
	requested := f.createPoint()
	f.requireCommand("backup", "stop")
	stopPublishers()
	var previous [publisherCount]int
	for _, id := range f.listPoints() {
		numbers := checkManifests(t, f.readPoint(id))
		for publisher, number := range numbers {
			require.GreaterOrEqual(t, number, previous[publisher], "a later restore point has an older manifest")
			if id == requested {
				require.GreaterOrEqual(t, number, max(minimum[publisher], 1), "the restore point lacks a write that preceded its request")
			}
		}
		previous = numbers
	}
	t.Logf("checked %d restore points, with manifests %v in the last", len(f.listPoints()), previous)
}
