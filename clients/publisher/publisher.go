// Package publisher applies a stream of updates to one object, as a chain of If-Match PUTs that it pipelines on one
// HTTP/1.1 connection. An ETag is the MD5 of the body, so each PUT can name the previous one before that has its response.
//
// It needs only the standard library: copy this file into your program. See docs/pipelining.md.
package publisher

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const retryDelay = 50 * time.Millisecond

// Options configures Run.
type Options struct {
	// URLs holds the object's URL at each gateway. The object must exist.
	URLs []string
	// Sign adds the credentials to request, whose body is body. It may also add headers, such as Content-Type.
	Sign func(request *http.Request, body []byte) error
	// TLS is for https URLs. nil selects the system's roots.
	TLS *tls.Config
	// MaxDepth limits the PUTs without a response. The default is 128, which is the limit of a gateway.
	MaxDepth int
	// Timeout limits the retries of one request, and half of it the wait for one response. The default is 30 s.
	Timeout time.Duration
}

// Update is one change of the object. Run calls both functions from its own goroutine.
type Update struct {
	// Apply returns the new content. It must not change current, nor later its result. It is called again if its result is refused.
	Apply func(current []byte) []byte
	// Done, if set, is called once the latest result of Apply is durable as the version with etag.
	Done func(etag string)
}

// version is a content and its quoted ETag.
type version struct {
	content []byte
	etag    string
}

// write is one PUT, whose attempts all carry requestID. Its etag is a prediction.
type write struct {
	Update
	version
	ifMatch, requestID string
}

// response has the status 0 if err is set.
type response struct {
	version
	status int
	err    error
}

// isFinal is false if the request may or may not have taken effect.
func (r response) isFinal() bool {
	return r.err == nil && r.status < http.StatusInternalServerError && r.status != http.StatusRequestTimeout
}

type publisher struct {
	Options
	ctx    context.Context
	client *http.Client
	// urlIndex selects the gateway. It advances after each failure.
	urlIndex int
	// updates is nil once it is closed. refused holds those that must be applied again, and that go first.
	updates <-chan Update
	refused []Update
	// latest is the base of the next write. Its etag is empty if the object must be read.
	latest version
	// depth limits the writes in flight. It grows with each success, and is 1 after a broken chain, so that little is sent in vain.
	depth int
	// connection is nil or open. A goroutine passes its responses to responses, and finally an error.
	connection net.Conn
	writer     *bufio.Writer
	responses  chan response
}

