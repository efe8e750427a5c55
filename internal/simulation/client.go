package simulation

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/session"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	mainBucket = "main"
	// clientLatency separates a client's consecutive attempts in the history.
	clientLatency = 20 * time.Microsecond
	retryDelay    = 200 * time.Millisecond
)

var errNoResponse = errors.New("no response from the gateway")

// isDefinite reports whether err is a success or a refusal.
func isDefinite(err error) bool {
	for _, refusal := range []error{
		nil, object.ErrNoSuchKey, object.ErrNoSuchBucket, object.ErrBucketExists, object.ErrBucketNotEmpty, object.ErrPreconditionFailed,
		object.ErrSourcePrecondition, object.ErrRequestMismatch, object.ErrCreateOnly, object.ErrNoSuchUpload, object.ErrInvalidPart, object.ErrContentMismatch,
	} {
		if errors.Is(err, refusal) {
			return true
		}
	}
	return isDenial(err)
}

// payload is a body that no other request sends.
type payload struct {
	data   []byte
	digest [md5.Size]byte
}

func (p *payload) getContent() string { return hex.EncodeToString(p.digest[:]) }

// newInput returns a put of the payload. Each attempt needs its own.
func (p *payload) newInput(write object.Write) *object.PutInput {
	return &object.PutInput{Write: write, Headers: deriveHeaders(write.Key, p.getContent()), Body: payloadReader{bytes.NewReader(p.data), p.digest}, Size: int64(len(p.data))}
}

type payloadReader struct {
	io.Reader
	digest [md5.Size]byte
}

// GetFingerprint adds nothing to the MD5, since no two payloads share one.
func (payloadReader) GetFingerprint() uint64 { return 0 }

func (r payloadReader) GetDigests() ([md5.Size]byte, object.Checksum) {
	return r.digest, object.Checksum{}
}

// workload is the state that all clients share.
type workload struct {
	*cluster
	recorder   history.Recorder
	lastID     uint64
	isStopping bool
	// runningCount is the number of client tasks that have not returned.
	runningCount int
	// keys lists every key of mainBucket that a client has used.
	keys []string
	// etags holds the last ETag that any client saw for each key.
	etags map[string]string
	// finalChecks run once the cluster has recovered.
	finalChecks []func() error
}

func (w *workload) startTask(task func()) {
	w.runningCount++
	w.Go(func() {
		task()
		w.runningCount--
	})
}

func (w *workload) generateName(prefix string) string {
	w.lastID++
	return fmt.Sprintf("%s%d", prefix, w.lastID)
}

func (w *workload) newCaller() object.Caller {
	return object.Caller{AccessKeyID: clientKeyID, IdempotencyKey: w.generateName("request-")}
}

func (w *workload) newPayload() *payload {
	size := 8 + w.GetRandom().IntN(chooseOne(w.GetRandom(), 64, 64, 64, 1<<10, 9<<10))
	if w.DrawChance(w.scenario.LargeBodyProbability) {
		size += 1 << 20
	}
	return w.newPayloadOfSize(size)
}

func (w *workload) newPayloadOfSize(size int) *payload {
	w.lastID++
	created := &payload{data: bytes.Repeat(binary.LittleEndian.AppendUint64(nil, w.lastID), size/8+1)[:size]}
	created.digest = md5.Sum(created.data)
	return created
}

// client sends attempts to one gateway until one fails.
type client struct {
	*workload
	id           int
	gatewayIndex int
	// accessKeyID is clientKeyID if it is empty.
	accessKeyID string
	// jobCredentials, if set, replaces the access key.
	jobCredentials *session.Credentials
	// pinnedGateway, if set, receives every attempt.
	pinnedGateway *node
}

// request is a call and its retries.
type request struct {
	// operation is the template of the history's records. A request with no Kind is not recorded.
	operation history.Operation
	// execute may fill in the response fields of the record. arrivedAt is the cluster time that gateway knew when the attempt was sent.
	execute func(gateway *role.Gateway, arrivedAt clustermap.ClusterTime, record *history.Operation) error
	// windowEnd is when P4 stops covering the request's attempts.
	windowEnd time.Duration
}

func (c *client) getWindowEnd() time.Duration {
	return c.Now() + time.Duration(float64(c.scenario.Options.Metadata.RetryWindow)/maxClockRate)
}

// newRequest returns a request that bypasses package api. It has no stamp, so it arrives only when its gateway reads it.
func (c *client) newRequest(operation history.Operation, execute func(*role.Gateway, *history.Operation) error) *request {
	created := &request{operation: operation, windowEnd: c.getWindowEnd()}
	created.execute = func(gateway *role.Gateway, _ clustermap.ClusterTime, record *history.Operation) error {
		if c.Now() > created.windowEnd {
			return errNoResponse
		}
		return execute(gateway, record)
	}
	return created
}

