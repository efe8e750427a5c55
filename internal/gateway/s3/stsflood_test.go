package s3

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tenure/internal/platform/knownissue"
)

// The stalled requests fill the share of STS in less than the second after which they yield.
func TestNewStalledSTSRequestsYield(t *testing.T) {
	const body = "Action=GetCallerIdentity"
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = 4 << 20 })
	head := fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", len(body))
	for range 200 {
		f.openConnection().sendText(head)
	}
	waitUntil(t, func() bool { return f.server.GetStatistics().RejectedRequests > 0 })
	var violation error
	if reply := f.openConnection().sendText(head + body).readReply(); !strings.Contains(reply.body, "<Code>MissingAuthenticationToken</Code>") {
		violation = errors.New("a complete request was refused: " + reply.body)
	}
	knownissue.Report(t, 1523, violation)
}
