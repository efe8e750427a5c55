// Package space_test checks reclamation and expiry on a cluster of real processes.
package space_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync/atomic"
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
	"tenure/internal/platform/sched"
)

const (
	bucketName  = "space"
	volumeBytes = 1 << 20
	// waitTimeout ends a test in which collection makes no progress.
	waitTimeout = 2 * time.Minute
)

type testStore struct {
	t       *testing.T
	cluster *clustertest.Cluster
	client  *s3.Client
}

// startStore starts a cluster whose storage servers have diskQuota, or no quota if it is empty.
func startStore(t *testing.T, diskQuota config.ByteSize) *testStore {
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			if settings.Nodes[index].Role == config.RoleStorage {
				settings.Nodes[index].DiskQuota = diskQuota
			}
		}
		settings.Cluster.VolumeSize = "1MiB"
		settings.Collection.Interval = "250ms"
		settings.Collection.GracePeriod = "3s"
		settings.Collection.DayLength = "4s"
	}})
	store := &testStore{t: t, cluster: cluster, client: sdktest.NewClient(cluster, 0)}
	_, err := store.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
	require.NoError(t, err)
	return store
}

func generateBody(key string, size int) []byte {
	var seed [32]byte
	copy(seed[:], key)
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body)
	return body
}

func (s *testStore) putObject(key string, size int) (etag string, err error) {
	output, err := s.client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: bytes.NewReader(generateBody(key, size))})
	if err != nil {
		return "", err
	}
	return *output.ETag, nil
}

func (s *testStore) verifyObject(key string, size int, etag string) error {
	output, err := s.client.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &key, IfMatch: &etag})
	if err != nil {
		return fmt.Errorf("get key %q: %w", key, err)
	}
	defer func() { _ = output.Body.Close() }()
	body, err := io.ReadAll(output.Body)
	if err != nil || !bytes.Equal(generateBody(key, size), body) {
		return fmt.Errorf("key %q has a wrong body of %d bytes: %w", key, len(body), err)
	}
	return nil
}

// startUpload stores the body of key as the only part of an upload, and returns the request that completes it.
func (s *testStore) startUpload(key string, size int) *s3.CompleteMultipartUploadInput {
	upload, err := s.client.CreateMultipartUpload(s.t.Context(), &s3.CreateMultipartUploadInput{Bucket: aws.String(bucketName), Key: &key})
	require.NoError(s.t, err)
	part, err := s.client.UploadPart(s.t.Context(), &s3.UploadPartInput{
		Bucket: upload.Bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(generateBody(key, size)),
	})
	require.NoError(s.t, err)
	return &s3.CompleteMultipartUploadInput{
		Bucket: upload.Bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}},
	}
}

// getDiskBytes returns the size of the files of one role's servers, of which some may be deleted meanwhile.
func getDiskBytes(cluster *clustertest.Cluster, role config.Role) (byteCount int64) {
	for _, process := range cluster.GetProcesses(role) {
		_ = filepath.Walk(process.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				byteCount += info.Size()
			}
			return nil
		})
	}
	return byteCount
}

// waitUntil allows for the delays of collection, and reports the space in use at a timeout.
func (s *testStore) waitUntil(description string, predicate func() bool) {
	s.t.Helper()
	clustertest.PollState(s.t, waitTimeout, description, func() (bool, any) {
		return predicate(), fmt.Sprint("storage_bytes=", getDiskBytes(s.cluster, config.RoleStorage))
	})
}

