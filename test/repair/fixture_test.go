// Package repair_test checks repair, rebalance and a full store on clusters of real processes.
package repair_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	bucketName = "repair"
	// objectBytes needs no padding, which collection could reclaim without any deletion.
	objectBytes = 5 * record.PayloadSize
	concurrency = 16
)

type fixture struct {
	*clustertest.Cluster
	t      testing.TB
	client *s3.Client
	// keys lists the objects that writeObjects has stored.
	keys []string
}

// createFixture starts no process. configure may be nil.
func createFixture(t testing.TB, storageCount int, configure func(*config.Config)) *fixture {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return &fixture{t: t, Cluster: clustertest.Create(t, localcluster.Options{StorageServers: storageCount, Configure: func(settings *config.Config) {
		settings.Cluster.ShardCount, settings.Cluster.VolumeSize, settings.Cluster.RepairDelay, settings.S3.CacheSize = 6, "1MiB", "2s", "0"
		if configure != nil {
			configure(settings)
		}
	}})}
}

func startFixture(t testing.TB, storageCount int, configure func(*config.Config)) *fixture {
	f := createFixture(t, storageCount, configure)
	f.StartAll()
	// The cluster is ready once two servers have a volume, and a fault on a server without one would test nothing.
	f.WaitForMap(func(current *clustermap.Map) bool {
		return !slices.ContainsFunc(f.GetProcesses(config.RoleStorage), func(process *localcluster.Process) bool { return countVolumes(current, process.Name) == 0 })
	})
	f.createBucket()
	return f
}

func (f *fixture) createBucket() {
	f.client = sdktest.NewClient(f.Cluster, 0)
	_, err := f.client.CreateBucket(f.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
	require.NoError(f.t, err)
}

func collectQuickly(settings *config.Config) {
	settings.Collection.Interval, settings.Collection.GracePeriod = "250ms", "1s"
}

func generateBody(key string, size int) []byte {
	var seed [32]byte
	copy(seed[:], key)
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body)
	return body
}

func (f *fixture) putObject(key string, size int) error {
	_, err := f.client.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: bytes.NewReader(generateBody(key, size))})
	return err
}

func (f *fixture) deleteObject(key string) {
	_, err := f.client.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucketName), Key: &key})
	require.NoError(f.t, err)
}

func (f *fixture) writeObjects(count int) {
	first := len(f.keys)
	for index := range count {
		f.keys = append(f.keys, fmt.Sprint("key-", first+index))
	}
	require.NoError(f.t, sched.RunParallel(sched.NewSystem(), count, concurrency, func(index int) error { return f.putObject(f.keys[first+index], objectBytes) }))
}

func (f *fixture) requireReadable() {
	require.NoError(f.t, sched.RunParallel(sched.NewSystem(), len(f.keys), concurrency, func(index int) error {
		output, err := f.client.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &f.keys[index]})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		body, err := io.ReadAll(output.Body)
		if err == nil && !bytes.Equal(body, generateBody(f.keys[index], objectBytes)) {
			return fmt.Errorf("key %q has a wrong body", f.keys[index])
		}
		return err
	}))
}

// requireTwoCopiesWithout waits until no volume has a replica on the named server, and reads both copies of every object.
func (f *fixture) requireTwoCopiesWithout(name string) {
	f.t.Helper()
	f.WaitForMap(func(current *clustermap.Map) bool { return countVolumes(current, name) == 0 })
	report, err := f.GetAdminClient().CheckPointers(concurrency, func(admin.CheckReport) {})
	require.NoError(f.t, err)
	require.Empty(f.t, report.Problems)
	f.requireReadable()
}

func countVolumes(current *clustermap.Map, serverName string) (count int) {
	for volume := range current.Volumes.IterateVolumes() {
		if volume.HasServer(serverName) {
			count++
		}
	}
	return count
}
