package gateway_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// halfClosedClient has closed its sending side. Its grace period ends when isTransferring is set.
type halfClosedClient struct{ isTransferring bool }

func (c *halfClosedClient) IsGone() bool { return c.isTransferring }

func (*halfClosedClient) GetInputDelay() time.Duration { return 0 }

// Read sets isTransferring, as the empty first part of a body.
func (c *halfClosedClient) Read([]byte) (int, error) {
	c.isTransferring = true
	return 0, io.EOF
}

func TestLargeTransfersOutlastAHalfClosedConnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		content, uploader := strings.Repeat("a", 1<<20), &halfClosedClient{}
		put := newPut("key", content, "", ifAbsent)
		put.Client, put.Body = uploader, stringBody{io.MultiReader(uploader, strings.NewReader(content)), content}
		f.requirePut(put)

		downloader := &halfClosedClient{}
		input := object.LookupInput{Name: getName("key"), Client: downloader}
		version, err := f.LookUpObject(input)
		require.NoError(t, err)
		reader, err := f.DownloadObject(input, version, 0, version.Size)
		require.NoError(t, err)
		defer reader.Close()
		downloader.isTransferring = true
		var received bytes.Buffer
		_, err = io.Copy(&received, reader)
		require.NoError(t, err)
		require.Equal(t, len(content), received.Len())
	})
}

func TestDownloadsFromUnreachableVolumesDoNotDelayOthers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		download := func(key string) error {
			input := object.LookupInput{Name: getName(key)}
			version, err := f.LookUpObject(input)
			if err == nil {
				_, err = f.DownloadObject(input, version, 0, version.Size)
			}
			return err
		}
		f.requirePut(newPut("unreachable", "a", "", ifAbsent))
		f.requirePut(newPut("healthy", "b", "", ifAbsent))
		f.data.unreachableBody = "a"
		f.data.waitForTimeout = func() { f.Sleep(10 * time.Second) }
		for range 2000 {
			f.process.Go(func() { require.Error(t, download("unreachable")) })
			f.Sleep(time.Millisecond)
		}
		startedAt := f.Now()
		require.NoError(t, download("healthy"))
		require.Less(t, f.Now()-startedAt, 10*time.Millisecond)
	})
}

func TestCopiesFromUnreachableVolumesDoNotDelayOtherWrites(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("unreachable", "a", "", ifAbsent))
		f.data.unreachableBody = "a"
		f.data.waitForTimeout = func() { f.Sleep(10 * time.Second) }
		for range 2000 {
			f.process.Go(func() {
				source := object.CopySource{Name: getName("unreachable")}
				require.Error(t, getError(f.CopyObject(&object.CopyInput{Write: *newWrite("key", "", unconditional), Source: source})))
			})
			f.Sleep(time.Millisecond)
		}
		startedAt := f.Now()
		f.requirePut(newPut("key", "b", "", ifAbsent))
		require.Less(t, f.Now()-startedAt, 100*time.Millisecond)
	})
}
