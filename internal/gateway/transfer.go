package gateway

import (
	"io"
	"time"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

const (
	// pacedBytes is the size above which a body is a transfer.
	pacedBytes = 256 << 10
	// transferDocument gives a tenant's transfers a queue of their own, so that its small downloads do not wait for all of them. No key is invalid UTF-8.
	transferDocument = "\xff"
	// minHeldWait is the wait for a step after which a transfer counts as held, and so ends if its client has hung up.
	// An earlier hang-up is ignored, since it may be a half-close.
	minHeldWait = 2 * time.Second
)

// transfer implements flow.TransferLimiter. Its first step is its admission, and the others are never refused.
type transfer struct {
	gateway  *Gateway
	gate     *flow.Gate
	tenant   flow.Tenant
	client   object.Client
	isPart   bool
	hasBegun bool
}

func (g *Gateway) newTransfer(gate *flow.Gate, tenant flow.Tenant, client object.Client) *transfer {
	tenant.Document = transferDocument
	return &transfer{gateway: g, gate: gate, tenant: tenant, client: client}
}

func (g *Gateway) newWriteTransfer(gate *flow.Gate, write *pendingWrite) *transfer {
	created := g.newTransfer(gate, write.permit.Tenant, write.request.Client)
	created.isPart = write.Operation == metadatarpc.OperationPutPart
	return created
}

// newPermit charges for at least pacedBytes. A short step needs a seek too, and a limit of a few MiB would admit a hundred of them at once.
func (t *transfer) newPermit(byteCount int) *flow.Permit {
	return &flow.Permit{Destination: t.gate, Tenant: t.tenant, Cost: 1 + max(byteCount, pacedBytes)/bodyBytesPerCost, IsTransferStep: true, IsPart: t.isPart}
}

func (t *transfer) StartStep(byteCount int) (*flow.Permit, error) {
	permit := t.newPermit(byteCount)
	acquirePermit := permit.Join
	if t.hasBegun {
		acquirePermit = permit.Continue
	}
	err := acquirePermit(requestTimeout)
	// A download that has begun fails at its next write if its client has left.
	var client object.Client
	if permit.GetWaitTime() >= minHeldWait && (!t.hasBegun || t.gate == t.gateway.admission.uploads) {
		client = t.client
	}
	if err := t.gateway.convertAdmissionError(err, permit, client); err != nil {
		return nil, err
	}
	t.hasBegun = true
	return permit, nil
}

func (t *transfer) TryStartStep(byteCount int) *flow.Permit {
	if permit := t.newPermit(byteCount); permit.TryAcquire() {
		return permit
	}
	return nil
}

func (t *transfer) GetAccessKey() string { return t.tenant.AccessKey }

// uploadReader is a large body, and the limiter of its chunks.
type uploadReader struct {
	io.Reader
	*transfer
}

// downloadWriter is a client's connection.
type downloadWriter struct {
	reader      *objectReader
	destination io.Writer
	// err tells a revocation or a failure of the destination from one of the source.
	err error
}

func (w *downloadWriter) Write(data []byte) (count int, err error) {
	if w.err = w.reader.checkPermission(); w.err == nil {
		count, w.err = w.destination.Write(data)
	}
	return count, w.err
}
