package s3

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/object"
)

// request is the state of one request and its response. It is pooled, and its
// byte slices are valid only until it is released. The handlers in operations.go serve it.
type request struct {
	server *Server
	requestState
	// The remaining members keep their storage between requests.
	message
	response response
	payload  payload
	logLine  []byte
	storage  requestStorage
}

// usualHeaderCount covers the request of an AWS SDK.
const usualHeaderCount = 14

// requestStorage is the initial memory of a request's slices. So a usual request is one block, which can be prefetched.
type requestStorage struct {
	responseHeaders [6]responseHeader
	responseValues  [192]byte
	fieldValues     [10][]byte
	headers         [usualHeaderCount]pair
	arena           [1024]byte
}

func (s *Server) newRequest() *request {
	r := &request{server: s}
	r.response.headers, r.response.values = r.storage.responseHeaders[:0], r.storage.responseValues[:0]
	r.fieldValues, r.headers, r.arena = r.storage.fieldValues[:0], r.storage.headers[:0], r.storage.arena[:0]
	return r
}

// requestState is zeroed between requests.
type requestState struct {
	// Set by the transport.
	peer       *http1.Peer
	client     http1.Client
	body       io.Reader
	connection *http1.Connection
	frame      framing
	// maySuspend is set if the request runs in its connection's task, which it gives up while it waits for call.
	maySuspend bool
	// continueConnection is the client's connection while the client waits for "100 Continue".
	continueConnection net.Conn
	// holdsReadBuffer is set while memory includes the connection's read buffer.
	holdsReadBuffer bool
	progress        progressReport
	// isBodyBroken is set once a read of body has failed.
	isBodyBroken bool
	output       *bufio.Writer
	// unsentHead is that of a response whose content has not begun.
	unsentHead            []byte
	timer                 http1.TransferTimer
	startedAt, finishedAt time.Time

	// id is the value of x-amz-request-id.
	id          [16]byte
	operation   *operation
	credentials credentials
	api         api.Request
	// denial is the deferred denial of the operation's permission.
	denial     error
	isAdmitted bool
	received   receivedBody
	putInput   object.PutInput
	call       storeCall
	download   downloadState
}

func (s *Server) acquireRequest(connection http1.DeadlineSetter, client *http1.Peer) *request {
	r := s.requestPool.Get()
	if r == nil {
		r = s.newRequest()
	}
	r.response.reset()
	r.peer, r.operation, r.api, r.startedAt = client, &s.operations[0], s.service.NewRequest(), time.Now()
	r.api.Client = &r.client
	r.timer = http1.NewTransferTimer(connection, &s.options.Options, r.startedAt)
	var random [len(r.id) / 2]byte
	binary.LittleEndian.PutUint64(random[:], rand.Uint64())
	hex.Encode(r.id[:], random[:])
	return r
}

func (r *request) release() {
	r.releaseReceived()
	r.api.Memory.Release()
	if r.isAdmitted {
		r.server.counters.RequestsInFlight.Add(-1)
	}
	r.requestState, r.payload.payloadState = requestState{}, payloadState{}
	r.reset()
	if max(cap(r.arena), cap(r.response.document.text)) <= maxPooledBytes {
		r.server.requestPool.Put(r)
	}
}

// prepareRequest performs every check that needs no body: parsing, authentication, routing and authorization.
func (r *request) prepareRequest() error {
	if err := r.route(); err != nil || r.operation.isSTS() {
		return err
	}
	if err := r.server.authenticator.authenticate(r); err != nil {
		return err
	}
	if err := r.operation.checkMessage(&r.message); err != nil {
		return err
	}
	return r.authorizeOperation()
}

// route selects the operation. It precedes authentication, so that a refused request is logged with its operation and key.
func (r *request) route() error {
	if err := r.parseTarget(); err != nil {
		return err
	}
	if err := r.resolveName(r.server.options.Domain); err != nil {
		return err
	}
	if err := r.convertParametersToHeaders(); err != nil {
		return err
	}
	r.operation = findOperation(r.server.operations, &r.message)
	return nil
}

// execute serves a request that prepareRequest has accepted. The request counts as in flight until it is released.
func (r *request) execute() error {
	r.isAdmitted = true
	r.server.counters.RequestsInFlight.Add(1)
	if r.denial != nil {
		return r.serveDenied()
	}
	return r.serveOperation()
}

// finishResponse turns err, if any, into the response, and records the request.
func (r *request) finishResponse(err error) {
	var failure *apiError
	if err != nil {
		switch failure = convertError(err); {
		case failure == errPrecondition && r.hasField(fieldIfMatch):
			failure = errIfMatch
		case failure == errPrecondition:
			failure = errIfNoneMatch
		case failure == errOverloaded:
			r.server.counters.RejectedRequests.Add(1)
		case failure == errUnavailable && !errors.Is(err, object.ErrClientGone):
			r.server.logFailure("S3 request failed", "operation", r.operation.name,
				"bucket", r.name.Bucket, "key", removeCredentials(r.name.Key), "request_id", string(r.id[:]), "error", err)
		}
		r.recordFailure(failure)
		if r.response.setError(failure, r.id[:]); r.operation.isSTS() {
			r.convertToSTSError(failure)
		}
	}
	r.response.addAppended("x-amz-request-id", append(r.response.values, r.id[:]...))
	duration := time.Since(r.startedAt)
	r.finishedAt = r.startedAt.Add(duration)
	r.operation.counters.RecordRequest(r.response.status, duration)
	if log := r.server.options.AccessLog; log != nil {
		entry := describeRequest(r, failure, duration)
		r.logLine = entry.AppendLine(r.logLine[:0])
		log.AddLine(r.logLine)
	}
}

func (r *request) getWrite() object.Write {
	conditions := object.Conditions{IfMatch: string(r.getField(fieldIfMatch)), IfNoneMatch: string(r.getField(fieldIfNoneMatch))}
	sent := getSentConditions(r.sentTagLists[0], conditions.IfMatch, conditions.IfNoneMatch)
	return object.Write{Name: r.name, Conditions: conditions, SentConditions: sent}
}
