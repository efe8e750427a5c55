package archive

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

// putObjects stores an object of each of sizes under prefix, and returns them.
func (f *fixture) putObjects(client *s3client.Client, prefix string, sizes ...int) map[object.Name][]byte {
	objects := map[object.Name][]byte{}
	for index, size := range sizes {
		key := fmt.Sprint(prefix, index)
		objects[object.Name{Bucket: client.GetBucket(), Key: key}] = generateBody(fmt.Sprint("body of ", client.GetBucket(), "/", key, "/", size), size)
	}
	names := slices.Collect(maps.Keys(objects))
	require.NoError(f.t, sched.RunParallel(sched.NewSystem(), len(names), 32, func(index int) error {
		return sendRequest(f.t, client, s3client.Request{Method: http.MethodPut, Key: names[index].Key, Body: objects[names[index]]})
	}))
	return objects
}

func TestEachRestorePointHasTheObjectsOfItsTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	packages, cache := f.NewClient("packages"), f.NewClient("cache")
	cached := f.putObjects(cache, "early/", slices.Repeat([]int{700}, 20)...)
	expected := f.putObjects(packages, "first/", append(slices.Repeat([]int{3000}, 500), 0, 1, 300<<10, 17<<20)...)
	f.requireCommand("bucket", "set", "cache", "--yes", "--cache-size", "1GiB")

	f.requireRefusal("no backup is running", "backup", "create")
	f.requireRefusal(`--bucket "pakages" does not exist`, "backup", "start", "--to", f.directory, "--bucket", "pakages")
	f.requireRefusal("at most keep=1m0s", "backup", "start", "--to", f.directory, "--interval", "1h", "--keep", "1m")
	f.requireRefusal(`--keep "month" is invalid`, "backup", "start", "--to", f.directory, "--keep", "month")
	f.WaitForBalance()
	output := f.requireCommand("backup", "start", "--to", f.directory, "--interval", "1h")
	require.Contains(t, output, "1 bucket (without cache)")
	require.Contains(t, output, "cluster.secret")
	f.requireRefusal("tenure backup stop", "backup", "start", "--to", f.directory+"-other")
	firstPoint, firstObjects := f.createPoint(), maps.Clone(expected)
	f.createPoint() // A flush that began before the backup causes a second scan of its shard.
	require.Less(t, len(f.readFiles("")), 40, "the files must not follow the objects")
	firstScanCount, firstBytes := f.sumMetric("tenure_backup_scanned_shards_total"), len(slices.Concat(f.readFiles("packs/")...))
	require.GreaterOrEqual(t, int(firstScanCount), f.Config.Cluster.ShardCount)
	require.LessOrEqual(t, int(firstScanCount), 2*f.Config.Cluster.ShardCount)
	require.Less(t, firstBytes, 20<<20, "the bodies have 18.7 MiB, and a second scan must ship none of them")
	require.InDelta(t, firstBytes+len(slices.Concat(f.readFiles("runs/")...)), f.sumMetric("tenure_backup_shipped_bytes_total"), 0)
	pointTimes := f.readPointTimes()
	f.waitForMetric("tenure_backup_age_seconds", func() float64 { return time.Since(pointTimes[len(pointTimes)-1]).Seconds() })
	f.waitForMetricValue("tenure_backup_max_age_seconds", (2 * time.Hour).Seconds())
	f.waitForMetricValue("tenure_backup_gap_end_timestamp_seconds", 0)

	// The changes outlast a takeover, a release and a new coordinator, without a scan or a second copy of a body.
	maps.Copy(cached, f.putObjects(cache, "late/", slices.Repeat([]int{700}, 20)...))
	maps.Copy(expected, f.putObjects(packages, "first/", slices.Repeat([]int{2000}, 50)...))
	maps.Copy(expected, f.putObjects(f.NewClient("later"), "", 100, 200))
	for index := 100; index < 150; index++ {
		name := object.Name{Bucket: "packages", Key: fmt.Sprint("first/", index)}
		require.NoError(t, sendRequest(t, packages, s3client.Request{Method: http.MethodDelete, Key: name.Key}))
		delete(expected, name)
	}
	controller := f.FindController()
	controller.Kill()
	f.WaitForBalance()
	f.Restart(controller)
	f.WaitForBalance()
	scanCount := f.sumMetric("tenure_backup_scanned_shards_total")
	f.requirePoint(f.createPoint(), expected)
	require.Equal(t, scanCount, f.sumMetric("tenure_backup_scanned_shards_total"))
	require.LessOrEqual(t, scanCount, firstScanCount)
	content := slices.Concat(f.readFiles("")...)
	for _, absent := range []string{"body of cache", "early/", "late/", f.Config.Cluster.Secret, f.Config.S3.SecretKey} {
		require.False(t, bytes.Contains(content, []byte(absent)), "the archive holds %q", absent)
	}

	// A stopped backup continues its archive, and adds a cache that is named.
	f.requireCommand("backup", "stop")
	require.False(t, f.readStatus().Backup.IsRunning)
	f.waitForMetricValue("tenure_backup_age_seconds", 0)
	maps.Copy(expected, f.putObjects(packages, "stopped/", 10, 20))
	f.requireCommand("backup", "start", "--to", f.directory, "--bucket", "packages", "--bucket", "cache", "--bucket", "later")
	maps.Copy(expected, cached)
	f.requirePoint(f.createPoint(), expected)
	require.Less(t, len(slices.Concat(f.readFiles("packs/")...)), firstBytes+1<<20, "bodies were shipped again")
	f.requirePoint(firstPoint, firstObjects)
	require.Regexp(t, `Backup +last restore point .* ago; 3 buckets to `, f.requireCommand("status"))
}

