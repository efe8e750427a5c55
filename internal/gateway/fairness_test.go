package gateway_test

import (
	"fmt"
	"io"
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
