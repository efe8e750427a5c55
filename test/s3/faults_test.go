package s3_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

func startFaultFixture(t *testing.T, configure func(*config.Config), edits ...func(*s3.Options)) *fixture {
	if testing.Short() {
		t.Skip("fault scenarios wait for timeouts")
	}
	t.Parallel()
	f := newFixture(t, startCluster(t, configure), edits...)
	f.WaitForBalance()
	return f
}

func accelerateCollection(settings *config.Config) {
	settings.Cluster.VolumeSize = "1MiB"
	settings.Collection.Interval, settings.Collection.GracePeriod, settings.Collection.DayLength = "250ms", "3s", "4s"
}

func TestTooFewBackendReplicasGiveSlowDown(t *testing.T) {
	f := startFaultFixture(t, nil, disableRetries)
	tag := f.requirePut("present", []byte("content"))
	for _, process := range f.GetProcesses(config.RoleBackend)[:2] {
		process.Kill()
	}
	calls := []func() string{
		func() string { return getCode(f.readObject("present")) },
		func() string { return getCode(f.readObject("absent")) },
		func() string { return getCode(f.putObject("present", nil, setIfAbsent)) },
		func() string { return getCode(f.putObject("present", nil, setIfMatch("other"))) },
		func() string { return getCode(f.putObject("present", []byte("content"), setIfMatch(tag))) },
		func() string { return getCode(f.deleteObject("absent", tag)) },
		func() string {
			return getCode(f.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket}))
		},
	}
	require.Equal(t, map[string]int{"SlowDown": len(calls)}, runConcurrently(len(calls), func(index int) string { return calls[index]() }))
	f.StartAll()
	f.waitForCode("OK", calls[0])
	f.requireContent("present", []byte("content"))
}

func TestUnreadableContentGivesSlowDown(t *testing.T) {
	f := startFaultFixture(t, nil, disableRetries)
	f.requirePut("key", []byte("content"))
	for _, process := range f.GetProcesses(config.RoleStorage) {
		process.Kill()
	}
	require.Equal(t, "SlowDown", getCode(f.readObject("key")))
}

func TestLostReplyIsReplayedForEveryKindOfWrite(t *testing.T) {
	f := startFaultFixture(t, nil)
	replacement := []byte("replacement")
	// Between the attempts, another client replaces the key and its owner restarts.
	loseReply := func(key string) *fixture {
		var originalTag string
		lossy := new(*f)
		lossy.writer = s3.New(f.writer.Options(), func(options *s3.Options) {
			options.HTTPClient = &replyDropper{HTTPClient: options.HTTPClient, beforeRetry: func(http.Header) {
				originalTag = f.requirePut(key, replacement)
				f.Restart(f.FindOwner(*f.bucket, key))
			}}
		})
		t.Cleanup(func() { require.NotEmpty(t, originalTag, "no reply was dropped for key %q", key) })
		return lossy
	}
	content := []byte("content")
	require.Equal(t, formatETag(content), loseReply("put").requirePut("put", content, setIfAbsent))

	f.requirePut("source", content)
	copied := mustSucceed(loseReply("copy").copyObject("source", "copy", func(input *s3.CopyObjectInput) { input.IfNoneMatch = new("*") }))(t)
	require.Equal(t, formatETag(content), *copied.CopyObjectResult.ETag)

	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("multipart")}, content)
	completion.IfNoneMatch = new("*")
	require.Regexp(t, `-1"$`, *mustSucceed(loseReply("multipart").completeUpload(completion))(t).ETag)

	mustSucceed(loseReply("source").deleteObject("source", ""))(t)
	for _, key := range []string{"put", "copy", "multipart", "source"} {
		f.requireContent(key, replacement)
	}
}

// sccache overwrites one key at every start, and never retries.
// The test is not parallel: the gateways refuse a burst that they lack the CPU time to serve within 1.5 s.
func TestOverwritesOfOneKeyDuringHandoff(t *testing.T) {
	f := newFixture(t, startCluster(t, nil), disableRetries)
	f.WaitForBalance()
	require.Equal(t, map[string]int{"OK": overwriterCount}, runConcurrently(overwriterCount, f.newOverwriter()))
	f.requireContent(overwrittenKey, []byte("Hello, World!"))
}

const overwriterCount, overwrittenKey = 2000, ".sccache_check"

// newOverwriter returns the work of one client, which puts one key twice. The key's owner is killed meanwhile.
func (f *fixture) newOverwriter() func(index int) string {
	const clientCount, key = overwriterCount, overwrittenKey
	owner := f.FindOwner(*f.bucket, key)
	var finishedCount atomic.Int32
	return func(index int) string {
		code := getCode(f.putThrough(f.selectClient(index), key, []byte("Hello, World!")))
		if finishedCount.Add(1) == clientCount/20 {
			owner.Kill()
		}
		if code != "OK" {
			return code
		}
		return getCode(f.putThrough(f.selectClient(index), key, []byte("Hello, World!")))
	}
}