func TestSpaceIsReclaimedAcrossCrashes(t *testing.T) {
	const objectCount, objectBytes, partBytes, liveBytes = 2000, 32 << 10, 100 << 10, 200*32<<10 + 100<<10
	// Each of the six open volumes may hold a volume's size of garbage, in two copies.
	const reserveBytes = 6 * 2 * volumeBytes
	t.Parallel()
	s, runtime := startStore(t, ""), sched.NewSystem()
	completion, etags := s.startUpload("upload", partBytes), make([]string, objectCount)
	require.NoError(t, sched.RunParallel(runtime, objectCount, 8, func(number int) (err error) {
		etags[number], err = s.putObject(fmt.Sprint(number), objectBytes)
		return err
	}))
	require.NoError(t, sched.RunParallel(runtime, objectCount, 8, func(number int) (err error) {
		if number%10 != 0 {
			_, err = s.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucketName), Key: aws.String(fmt.Sprint(number))})
		}
		return err
	}))
	verifySurvivors := func() error {
		return sched.RunParallel(runtime, objectCount/10, 2, func(index int) error {
			return s.verifyObject(fmt.Sprint(index*10), objectBytes, etags[index*10])
		})
	}
	var isReclaimed atomic.Bool
	readerResult := make(chan error, 1)
	go func() {
		var err error
		for err == nil && !isReclaimed.Load() {
			err = verifySurvivors()
		}
		readerResult <- err
	}()

	s.cluster.WaitForMap(func(current *clustermap.Map) bool {
		return current.Volumes.CountVolumes() < int(current.NextVolumeID)-1 ||
			current.Volumes.HasVolume(func(volume clustermap.Volume) bool { return volume.State == clustermap.VolumeCondemned })
	})
	s.cluster.Restart(s.cluster.FindController())
	s.cluster.Restart(s.cluster.FindOwner(bucketName, "upload"))
	s.waitUntil("the space is reclaimed", func() bool { return getDiskBytes(s.cluster, config.RoleStorage) <= 3*liveBytes+reserveBytes })
	isReclaimed.Store(true)
	require.NoError(t, <-readerResult)

	// The restart empties the gateways' caches.
	s.cluster.KillAll()
	s.cluster.StartAll()
	require.NoError(t, verifySurvivors())
	completed, err := s.client.CompleteMultipartUpload(t.Context(), completion)
	require.NoError(t, err)
	require.NoError(t, s.verifyObject("upload", partBytes, *completed.ETag))
}

func TestLifecycleRulesExpireObjectsAndUploads(t *testing.T) {
	const objectBytes = 1000
	t.Parallel()
	s := startStore(t, "")
	_, err := s.client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(bucketName),
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("short/")},
			Expiration:                     &types.LifecycleExpiration{Days: aws.Int32(1)},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(1)},
		}, {
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("long/")},
			Expiration: &types.LifecycleExpiration{Days: aws.Int32(1000)},
		}}},
	})
	require.NoError(t, err)
	retainedUpload, abortedUpload := s.startUpload("long/upload", objectBytes), s.startUpload("short/upload", objectBytes)
	etags := map[string]string{}
	for _, key := range []string{"long/object", "other/object", "short/object"} {
		etags[key], err = s.putObject(key, objectBytes)
		require.NoError(t, err)
	}
	s.waitUntil("the object and the upload have expired", func() bool {
		_, err := s.client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: abortedUpload.Bucket, Key: abortedUpload.Key, UploadId: abortedUpload.UploadId})
		return sdktest.GetStatusCode(err) == http.StatusNotFound &&
			sdktest.GetStatusCode(s.verifyObject("short/object", objectBytes, etags["short/object"])) == http.StatusNotFound
	})
	for _, key := range []string{"long/object", "other/object"} {
		require.NoError(t, s.verifyObject(key, objectBytes, etags[key]))
	}
	_, err = s.client.CompleteMultipartUpload(t.Context(), retainedUpload)
	require.NoError(t, err)
}

func TestFullClusterAcceptsWritesAfterDeletes(t *testing.T) {
	const objectBytes, refillCount = 32 << 10, 200
	t.Parallel()
	s := startStore(t, "16MiB")
	s.client = sdktest.NewClient(s.cluster, 0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	var etags []string
	for {
		etag, err := s.putObject(fmt.Sprint(len(etags)), objectBytes)
		if err != nil {
			break
		}
		etags = append(etags, etag)
	}
	require.Greater(t, len(etags), 2*refillCount)
	for number := range etags {
		if number%10 != 0 {
			_, err := s.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucketName), Key: aws.String(fmt.Sprint(number))})
			require.NoError(t, err)
		}
	}
	for number := range refillCount {
		s.waitUntil("a write succeeds", func() bool {
			_, err := s.putObject(fmt.Sprint("refill/", number), objectBytes)
			return err == nil
		})
	}
	for number := 0; number < len(etags); number += 10 {
		require.NoError(t, s.verifyObject(fmt.Sprint(number), objectBytes, etags[number]))
	}
}
