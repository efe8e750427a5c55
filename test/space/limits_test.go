package space_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

type bucketUsage struct {
	Name        string
	Objects     int64
	Bytes       int64
	UploadBytes int64 `json:"upload_bytes"`
	CacheBytes  int64 `json:"cache_size_bytes"`
	QuotaBytes  int64 `json:"quota_bytes"`
}

func (s *testStore) runCommand(arguments ...string) string {
	output, err := s.cluster.RunCommand(arguments...)
	require.NoError(s.t, err)
	return output
}

func (s *testStore) readUsage() bucketUsage {
	var buckets []bucketUsage
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand("bucket", "list", "--json")), &buckets))
	require.Len(s.t, buckets, 1)
	return buckets[0]
}

func (s *testStore) sendRequest(client *s3client.Client, request s3client.Request) *s3client.Response {
	var response s3client.Response
	require.NoError(s.t, client.Do(s.t.Context(), &request, &response))
	return &response
}

// newCreate returns a create whose request ID is its key.
func newCreate(key string, size int) s3client.Request {
	return s3client.Request{Method: http.MethodPut, Key: key, ID: key, IfAbsent: true, Body: generateBody(key, size)}
}

func TestCacheEvictsOldObjectsAndKeepsThoseInUse(t *testing.T) {
	const objectBytes, cacheBytes, roundCount, createsPerRound = 32 << 10, 16 << 20, 200, 8
	t.Parallel()
	// The disks hold less than the 50 MiB that are written, in two copies.
	s := startStore(t, "32MiB")
	client := s.cluster.NewClient(bucketName)
	s.runCommand("rule", "set", bucketName, "create-only")
	s.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "16MiB", "--cache-min-age", "1s")
	etags := map[string]string{}
	for _, key := range []string{"unused", "read", "created-again"} {
		response := s.sendRequest(client, newCreate(key, objectBytes))
		require.Equal(t, http.StatusOK, response.Status)
		etags[key] = response.ETag
	}
	for round := range roundCount {
		require.NoError(t, sched.RunParallel(sched.NewSystem(), createsPerRound, createsPerRound, func(number int) error {
			request := newCreate(fmt.Sprint(round, "/", number), objectBytes)
			var response s3client.Response
			if err := client.Do(t.Context(), &request, &response); err != nil || response.Status != http.StatusOK {
				return fmt.Errorf("create key %q: status %d: %w", request.Key, response.Status, err)
			}
			return nil
		}))
		read := s.sendRequest(client, s3client.Request{Method: http.MethodGet, Key: "read"})
		require.Equal(t, etags["read"], read.ETag, "round %d", round)
		require.Equal(t, generateBody("read", objectBytes), read.Body)
		repeated := s3client.Request{Method: http.MethodPut, Key: "created-again", IfAbsent: true}
		require.Equal(t, http.StatusPreconditionFailed, s.sendRequest(client, repeated).Status, "round %d", round)
		time.Sleep(100 * time.Millisecond)
	}
	// The usage lags by a report, and a listing may see a new cutoff in only some shards.
	var usage bucketUsage
	s.waitUntil("the cache is within its size, and its usage equals a listing", func() bool {
		usage = bucketUsage{Name: bucketName, CacheBytes: cacheBytes}
		require.NoError(t, client.ListObjects(t.Context(), s3client.ListInput{}, func(s3client.ListEntry) {
			usage.Objects, usage.Bytes = usage.Objects+1, usage.Bytes+objectBytes
		}))
		return usage.Bytes <= cacheBytes && s.readUsage() == usage
	})
	require.Greater(t, usage.Bytes, int64(cacheBytes*9/10))

	s.cluster.Restart(s.cluster.FindOwner(bucketName, "unused"))
	retried := s.sendRequest(client, newCreate("unused", objectBytes))
	require.Equal(t, http.StatusOK, retried.Status, "a retry of an evicted create gets its first outcome")
	require.Equal(t, etags["unused"], retried.ETag)
	require.Equal(t, http.StatusNotFound, s.sendRequest(client, s3client.Request{Method: http.MethodHead, Key: "unused"}).Status)
	require.Equal(t, usage, s.readUsage(), "the counts survive a takeover")
	require.Equal(t, http.StatusOK, s.sendRequest(client, s3client.Request{Method: http.MethodPut, Key: "unused", IfAbsent: true}).Status)
}

