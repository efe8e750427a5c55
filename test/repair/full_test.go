package repair_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
)

func limitDisks(settings *config.Config) {
	collectQuickly(settings)
	for index := range settings.Nodes {
		if settings.Nodes[index].Role == config.RoleStorage {
			settings.Nodes[index].DiskQuota = "24MiB"
		}
	}
}

// fillStore writes objects until the store refuses one for lack of space. No other error may occur.
func (f *fixture) fillStore() {
	keys, first := make([][]string, concurrency), len(f.keys)
	var keyCount atomic.Int64
	require.NoError(f.t, sched.RunParallel(sched.NewSystem(), concurrency, concurrency, func(index int) error {
		for {
			key := fmt.Sprint("fill-", first, "-", keyCount.Add(1))
			if err := f.putObject(key, objectBytes); sdktest.GetStatusCode(err) == http.StatusInsufficientStorage {
				return nil
			} else if err != nil {
				return err
			}
			keys[index] = append(keys[index], key)
		}
	}))
	f.keys = append(f.keys, slices.Concat(keys...)...)
}

// fillPermanently repeats fillStore until collection and rebalance have freed no space for three seconds.
func (f *fixture) fillPermanently() {
	for keyCount, changedAt := 0, time.Now(); time.Since(changedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if f.fillStore(); len(f.keys) > keyCount {
			keyCount, changedAt = len(f.keys), time.Now()
		}
	}
}

// createObject returns the HTTP status of a create-if-absent, and its error.
func (f *fixture) createObject(key, requestID string, size int) (int, error) {
	input := &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, IfNoneMatch: aws.String("*"), Body: bytes.NewReader(generateBody(key, size))}
	_, err := f.client.PutObject(f.t.Context(), input, func(options *s3.Options) {
		options.Retryer = aws.NopRetryer{}
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue("Idempotency-Key", requestID))
	})
	if err == nil {
		return http.StatusOK, nil
	}
	return sdktest.GetStatusCode(err), err
}

func (f *fixture) requireCreateStatus(expected int, key, requestID string, size int) {
	f.t.Helper()
	status, err := f.createObject(key, requestID, size)
	require.Equal(f.t, expected, status, "key=%s request_id=%s: %v", key, requestID, err)
}

func TestFullStoreAnswersEveryWrite(t *testing.T) {
	f := startFixture(t, 2, func(settings *config.Config) {
		limitDisks(settings)
		settings.Collection.GracePeriod = "1h" // No space is freed.
	})
	sizes := []int{1000, 300 << 10, 3 << 20}
	for _, size := range sizes {
		f.requireCreateStatus(http.StatusOK, fmt.Sprint("old-", size), "first", size)
	}
	f.fillPermanently()
	for _, size := range sizes {
		key := fmt.Sprint("old-", size)
		f.requireCreateStatus(http.StatusOK, key, "first", size)
		f.requireCreateStatus(http.StatusBadRequest, key, "first", size+1)
		f.requireCreateStatus(http.StatusPreconditionFailed, key, "second", size)
		f.deleteObject(key)
		f.requireCreateStatus(http.StatusOK, key, "first", size)
		f.requireCreateStatus(http.StatusPreconditionFailed, key, "second", size)
		status, err := f.createObject(key, "third", size)
		require.Equal(t, http.StatusInsufficientStorage, status, "%v", err)
		require.ErrorContains(t, err, "no free space")
	}
	_, err := f.client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: aws.String(bucketName), Key: aws.String("copy"), CopySource: aws.String(bucketName + "/" + f.keys[0])})
	require.Equal(t, http.StatusInsufficientStorage, sdktest.GetStatusCode(err))
	f.requireReadable()
}

func TestFullStoreRecoversAfterEvenDeletes(t *testing.T) {
	f := startFixture(t, 3, limitDisks)
	f.fillPermanently()
	fullCount := len(f.keys)
	f.keys = slices.DeleteFunc(slices.Clone(f.keys), func(key string) bool {
		isDeleted := generateBody(key, 1)[0] < 256*12/100
		if isDeleted {
			f.deleteObject(key)
		}
		return isDeleted
	})
	expectedCount := (len(f.keys) + fullCount) / 2
	f.WaitUntil("half of the deleted objects are replaced", func() bool {
		f.fillStore()
		return len(f.keys) >= expectedCount
	})
	f.requireReadable()
}

func TestFullStoreRebalancesOntoANewServerUnderLoad(t *testing.T) {
	f := createFixture(t, 4, limitDisks)
	added := f.FindProcess("storage-4")
	for _, process := range f.Processes {
		if process != added {
			require.NoError(t, process.Start())
		}
	}
	for _, process := range f.Processes {
		if process != added {
			require.NoError(t, process.WaitUntilReady(t.Context()))
		}
	}
	f.createBucket()
	f.fillStore()
	fullCount := len(f.keys)
	f.Restart(added)
	f.WaitUntil("half of the new space is used", func() bool {
		f.fillStore()
		return len(f.keys) >= fullCount+fullCount/6
	})
	f.requireTwoCopiesWithout("")
}

func TestSmallSealedVolumesAreMerged(t *testing.T) {
	f := startFixture(t, 3, func(settings *config.Config) {
		collectQuickly(settings)
		settings.Cluster.VolumeSize = "64MiB"
	})
	// Each restart seals the server's two or more open volumes.
	for restartCount := range 15 {
		f.writeObjects(30)
		f.Restart(f.GetProcesses(config.RoleStorage)[restartCount%3])
	}
	f.WaitForMap(func(current *clustermap.Map) bool { return current.Volumes.CountVolumes() <= 16+6 })
	f.requireTwoCopiesWithout("")
}
