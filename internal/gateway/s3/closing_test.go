package s3

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Closing a socket that has unread input resets it, and discards the output that the kernel has not sent yet.
func TestLastResponseIsCompleteDespiteUnreadInput(t *testing.T) {
	const contentBytes = 8 << 20
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", contentBytes), "x-amz-content-sha256: UNSIGNED-PAYLOAD").requireStatus(t, 200, "")
	connection := f.openConnection()
	require.NoError(t, connection.SetReadBuffer(64<<10))
	response, err := http.ReadResponse(connection.sendText(f.encodeSigned("GET", "/bucket/large", "", "Connection: close")).reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	connection.sendText(f.encodeSigned("GET", "/", ""))
	count, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, contentBytes, count)
	_, err = connection.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}
