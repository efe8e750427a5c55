package s3

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/sts"
)

// The sender needs no credentials, so the refusal must not wait for the end of a body that declares no length.
func TestChunkedSTSRequestIsRefusedAtItsLimit(t *testing.T) {
	const head = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
	f := startFixture(t)
	encodeChunk := func(size int) string {
		const prefix = "Action=GetCallerIdentity&Padding="
		return fmt.Sprintf("%x\r\n%s\r\n", size, prefix+strings.Repeat("a", size-len(prefix)))
	}
	complete := f.openConnection().sendText(head + encodeChunk(sts.MaxRequestBytes) + "0\r\n\r\n")
	require.Contains(t, complete.readReply().body, "<Code>MissingAuthenticationToken</Code>")
	unfinished := f.openConnection().sendText(head + encodeChunk(2*sts.MaxRequestBytes))
	require.NoError(t, unfinished.SetReadDeadline(time.Now().Add(30*time.Second)))
	require.Contains(t, unfinished.readReply().body, "<Code>ValidationError</Code><Message>The body exceeds 65536 bytes.")
}

func TestAnonymousRequestsCannotTakeTheMemoryOfSTS(t *testing.T) {
	const limitBytes, body = 16 << 20, "Action=GetCallerIdentity"
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	f.takeMemory(limitBytes / 4)
	f.fillShare("", admission.KindSmall, limitBytes*5/8)
	reply := f.openConnection().sendText(fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)).readReply()
	require.Contains(t, reply.body, "<Code>MissingAuthenticationToken</Code>")
}

func TestStalledSTSRequestsYield(t *testing.T) {
	const body = "Action=GetCallerIdentity"
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes, options.StallTimeout = 4<<20, time.Hour })
	head := fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", len(body))
	for range 200 {
		f.openConnection().sendText(head)
	}
	waitUntil(t, func() bool { return f.server.GetStatistics().RejectedRequests > 0 })
	waitUntil(t, func() bool {
		time.Sleep(http1.MinIdleTime)
		return strings.Contains(f.openConnection().sendText(head+body).readReply().body, "<Code>MissingAuthenticationToken</Code>")
	})
}