func TestClientsCannotExhaustTheDescriptorsOfNodeConnections(t *testing.T) {
	const fileLimit = 400
	f := startFaultFixture(t, nil, disableRetries)
	gateway := f.GetProcesses(config.RoleGateway)[0]
	gateway.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit), "sh"}, gateway.Command...)
	f.Restart(gateway)
	client := sdktest.NewClient(f.Cluster, 0, disableRetries)
	mustSucceed(f.putThrough(client, "key", []byte("first")))(t)
	for range 2 * fileLimit {
		connection := mustSucceed(net.Dial("tcp", f.GetEndpoints()[0]))(t)
		defer connection.Close()
	}
	// The client keeps its connection, but the gateway needs a new one to the owner.
	f.Restart(f.FindOwner(*f.bucket, "key"))
	mustSucceed(f.putThrough(client, "key", []byte("second")))(t)
	f.requireContent("key", []byte("second"))
	require.NotContains(t, gateway.ReadLogTail(1000), syscall.EMFILE.Error())
}

// overwriteUntilReclaimed calls write until collection has deleted every volume that the map lists now.
func (f *fixture) overwriteUntilReclaimed(write func(round int)) {
	initial := f.WaitForMap(func(*clustermap.Map) bool { return true })
	used := map[clustermap.VolumeID]bool{}
	for round, start := 0, time.Now(); ; round++ {
		write(round)
		current := f.WaitForMap(func(*clustermap.Map) bool { return true })
		for volume := range initial.Volumes.IterateVolumes() {
			if found := current.FindVolume(volume.ID); found != nil && found.State != clustermap.VolumeOpen {
				used[volume.ID] = true
			}
		}
		if len(used) > 0 && !current.Volumes.HasVolume(func(volume clustermap.Volume) bool { return used[volume.ID] }) {
			return
		}
		require.Less(f.t, time.Since(start), 2*clustertest.ReadyTimeout, "volumes %v were not reclaimed", used)
		time.Sleep(20 * time.Millisecond)
	}
}

func TestReadsDuringReplacementAndReclamation(t *testing.T) {
	f := startFaultFixture(t, accelerateCollection)
	versions := [][]byte{generateContent(1, 300<<10), generateContent(2, 10<<10), generateContent(3, 100<<10)}
	f.requirePut("stable", versions[1])
	f.requirePut("replaced", versions[0])
	var isDone atomic.Bool
	defer isDone.Store(true)
	results := make(chan map[string]int, 1)
	go func() {
		results <- runConcurrently(2, func(index int) string {
			for ; !isDone.Load(); time.Sleep(time.Millisecond) {
				content, err := f.readObject([]string{"stable", "replaced"}[index])
				if !slices.ContainsFunc(versions, func(version []byte) bool { return bytes.Equal(version, content) }) {
					return fmt.Sprintf("read %d bytes of no version: %v", len(content), err)
				}
			}
			return "OK"
		})
	}()
	f.overwriteUntilReclaimed(func(round int) { f.requirePut("replaced", versions[round%len(versions)]) })
	isDone.Store(true)
	require.Equal(t, map[string]int{"OK": 2}, <-results)
}

func TestUnknownOutcomeKeepsItsContent(t *testing.T) {
	f := startFaultFixture(t, accelerateCollection, disableRetries)
	content := generateContent(1, 20<<10)
	f.requirePut("warm-up", content)
	// The owner decides the write, but cannot commit it before the gateway gives up.
	backends := f.GetProcesses(config.RoleBackend)
	forEachProcess(backends, (*localcluster.Process).Pause)
	require.Equal(t, "SlowDown", getCode(f.putObject("key", content, setIfAbsent)))
	forEachProcess(backends, (*localcluster.Process).Resume)
	f.waitForCode("OK", func() string { return getCode(f.putObject("garbage", nil)) })
	// Either outcome is permitted, and the key then has this content in both.
	require.Contains(t, []string{"OK", "PreconditionFailed"}, getCode(f.putObject("key", content, setIfAbsent)))
	f.overwriteUntilReclaimed(func(int) { f.requirePut("garbage", make([]byte, 200<<10)) })
	f.requireContent("key", content)
}

func forEachProcess(processes []*localcluster.Process, action func(*localcluster.Process)) {
	for _, process := range processes {
		action(process)
	}
}

// Every key is old enough to expire when the rule appears, so the refreshes race the first scan.
func TestRefreshRacesExpiry(t *testing.T) {
	const keyCount = 200
	f := startFaultFixture(t, accelerateCollection)
	f.putKeys(keyCount+1, func(index int) string { return fmt.Sprint(index) })
	writtenAt := f.WaitForMap(func(*clustermap.Map) bool { return true }).ClusterTime
	f.WaitForMap(func(current *clustermap.Map) bool { return current.ClusterTime > writtenAt.Add(25*time.Second) })
	f.setLifecycleRules(types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(4)},
	})
	expired, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for expired.Err() == nil && getCode(f.readObject(fmt.Sprint(keyCount))) != "NoSuchKey" {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	isRefreshed := make([]bool, keyCount)
	runConcurrently(keyCount, func(index int) string {
		time.Sleep(time.Duration(index) * 5 * time.Millisecond)
		isRefreshed[index] = getCode(f.refreshObject(fmt.Sprint(index))) == "OK"
		return ""
	})
	<-expired.Done()
	remaining := f.listKeys(s3.ListObjectsV2Input{})
	for index, refreshed := range isRefreshed {
		require.True(t, !refreshed || slices.Contains(remaining, fmt.Sprint(index)), "key %d expired after its refresh", index)
	}
	t.Logf("%d of %d keys were refreshed before they expired", len(remaining), keyCount)
}
