package gateway_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/storage/storagetest"
)

// The steps wait for slots, so they hold their permits for seconds and report progress, as on a slow link.
func TestSmallDownloadsAreNotRefusedBesideSlowTransfers(t *testing.T) {
	const gatewayCount, largeCount, smallCount = 48, 6, 60
	runStorageFixture(t, gatewayCount, func(f *storageFixture) {
		downloadObject := func(index int, accessKey, key string) error {
			store, input := f.gateways[index%gatewayCount], object.LookupInput{Name: getName(key)}
			input.AccessKeyID = accessKey
			version, err := store.LookUpObject(input)
			require.NoError(t, err)
			reader, err := store.DownloadObject(input, version, 0, version.Size)
			if err != nil {
				return err
			}
			defer reader.Close()
			return getError(io.Copy(io.Discard, reader))
		}
		require.Equal(t, largeCount, f.uploadConcurrently(largeCount, 6*mebibyte).succeededCount)
		require.NoError(t, getError(f.gateways[0].PutObject(newPut("small", strings.Repeat("b", 8000), "", unconditional))))
		require.NoError(t, downloadObject(0, "light", "small"))
		f.limitDisks(storagetest.OperationRead, 300*time.Millisecond)
		for index := range 2 * gatewayCount {
			f.process.Go(func() {
				for range 10 {
					_ = downloadObject(index, "heavy", fmt.Sprint(index%largeCount))
				}
			})
		}
		counts := f.sendConcurrently(smallCount, func(index int) error {
			f.Sleep(time.Duration(index) * 500 * time.Millisecond)
			return downloadObject(0, "light", "small")
		})
		require.Equal(t, smallCount, counts.succeededCount, "%+v", counts)
	})
}

// measureTransfers runs one client for each of accessKeys, which repeats transfer, and returns the MiB/s of each access key.
func (f *storageFixture) measureTransfers(accessKeys []string, transfer func(accessKey string, progress io.Writer)) map[string]float64 {
	const warmUp, duration = 4 * time.Second, 8 * time.Second
	startedAt, rates := f.Now(), map[string]float64{}
	f.sendConcurrently(len(accessKeys), func(index int) error {
		for f.Now()-startedAt < warmUp+duration {
			transfer(accessKeys[index], progressWriter(func(byteCount int) {
				if elapsed := f.Now() - startedAt; elapsed >= warmUp && elapsed < warmUp+duration {
					rates[accessKeys[index]] += float64(byteCount) / mebibyte / duration.Seconds()
				}
			}))
		}
		return nil
	})
	f.t.Logf("MiB/s: %v", rates)
	return rates
}

type progressWriter func(byteCount int)

func (report progressWriter) Write(data []byte) (int, error) {
	report(len(data))
	return len(data), nil
}

func (f *storageFixture) downloadFirstObjects(accessKey string, progress io.Writer) {
	input := object.LookupInput{Name: getName(fmt.Sprint(f.process.Random() % 6))}
	input.AccessKeyID = accessKey
	version, err := f.gateways[0].LookUpObject(input)
	require.NoError(f.t, err)
	if reader, err := f.gateways[0].DownloadObject(input, version, 0, version.Size); err == nil {
		defer reader.Close()
		require.NoError(f.t, getError(io.Copy(progress, reader)))
	}
}

// limitReadRate gives each storage server a disk that reads 64 MiB/s, after a delay that reads do not spend in its queue.
func (f *storageFixture) limitReadRate(delay time.Duration) {
	f.limitDisks(storagetest.OperationRead, time.Second/64)
	for _, server := range f.storage.Servers {
		useDisk := server.Hook
		server.Hook = func(operation storagetest.Operation) error {
			server.Process.Sleep(delay)
			return useDisk(operation)
		}
	}
}

func TestDownloadsAreSharedBetweenAccessKeys(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 6, f.uploadConcurrently(6, 8*mebibyte).succeededCount)
		f.limitReadRate(0)
		heavyKeys := slices.Repeat([]string{"heavy"}, 60)
		capacity := f.measureTransfers(heavyKeys, f.downloadFirstObjects)["heavy"]
		// One download cannot use half of the disks that another key keeps busy: it waits for its lookup, and for its last step.
		for _, test := range []struct {
			lightCount int
			minShare   float64
		}{{1, 0.15}, {4, 0.4}} {
			rates := f.measureTransfers(append(slices.Repeat([]string{"light"}, test.lightCount), heavyKeys...), f.downloadFirstObjects)
			require.Greater(t, min(rates["light"], rates["heavy"]), test.minShare*(rates["light"]+rates["heavy"]))
			require.Greater(t, rates["light"]+rates["heavy"], 0.8*capacity)
		}
	})
}

func TestOneDownloadGetsItsAccessKeysShare(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 6, f.uploadConcurrently(6, 8*mebibyte).succeededCount)
		f.limitReadRate(0)
		rates := f.measureTransfers(append(slices.Repeat([]string{"heavy"}, 60), "light"), f.downloadFirstObjects)
		require.GreaterOrEqual(t, rates["light"], 0.4*(rates["light"]+rates["heavy"]))
	})
}

func TestUploadsAreSharedBetweenAccessKeys(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, time.Second/16)
		content := strings.Repeat("a", 8*mebibyte)
		rates := f.measureTransfers(append(slices.Repeat([]string{"heavy"}, 12), "light"), func(accessKey string, progress io.Writer) {
			input := newPut(accessKey, content, "", unconditional)
			input.AccessKeyID, input.Body = accessKey, stringBody{io.TeeReader(strings.NewReader(content), progress), content}
			require.NoError(t, getError(f.gateways[0].PutObject(input)))
		})
		require.Greater(t, rates["light"], 0.3*(rates["light"]+rates["heavy"]))
	})
}

func TestCompetingDownloadsFillAPathWithALongDelay(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 6, f.uploadConcurrently(6, 8*mebibyte).succeededCount)
		f.limitReadRate(150 * time.Millisecond)
		heavyKeys := slices.Repeat([]string{"heavy"}, 60)
		capacity := f.measureTransfers(heavyKeys, f.downloadFirstObjects)["heavy"]
		rates := f.measureTransfers(append(heavyKeys, "light"), f.downloadFirstObjects)
		require.Greater(t, rates["light"]+rates["heavy"], 0.7*capacity)
	})
}
