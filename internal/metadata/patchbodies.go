package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

const (
	// bodyRelayTimeout exceeds the timeout of a DataStore, and keeps a direct and a relayed attempt within the limit of P5.
	bodyRelayTimeout = 3 * time.Second
	// bodyRelayPeriod is how long a relay is used before storage is tried directly again.
	bodyRelayPeriod = 30 * time.Second
)

// DataStore reads and writes the bodies of patched objects.
type DataStore interface {
	// Write reads body to io.EOF, and returns once it has two synced copies.
	Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error)
	Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error)
}

// patchBodies transfers the bodies of patched objects. An owner that is cut off from storage
// keeps its lease and its shards, so it has another metadata server transfer them (P5).
type patchBodies struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	data     DataStore

	mutex sync.Mutex
	// relay is preferred to storage until relayUntil.
	relay      rpc.Peer
	relayUntil time.Duration
}

// transferDirectly executes request on this server's own connections. It also serves other owners.
func (b *patchBodies) transferDirectly(request *metadatarpc.Body) (*metadatarpc.Body, error) {
	if len(request.Pieces) == 0 {
		pieces, err := b.data.Write(bytes.NewReader(request.Bytes), int64(len(request.Bytes)), clustermap.ClassVolatile)
		return &metadatarpc.Body{Pieces: pieces}, err
	}
	var size int64
	for _, piece := range request.Pieces {
		size += piece.Length
	}
	if size < 0 || size > object.MaxDocumentBytes {
		return nil, errMalformedRequest
	}
	reader, err := b.data.Open(request.Pieces, 0, size)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	reply := &metadatarpc.Body{Bytes: make([]byte, size)}
	_, err = io.ReadFull(reader, reply.Bytes)
	return reply, err
}

// transfer stores request.Bytes or reads request.Pieces, and returns the other. self is never chosen as a relay.
func (b *patchBodies) transfer(self clustermap.IncarnationID, request *metadatarpc.Body) (*metadatarpc.Body, error) {
	runtime := b.endpoint.Runtime
	b.mutex.Lock()
	relay, relayUntil := b.relay, b.relayUntil
	b.mutex.Unlock()
	if runtime.Now() >= relayUntil {
		reply, err := b.transferDirectly(request)
		if err == nil || errors.Is(err, object.ErrInsufficientStorage) {
			return reply, err
		}
		others := slices.DeleteFunc(slices.Clone(b.watcher.GetMap().Members), func(member clustermap.Member) bool { return member.Incarnation == self })
		if len(others) == 0 {
			return nil, err
		}
		relay, relayUntil = others[runtime.Random()%uint64(len(others))].GetPeer(), runtime.Now()+bodyRelayPeriod
	}
	reply, err := metadatarpc.TransferBody.Call(b.endpoint, relay, bodyRelayTimeout, request)
	if err != nil {
		relayUntil, err = 0, fmt.Errorf("storage failed directly, and through %s: %w", relay.Name, err)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.relay, b.relayUntil = relay, relayUntil
	return reply, err
}

// readBody returns the bytes of version, which has at most object.MaxDocumentBytes, in a new slice.
func (o *owner) readBody(version *object.Object) ([]byte, error) {
	if len(version.Pieces) == 0 {
		return nil, nil
	}
	reply, err := o.bodies.transfer(o.incarnation, &metadatarpc.Body{Pieces: version.Pieces})
	if err != nil {
		return nil, fmt.Errorf("read the body to patch: %w", err)
	}
	return reply.Bytes, nil
}

// writeBody returns once text has two synced copies (P1).
func (o *owner) writeBody(text []byte) ([]object.Piece, error) {
	reply, err := o.bodies.transfer(o.incarnation, &metadatarpc.Body{Bytes: text})
	if err != nil {
		return nil, fmt.Errorf("store the patched body: %w", err)
	}
	return reply.Pieces, nil
}