// Run applies each of updates exactly once, and returns nil once that channel is closed and all of them are durable. They take effect in order,
// unless the object returns to an earlier content or another writer stores the same bytes. After an error, those that are not Done may or may not take effect.
func Run(ctx context.Context, options Options, updates <-chan Update) error {
	if len(options.URLs) == 0 || options.Sign == nil || options.MaxDepth < 0 {
		return errors.New("publisher: Options needs URLs, Sign and a MaxDepth that is not negative")
	}
	options.MaxDepth, options.Timeout = cmp.Or(options.MaxDepth, 128), cmp.Or(options.Timeout, 30*time.Second)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: options.TLS, DisableCompression: true}, Timeout: options.Timeout / 2}
	p := &publisher{Options: options, ctx: ctx, client: client, updates: updates}
	defer client.CloseIdleConnections()
	defer p.closeConnection()
	for p.updates != nil || len(p.refused) > 0 {
		if p.latest.etag == "" {
			current := p.sendUntilFinal(nil)
			if current.status != http.StatusOK {
				return describeFailure(http.MethodGet, current)
			}
			p.latest = current.version
		}
		if err := cmp.Or(p.recoverChain(p.sendChain()), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// sendChain sends updates until a response differs from its prediction. It returns the writes that are not Done, and their responses.
func (p *publisher) sendChain() (inFlight []*write, responses []response) {
	timer := time.NewTimer(p.Timeout)
	defer timer.Stop()
	for p.depth = 1; len(responses) < len(inFlight) || len(responses) == 0 && (p.updates != nil || len(p.refused) > 0); {
		var updates <-chan Update
		var timeout <-chan time.Time
		if len(responses) == 0 && len(inFlight) < p.depth {
			if updates = p.updates; len(p.refused) > 0 {
				inFlight, p.refused = append(inFlight, p.sendUpdate(p.refused[0])), p.refused[1:]
				continue
			}
		}
		if len(inFlight) > 0 {
			timer.Reset(p.Timeout / 2)
			timeout = timer.C
		}
		select {
		case update, isOpen := <-updates:
			if isOpen {
				inFlight = append(inFlight, p.sendUpdate(update))
			} else {
				p.updates = nil
			}
		case next := <-p.responses:
			if next.err != nil || len(inFlight) == 0 {
				return inFlight, p.abandonConnection(responses, len(inFlight))
			} else if len(responses) == 0 && next.status == http.StatusOK && next.etag == inFlight[0].etag {
				inFlight[0].finish(next.etag)
				inFlight, p.depth = inFlight[1:], min(p.depth+1, p.MaxDepth)
			} else {
				responses = append(responses, next)
			}
		case <-timeout:
			return inFlight, p.abandonConnection(responses, len(inFlight))
		case <-p.ctx.Done():
			return inFlight, p.abandonConnection(responses, len(inFlight))
		}
	}
	return inFlight, responses
}

// recoverChain gets a final response for each of writes, in order.
// A write after a refused one is refused too, unless the object had the predicted bytes anyway.
func (p *publisher) recoverChain(writes []*write, responses []response) error {
	var refused []Update
	for index, sent := range writes {
		final := responses[index]
		if !final.isFinal() {
			final = p.sendUntilFinal(sent)
		}
		switch final.status {
		case http.StatusOK: // The ETag is opaque if the object has recently had these bytes.
			p.latest = version{sent.content, final.etag}
			sent.finish(final.etag)
		case http.StatusPreconditionFailed:
			p.latest, refused = version{}, append(refused, sent.Update)
		default:
			return describeFailure(http.MethodPut, final)
		}
	}
	p.refused = append(refused, p.refused...)
	return nil
}

func (w *write) finish(etag string) {
	if w.Done != nil {
		w.Done(etag)
	}
}

// sendUpdate does not wait for the response. After a failure, p.responses yields an error.
func (p *publisher) sendUpdate(update Update) *write {
	content := update.Apply(p.latest.content)
	next := &write{Update: update, version: version{content, fmt.Sprintf(`"%x"`, md5.Sum(content))}, ifMatch: p.latest.etag, requestID: rand.Text()}
	p.latest = next.version
	request, err := p.newRequest(next)
	if err == nil && p.responses == nil {
		err = p.openConnection(request)
	}
	if err == nil && p.connection != nil {
		err = errors.Join(p.connection.SetWriteDeadline(time.Now().Add(p.Timeout/2)), request.Write(p.writer), p.writer.Flush())
	}
	if err != nil {
		p.closeConnection()
		p.responses = make(chan response, 1)
		p.responses <- response{err: err}
	}
	return next
}

// newRequest returns an attempt of sent, or a GET if that is nil.
func (p *publisher) newRequest(sent *write) (*http.Request, error) {
	method, body := http.MethodGet, []byte(nil)
	if sent != nil {
		method, body = http.MethodPut, sent.content
	}
	request, err := http.NewRequestWithContext(p.ctx, method, p.URLs[p.urlIndex%len(p.URLs)], bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if sent != nil {
		request.Header.Set("If-Match", sent.ifMatch)
		request.Header.Set("Idempotency-Key", sent.requestID)
	}
	return request, p.Sign(request, body)
}

func (p *publisher) openConnection(request *http.Request) error {
	dialer := &net.Dialer{Timeout: p.Timeout / 2}
	dial := dialer.DialContext
	if request.URL.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: p.TLS}).DialContext
	}
	connection, err := dial(p.ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), request.URL.Scheme)))
	if err != nil {
		return err
	}
	responses := make(chan response, p.MaxDepth+1)
	p.connection, p.writer, p.responses = connection, bufio.NewWriterSize(connection, 64<<10), responses
	go func() {
		for reader := bufio.NewReader(connection); ; {
			next := readResponse(http.ReadResponse(reader, nil))
			select {
			case responses <- next:
			default: // Only a server that sends more responses than it got requests fills the channel.
				return
			}
			if next.err != nil {
				return
			}
		}
	}()
	return nil
}

func (p *publisher) closeConnection() {
	if p.connection != nil {
		_ = p.connection.Close()
	}
	p.connection, p.responses = nil, nil
}

// abandonConnection selects the next gateway, and extends responses to writeCount with errors.
func (p *publisher) abandonConnection(responses []response, writeCount int) []response {
	p.closeConnection()
	for p.urlIndex++; len(responses) < writeCount; {
		responses = append(responses, response{err: net.ErrClosed})
	}
	return responses
}

// sendUntilFinal sends the request of newRequest by itself. A repeated write gets the outcome of its first attempt, if that has one.
func (p *publisher) sendUntilFinal(sent *write) response {
	for deadline := time.Now().Add(p.Timeout); ; p.urlIndex++ {
		request, err := p.newRequest(sent)
		if err != nil {
			return response{err: err}
		}
		if result := readResponse(p.client.Do(request)); result.isFinal() || p.ctx.Err() != nil || time.Now().After(deadline) {
			return result
		}
		time.Sleep(retryDelay)
	}
}

func readResponse(received *http.Response, err error) response {
	if err != nil {
		return response{err: err}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return response{err: err}
	}
	return response{version: version{content, received.Header.Get("ETag")}, status: received.StatusCode}
}

func describeFailure(method string, failed response) error {
	if failed.err != nil {
		return fmt.Errorf("publisher: %s has no response: %w", method, failed.err)
	}
	return fmt.Errorf("publisher: %s got status %d: %.300s", method, failed.status, failed.content)
}
