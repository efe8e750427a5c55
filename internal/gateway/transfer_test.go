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