func TestExpiredVolumesAreFreedWithoutRelocation(t *testing.T) {
	const objectCount, objectBytes = 1000, 32 << 10
	t.Parallel()
	s := startStore(t, "")
	s.runCommand("bucket", "set", bucketName, "--yes", "--expire-after", "3s")
	require.NoError(t, sched.RunParallel(sched.NewSystem(), objectCount, 8, func(number int) error {
		_, err := s.putObject(fmt.Sprint(number), objectBytes)
		return err
	}))
	s.waitUntil("every object has expired", func() bool { return s.readUsage().Objects == 0 })
	// Each of the open volumes may hold a volume's size of garbage, in two copies.
	s.waitUntil("the space is reclaimed", func() bool { return getDiskBytes(s.cluster, config.RoleStorage) <= 9*2*volumeBytes })
	require.Contains(t, s.runCommand("fsck"), "0 objects")
}

func TestQuotaRefusesWritesUntilObjectsAreDeleted(t *testing.T) {
	const objectBytes, quotaBytes = 64 << 10, 8 << 20
	t.Parallel()
	s := startStore(t, "")
	client := s.cluster.NewClient(bucketName)
	s.runCommand("bucket", "set", bucketName, "--quota", "8MiB")
	acceptedCount := 0
	for ; s.sendRequest(client, newCreate(fmt.Sprint(acceptedCount), objectBytes)).Status == http.StatusOK; acceptedCount++ {
		require.Less(t, acceptedCount, 2*quotaBytes/objectBytes)
	}
	require.GreaterOrEqual(t, acceptedCount, quotaBytes/objectBytes, "a write within the quota is accepted")
	s.waitUntil("the usage is reported", func() bool { return s.readUsage().Bytes == int64(acceptedCount)*objectBytes })
	refused := s.sendRequest(client, newCreate(fmt.Sprint(acceptedCount), objectBytes))
	require.Equal(t, http.StatusForbidden, refused.Status)
	require.Equal(t, "QuotaExceeded", refused.FindElement("Code"))
	require.Equal(t, http.StatusOK, s.sendRequest(client, newCreate("0", objectBytes)).Status, "a retry gets its first outcome")
	require.Equal(t, http.StatusOK, s.sendRequest(client, s3client.Request{Method: http.MethodPut, Key: "0", Body: []byte("smaller")}).Status)
	require.Equal(t, http.StatusOK, s.sendRequest(s.cluster.NewClient("other"), newCreate("0", objectBytes)).Status)

	for number := range acceptedCount {
		require.Equal(t, http.StatusNoContent, s.sendRequest(client, s3client.Request{Method: http.MethodDelete, Key: fmt.Sprint(number)}).Status)
	}
	s.waitUntil("a write succeeds", func() bool {
		_, err := s.putObject("after", objectBytes)
		return err == nil
	})
}

func TestBucketCommandsValidateAndMergeLimits(t *testing.T) {
	t.Parallel()
	s := startStore(t, "")
	for arguments, expectedMessage := range map[string]string{
		"set space":                      "pass at least one of",
		"set absent --quota 1GiB":        `bucket "absent" does not exist`,
		"set space --cache-size 100":     "use a size with a unit",
		"set space --expire-after 10ms":  "use at least 1s",
		"set space --cache-min-age -10s": "use at least 1s",
	} {
		_, err := s.cluster.RunCommand(append([]string{"bucket"}, strings.Fields(arguments)...)...)
		require.ErrorContains(t, err, expectedMessage)
	}
	flags := []string{"--cache-size=1GiB", "--quota=2GiB", "--expire-after=48h"}
	require.NoError(t, sched.RunParallel(sched.NewSystem(), len(flags), len(flags), func(index int) error {
		_, err := s.cluster.RunCommand("bucket", "set", bucketName, flags[index])
		return err
	}))
	s.startUpload("upload", 1000)
	s.waitUntil("the part is counted", func() bool { return s.readUsage().UploadBytes == 1000 })
	require.Regexp(t, `space +0 +0 B +1000 B +1.0 GiB \(0%\) +10m0s +48h0m0s +2.0 GiB \(0%\) +- +- +0 +2\n`, s.runCommand("bucket", "list"))
	s.runCommand("bucket", "set", bucketName, "--cache-size", "0")
	s.waitUntil("the change is shown", func() bool {
		return s.readUsage() == bucketUsage{Name: bucketName, UploadBytes: 1000, QuotaBytes: 2 << 30}
	})
}
