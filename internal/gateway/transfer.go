package gateway

import (
	"io"

	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// pacedBytes is the size above which a body is streamed, and the part of it that one permit covers.
const pacedBytes = 256 << 10

// transfer paces a body between a client and the storage servers. It holds its permit only
// while it waits for those servers, so a slow client takes no capacity from anyone. Its zero value paces nothing.
type transfer struct {
	gateway *Gateway
	permit  flow.Permit
	// unpacedBytes is what has passed since the permit was last taken.
	unpacedBytes int
}

// startTransfer returns nil once t holds a permit of gate for the first bytes of a body of size.
func (g *Gateway) startTransfer(t *transfer, gate *flow.Gate, tenant flow.Tenant, client object.Client, size int64) error {
	*t = transfer{gateway: g, permit: flow.Permit{Destination: gate, Tenant: tenant, Cost: computeBodyCost(size)}}
	return g.convertAdmissionError(g.entrance.shedder.Admit(&t.permit, 0, 0, holdTimeout), &t.permit, client)
}

// countBytes takes the permit, which must be released, once pacedBytes have passed. It ignores a hang-up,
// which may be a half-close: the transfer of a client that has left fails by itself.
func (t *transfer) countBytes(byteCount int) error {
	if t.unpacedBytes += byteCount; t.unpacedBytes < pacedBytes || t.gateway == nil {
		return nil
	}
	t.permit.Cost, t.unpacedBytes = t.unpacedBytes/bodyBytesPerCost, 0
	return t.gateway.continueRequest(&t.permit, nil)
}

// uploadReader is a client's body. The storage servers have the time between its reads.
type uploadReader struct {
	transfer
	source io.Reader
}

// GetAccessKey lets the DataStore divide its memory between the senders.
func (r *uploadReader) GetAccessKey() string { return r.permit.Tenant.AccessKey }

func (r *uploadReader) Read(data []byte) (int, error) {
	r.permit.Release()
	count, err := r.source.Read(data)
	if err == nil {
		err = r.countBytes(count)
	}
	return count, err
}

// downloadWriter is a client's connection. The storage servers have the time between its writes.
type downloadWriter struct {
	transfer
	destination io.Writer
	// remainingBytes is what the response still lacks.
	remainingBytes int64
	// err tells a failure of the destination from one of the source.
	err error
}

func (w *downloadWriter) Write(data []byte) (count int, err error) {
	w.permit.Release()
	count, w.err = w.destination.Write(data)
	if w.remainingBytes -= int64(count); w.err == nil && w.remainingBytes > 0 {
		w.err = w.countBytes(count)
	}
	return count, w.err
}