// newAPIRequest returns a request that is authenticated, stamped and authorized as one of a front end is. Its ID is the RequestID of its operation.
func (c *client) newAPIRequest(operation history.Operation, execute func(*api.Request, *history.Operation) error) *request {
	keyID, created := cmp.Or(c.accessKeyID, clientKeyID), &request{operation: operation, windowEnd: c.getWindowEnd()}
	password := sigv4.DeriveSecret(clusterSecret, keyID, secretSalt)
	if c.jobCredentials != nil {
		keyID, password = c.jobCredentials.AccessKeyID, c.jobCredentials.GetPassword()
	}
	created.execute = func(gateway *role.Gateway, arrivedAt clustermap.ClusterTime, record *history.Operation) error {
		request := gateway.API.NewRequest()
		request.ID, request.ArrivedAt = record.RequestID, arrivedAt
		// No simulated credentials expire, so the time is irrelevant.
		if err := request.AuthenticatePassword([]byte(keyID), []byte(password), time.Time{}); errors.Is(err, api.ErrSessionRevoked) {
			return errDenied
		} else if err != nil {
			return err
		}
		return execute(&request, record)
	}
	return created
}

// sendAttempt sends r once, and records the attempt.
func (c *client) sendAttempt(r *request) error {
	c.Sleep(clientLatency)
	gateways := c.listNodes(roleGateway)
	if c.pinnedGateway != nil {
		gateways = []*node{c.pinnedGateway}
	} else if c.scenario.UsesOneGateway {
		gateways = gateways[:1]
	}
	gatewayIndex := c.gatewayIndex % len(gateways)
	record := r.operation
	record.Client, record.Start = c.id, c.Now()
	response := record
	err := c.deliverAttempt(r, gateways[gatewayIndex], &response)
	switch {
	case err == nil:
		record, record.Outcome = response, history.OutcomeSuccess
	case errors.Is(err, object.ErrNoSuchKey):
		record.Outcome = history.OutcomeNotFound
	case errors.Is(err, object.ErrPreconditionFailed):
		record.Outcome = history.OutcomePreconditionFailed
	case isDefinite(err) && record.Kind != "":
		c.Fail(fmt.Errorf("%v: unexpected refusal: %w", &record, err))
	case !isDefinite(err):
		record.Outcome, c.gatewayIndex = history.OutcomeUnknown, gatewayIndex+1
	}
	if record.End = c.Now(); record.Kind != "" {
		c.recorder.Record(record)
		if err == nil && record.ETag != "" {
			c.etags[record.Key] = record.ETag
		}
	}
	c.logger.Debug("attempt", "gateway", gatewayIndex, "record", &record, "error", err)
	return err
}

// deliverAttempt reaches only a gateway that knows the bucket, and only while P4 covers r. A paused gateway may read the attempt much later (R16).
func (c *client) deliverAttempt(r *request, receiver *node, response *history.Operation) error {
	if receiver.gateway == nil || c.Now() > r.windowEnd {
		return errNoResponse
	}
	known := receiver.gateway.Watcher.GetMap()
	if known == nil || known.FindBucketByName(mainBucket) == nil {
		return errNoResponse
	}
	return c.callGateway(receiver, c.scenario.ClientTimeout, func(gateway *role.Gateway) error { return r.execute(gateway, known.ClusterTime, response) })
}

// sendUntilDefinite retries r while P4 covers it.
func (c *client) sendUntilDefinite(r *request) error {
	for {
		err := c.sendAttempt(r)
		if isDefinite(err) {
			return err
		}
		if c.Sleep(c.DrawDuration(retryDelay/4, retryDelay)); c.Now() >= r.windowEnd {
			return err
		}
	}
}

// sendCall retries a call of package api that is not part of the history.
func (c *client) sendCall(requestID string, call func(*api.Request) error) error {
	execute := func(request *api.Request, _ *history.Operation) error { return call(request) }
	return c.sendUntilDefinite(c.newAPIRequest(history.Operation{RequestID: requestID}, execute))
}

// sendUnrecorded is sendCall for an operator's change, or another call that bypasses package api.
func (c *client) sendUnrecorded(call func(*role.Gateway) error) error {
	return c.sendUntilDefinite(c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error { return call(gateway) }))
}

// expectResult fails the run if err is definite and differs from expected. It reports whether err is definite.
func (c *client) expectResult(description string, err, expected error) bool {
	if isDefinite(err) && !errors.Is(err, expected) {
		c.Fail(fmt.Errorf("%s returned %q, expected %q", description, fmt.Sprint(err), fmt.Sprint(expected)))
	}
	return isDefinite(err)
}
