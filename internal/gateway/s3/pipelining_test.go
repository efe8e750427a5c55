package s3

import (
	"bufio"
	"crypto/md5"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/http1"
	"tenure/internal/object"
)

func (f *fixture) encodeReplace(key, body string, headers ...string) string {
	return f.encodeSigned("PUT", "/bucket/"+key, body, append(headers, `If-Match: "0"`)...)
}

// putGate counts the puts that reach the store, and blocks those of the key "held" while isClosed is set.
type putGate struct {
	isClosed     atomic.Bool
	startedCount atomic.Int64
}

func (f *fixture) closePutGate() *putGate {
	gate := &putGate{}
	gate.isClosed.Store(true)
	f.t.Cleanup(func() { gate.isClosed.Store(false) })
	f.store.setIntercept(func(operation string, name object.Name) error {
		if operation == "put" && name.Key != "first" {
			gate.startedCount.Add(1)
		}
		for operation == "put" && name.Key == "held" && gate.isClosed.Load() {
			f.server.loops.Sleep(time.Millisecond)
		}
		return nil
	})
	return gate
}

// requireStartedCount waits for count puts, and checks that no further one follows soon.
func (g *putGate) requireStartedCount(t testing.TB, count int) {
	t.Helper()
	waitUntil(t, func() bool { return g.startedCount.Load() >= int64(count) })
	time.Sleep(50 * time.Millisecond)
	require.EqualValues(t, count, g.startedCount.Load())
}

// startPipelining sends text behind a replace, at whose end the server detects the pipelining, and reads the response to that.
func (f *fixture) startPipelining(text string) *rawConnection {
	connection := f.openConnection()
	go func() { _, _ = io.WriteString(connection, f.encodeReplace("first", "0")+text) }()
	connection.readReply().requireStatus(f.t, 200, "")
	return connection
}

func (c *rawConnection) requireETagOf(content string) {
	c.fixture.t.Helper()
	require.Equal(c.fixture.t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))), c.readReply().requireStatus(c.fixture.t, 200, "").header.Get("ETag"))
}

func TestPipelinedReplacesRunTogetherAndAreAnsweredInOrder(t *testing.T) {
	f := startFixture(t)
	gate := f.closePutGate()
	damaged := f.encodeReplace("other", "2", "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==")
	connection := f.startPipelining(f.encodeReplace("held", "1") + damaged + f.encodeReplace("other", "3"))
	gate.requireStartedCount(t, 3)
	gate.isClosed.Store(false)
	connection.requireETagOf("1")
	connection.readReply().requireStatus(t, 400, "BadDigest")
	connection.requireETagOf("3")
}

func TestOtherRequestsOfAPipelineRunAlone(t *testing.T) {
	f := startFixture(t)
	for name, request := range map[string]string{
		"read": f.encodeSigned("GET", "/bucket/held", ""), "put": f.encodeSigned("PUT", "/bucket/other", "2"),
		"large replace": f.encodeReplace("other", strings.Repeat("a", smallBodyBytes+1)), "refusal": "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		gate := f.closePutGate()
		connection := f.startPipelining(f.encodeReplace("held", name) + request + f.encodeReplace("held", "last"))
		gate.requireStartedCount(t, 1)
		gate.isClosed.Store(false)
		connection.requireETagOf(name)
		if reply := connection.readReply(); name == "read" {
			require.Equal(t, name, reply.body)
		}
		connection.requireETagOf("last")
	}
}

func TestPipelineIsLimitedByDepthBytesAndSpareMemory(t *testing.T) {
	for _, test := range []struct {
		bodyBytes, expectedCount int
		takenBytes               int64
	}{{1, http1.MaxPipelineDepth, 0}, {smallBodyBytes, 32, 0}, {1, 1, 1 << 30}} {
		f := startFixture(t)
		gate, taken, body := f.closePutGate(), f.takeMemory(test.takenBytes), strings.Repeat("a", test.bodyBytes)
		connection := f.startPipelining(strings.Repeat(f.encodeReplace("held", body), test.expectedCount+5))
		gate.requireStartedCount(t, test.expectedCount)
		gate.isClosed.Store(false)
		for range test.expectedCount + 5 {
			connection.requireETagOf(body)
		}
		taken.Release()
	}
}

func TestPartialRequestDelaysNoEarlierResponse(t *testing.T) {
	reference := httptest.NewTLSServer(nil)
	reference.Close()
	for _, config := range []*tls.Config{nil, {Certificates: reference.TLS.Certificates}} {
		f := startFixture(t, func(options *testOptions) { options.TLS = config })
		var client io.ReadWriter = f.openConnection()
		if config != nil {
			client = tls.Client(f.openConnection(), &tls.Config{InsecureSkipVerify: true})
		}
		reader, last := bufio.NewReader(client), f.encodeReplace("other", "last")
		for _, length := range []int{10, len(last) - 1} {
			for text, responseCount := f.encodeReplace("first", "0")+f.encodeReplace("other", "1")+last[:length], 2; responseCount > 0; responseCount-- {
				_, err := io.WriteString(client, text)
				require.NoError(t, err)
				for range responseCount {
					f.readReply(http.ReadResponse(reader, nil)).requireStatus(t, 200, "")
				}
				text = last[length:]
			}
		}
	}
}

func TestPipelineEndsWithItsConnection(t *testing.T) {
	f := startFixture(t)
	for name, closeConnection := range map[string]func(*rawConnection){
		"half close": func(connection *rawConnection) { require.NoError(t, connection.CloseWrite()) },
		"header": func(connection *rawConnection) {
			connection.sendText(f.encodeReplace("first", "3", "Connection: close") + f.encodeReplace("other", "4"))
		},
		"reset": func(connection *rawConnection) {
			require.NoError(t, connection.SetLinger(0))
			require.NoError(t, connection.Close())
		},
	} {
		gate := f.closePutGate()
		connection := f.startPipelining(f.encodeReplace("held", "1") + f.encodeReplace("held", "2"))
		gate.requireStartedCount(t, 2)
		closeConnection(connection)
		gate.requireStartedCount(t, 2)
		gate.isClosed.Store(false)
		if name != "reset" {
			connection.requireETagOf("1")
			connection.requireETagOf("2")
		}
		if name == "header" {
			connection.requireETagOf("3")
		}
		waitUntil(t, func() bool { return f.server.CountConnections() == 0 && f.memory.GetUsedBytes() == 0 })
		gate.requireStartedCount(t, 2)
	}
}

func TestPipeliningClientThatReadsNothingTimesOut(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.StallTimeout = 200 * time.Millisecond })
	connection, requests := f.openConnection(), strings.Repeat(f.encodeReplace("key", "1"), 100)
	require.NoError(t, connection.SetReadBuffer(1))
	for err := error(nil); err == nil; {
		_, err = io.WriteString(connection, requests)
	}
	waitUntil(t, func() bool { return f.server.CountConnections() == 0 && f.memory.GetUsedBytes() == 0 })
}
