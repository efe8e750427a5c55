package s3

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

func TestExpectContinue(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.StallTimeout = 500 * time.Millisecond })
	connection := f.openConnection()
	for index := range 2 {
		// The second request arrives after the first response's write deadline.
		time.Sleep(time.Duration(index) * 600 * time.Millisecond)
		text := f.encodeSigned("PUT", "/bucket/key", "body", "Expect: 100-continue")
		connection.sendText(strings.TrimSuffix(text, "body")).readReply().requireStatus(t, 100, "")
		connection.sendText("body").readReply().requireStatus(t, 200, "")
	}
	f.credentials.SecretAccessKey = "incorrect"
	text := f.encodeSigned("PUT", "/bucket/key", "body", "Expect: 100-continue")
	connection.sendText(strings.TrimSuffix(text, "body")).readReply().requireStatus(t, 403, "SignatureDoesNotMatch")
}

func TestEarlyErrorKeepsTheConnectionUsable(t *testing.T) {
	f := startFixture(t)
	connection := f.openConnection()
	connection.sendText(f.encodeSigned("PUT", "/bucket/key?acl", strings.Repeat("a", 8<<20))).readReply().requireStatus(t, 501, "NotImplemented")
	connection.sendText(f.encodeSigned("GET", "/bucket/key", "")).readReply().requireStatus(t, 404, "NoSuchKey")
}

func TestMalformedHTTP(t *testing.T) {
	f := startFixture(t)
	const start = "GET / HTTP/1.1\r\nHost: a\r\n"
	f.openConnection().sendText("not HTTP\r\n\r\n").readReply().requireStatus(t, 400, "BadRequest")
	f.openConnection().sendText(start+strings.Repeat("a: b\r\n", 300)+"\r\n").readReply().requireStatus(t, 400, "RequestHeaderSectionTooLarge")
	f.openConnection().sendText((start + "a: " + strings.Repeat("b", http1.MaxHeadBytes))[:http1.MaxHeadBytes]).readReply().requireStatus(t, 400,
		"RequestHeaderSectionTooLarge")
	f.openConnection().sendText("GET /bucket/%zz HTTP/1.1\r\nHost: a\r\n\r\n").readReply().requireStatus(t, 400, "InvalidURI")
}

func TestSlowClientsTimeOut(t *testing.T) {
	f := startFixture(t, func(options *testOptions) {
		options.HeaderTimeout, options.StallTimeout = 500*time.Millisecond, 500*time.Millisecond
	})
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 32<<20), "x-amz-content-sha256: UNSIGNED-PAYLOAD").requireStatus(t, 200, "")
	text := f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", 100_000))
	inHeaders, inBody := f.openConnection().sendText(text[:40]), f.openConnection().sendText(text[:2000])
	trickling := f.openConnection().sendText(text[:2000])
	go func() {
		for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = io.WriteString(trickling, "a")
		}
	}()
	notReading := f.openConnection().sendText(f.encodeSigned("GET", "/bucket/large", ""))
	_, err := notReading.reader.Peek(1)
	require.NoError(t, err)
	_, err = inHeaders.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	inBody.readReply().requireStatus(t, 400, "RequestTimeout")
	waitUntil(t, func() bool { return f.server.counters.RequestsInFlight.Load() == 0 })
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
}

func TestRequestTimeoutEndsAnActiveUpload(t *testing.T) {
	f := startFixture(t, func(options *testOptions) {
		options.RequestTimeout, options.StallTimeout = 100*time.Millisecond, time.Hour
	})
	text := f.encodeSigned("PUT", "/bucket/key", "body")
	f.openConnection().sendText(text[:len(text)-1]).readReply().requireStatus(t, 400, "RequestTimeout")
}

// holdKey blocks one operation on key "held" until release is called.
func (f *fixture) holdKey() (release func()) {
	released := f.server.loops.NewSignal()
	f.store.setIntercept(func(_ string, name object.Name) error {
		if name.Key == "held" {
			released.Wait(sched.Forever)
		}
		return nil
	})
	return released.Notify
}

func TestLargeReadsLeaveMemoryForSmallOnes(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = 2 * maxReadBufferBytes })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 32<<20), "x-amz-content-sha256: UNSIGNED-PAYLOAD")
	f.openConnection().sendText(f.encodeSigned("GET", "/bucket/large", ""))
	waitUntil(t, func() bool { return f.memory.GetUsedBytes() > maxReadBufferBytes })
	f.sendSigned("GET", "/bucket/large", "").requireStatus(t, 503, "SlowDown")
	f.sendSigned("GET", "/bucket/large", "", "Range: bytes=0-9").requireStatus(t, 206, "")
}

func TestRefusedClientsLeaveMemoryForOthers(t *testing.T) {
	const limitBytes = 2 * maxReadBufferBytes
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	text, refused := f.encodeSigned("GET", "/bucket/absent", ""), f.openConnection()
	f.store.setIntercept(func(string, object.Name) error { return object.ErrOverloaded })
	refused.sendText(text).readReply().requireStatus(t, 503, "SlowDown")
	f.store.setIntercept(nil)
	// The access key's other refused connections hold three quarters of the memory.
	f.fillShare(rootCredentials.AccessKeyID, admission.KindRefused, limitBytes*3/4)
	refused.sendText(text).readReply().requireStatus(t, 503, "SlowDown")
	f.openConnection().sendText(text).readReply().requireStatus(t, 404, "NoSuchKey")
}

func TestConnectionLimit(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.MaxConnections = 1 })
	release := f.holdKey()
	text := f.encodeSigned("GET", "/", "")
	first := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/held", "body"))
	waitUntil(t, func() bool { return f.store.getLastWrite().Key == "held" })
	f.openConnection().sendText(text).readReply().requireStatus(t, 503, "SlowDown")
	release()
	first.readReply().requireStatus(t, 200, "")
	waitUntil(t, func() bool { return f.server.GetStatistics().OpenConnections == 1 })

	// An idle connection makes room.
	time.Sleep(http1.MinIdleTime)
	waitUntil(t, func() bool { return f.openConnection().sendText(text).readReply().status == 200 })
	_, err := first.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	f := startFixture(t)
	release := f.holdKey()
	idle := f.openConnection()
	idle.sendText(f.encodeSigned("GET", "/", "")).readReply()
	held := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/held", "body"))
	waitUntil(t, func() bool { return f.store.getLastWrite().Key == "held" })
	stopped := make(chan error)
	go func() { stopped <- f.server.Shutdown(t.Context()) }()
	_, err := idle.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	release()
	held.readReply().requireStatus(t, 200, "")
	require.NoError(t, <-stopped)
}