func TestUnreachableArchiveIsReportedAndStopsNoWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	client := f.NewClient("packages")
	f.requireCommand("backup", "start", "--to", f.directory, "--interval", "500ms")
	f.createPoint()
	require.NoError(t, os.Rename(f.directory, f.directory+"-unmounted"))
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	f.WaitUntil("the warning", func() bool { return strings.Contains(strings.Join(f.readStatus().Warnings, ""), "has no archive") })
	expected := f.putObjects(client, "", slices.Repeat([]int{1000}, 100)...)
	const maxAge = 15500 * time.Millisecond
	f.waitForMetricValue("tenure_backup_max_age_seconds", maxAge.Seconds())
	f.WaitUntil("the backup is late", func() bool { return f.ReadMetric(f.FindController(), "tenure_backup_age_seconds") > maxAge.Seconds() })
	f.requireRefusal("the backup is failing", "backup", "create")
	require.Positive(t, f.sumMetric("tenure_backup_failing"))

	require.NoError(t, os.RemoveAll(f.directory))
	require.NoError(t, os.Rename(f.directory+"-unmounted", f.directory))
	f.WaitUntil("the recovery", func() bool { return f.readStatus().Backup.Failure == "" })
	f.requirePoint(f.createPoint(), expected)
	f.waitForMetric("tenure_backup_gap_end_timestamp_seconds", func() float64 {
		times := f.readPointTimes()
		for index := len(times) - 1; index > 0; index-- {
			if times[index].Sub(times[index-1]) > maxAge {
				return float64(times[index].Unix())
			}
		}
		require.FailNow(t, "the restore points have no gap", "times=%v", times)
		return 0
	})
}

func TestOldRestorePointsAndTheirBodiesArePruned(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	client := f.NewClient("packages")
	expected, deleted := f.putObjects(client, "kept/", slices.Repeat([]int{100}, 30)...), f.putObjects(client, "deleted/", slices.Repeat([]int{50_000}, 100)...)
	f.requireCommand("backup", "start", "--to", f.directory, "--interval", "200ms", "--keep", "1s")
	f.requireCommand("backup", "create")
	for name := range deleted {
		require.NoError(t, sendRequest(t, client, s3client.Request{Method: http.MethodDelete, Key: name.Key}))
	}
	f.WaitForState("the pruning of the packs that hold a few live bodies", func() (bool, any) {
		var byteCount int64
		err := store.VisitFiles(f.archive, "packs/", func(file store.File) error { byteCount += file.SizeBytes; return nil })
		return err == nil && byteCount < 50_000, byteCount
	})
	f.requireCommand("backup", "start", "--to", f.directory, "--keep", "1d")
	f.requirePoint(f.createPoint(), expected)
}

func TestDirectoryThatDiffersBetweenServersIsRefused(t *testing.T) {
	t.Parallel()
	// Each process has another working directory, as if it ran on another host.
	f := startFixture(t, localcluster.Options{WrapCommand: func(_ config.Node, command []string) []string {
		return append([]string{"env", "--chdir", t.TempDir()}, command...)
	}})
	f.WaitForBalance()
	f.requireRefusal("one file system that all their hosts mount", "backup", "start", "--to", "/proc/self/cwd/archive")
	require.Nil(t, f.readStatus().Backup)
}

func TestArchiveInABucket(t *testing.T) {
	f, remote := startFixture(t, localcluster.Options{}), clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	remote.NewClient("backups")
	expected := f.putObjects(f.NewClient("packages"), "", 10, 10_000, 1<<20)
	setLocation := func(cluster *clustertest.Cluster, bucket string) (store.Location, []string) {
		location := store.Location{
			URL: "s3://" + bucket + "/tenure", Endpoint: "http://" + strings.TrimPrefix(cluster.GetEndpoints()[0], "http://"),
			AccessKeyID: cluster.Config.S3.AccessKey, SecretAccessKey: cluster.Config.S3.SecretKey,
		}
		t.Setenv("TENURE_ARCHIVE_ACCESS_KEY_ID", location.AccessKeyID)
		t.Setenv("TENURE_ARCHIVE_SECRET_ACCESS_KEY", location.SecretAccessKey)
		return location, []string{"backup", "start", "--to", location.URL, "--endpoint", location.Endpoint}
	}
	f.NewClient("own")
	_, arguments := setLocation(f.Cluster, "own")
	f.requireRefusal("is a bucket of this cluster", arguments...)
	f.requireCommand("bucket", "set", "own", "--yes", "--cache-size", "1GiB")

	location, arguments := setLocation(remote, "backups")
	f.requireCommand(arguments...)
	var err error
	f.archive, err = store.Open(location)
	require.NoError(t, err)
	f.requirePoint(f.createPoint(), expected)
	current, err := f.GetAdminClient().ReadMap()
	require.NoError(t, err)
	published, err := current.MarshalMsg(slices.Concat(f.readFiles("")...))
	require.NoError(t, err)
	published = append(published, f.requireCommand("status", "--json", "--wait", time.Minute.String())...)
	for _, process := range f.Processes {
		published = append(published, process.ReadLogTail(1000)...)
	}
	require.False(t, bytes.Contains(published, []byte(location.SecretAccessKey)))

	_, err = remote.RunCommand("backup", "start", "--to", f.directory)
	require.NoError(t, err)
	f.requireCommand("backup", "stop")
	f.requireRefusal("is the archive of cluster.id", "backup", "start", "--to", f.directory)
}
