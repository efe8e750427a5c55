package gateway

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// OpenObject returns length bytes of version from offset. The reader follows
// the bytes if collection relocates them.
func (g *Gateway) OpenObject(name object.Name, version *object.Object, offset, length int64) (io.ReadCloser, error) {
	return g.openVersion(object.LookupInput{Name: name}, version, offset, length, nil)
}

func (g *Gateway) openVersion(input object.LookupInput, version *object.Object, offset, length int64, limiter flow.TransferLimiter) (io.ReadCloser, error) {
	reader := &objectReader{
		gateway: g, name: input.Name, authorization: input.Authorization,
		version: version.SelectRange(offset, length), start: offset, offset: offset, end: offset + length, limiter: limiter,
	}
	if err := reader.open(); err != nil {
		return nil, err
	}
	return reader, nil
}

// DownloadObject is OpenObject for the client of input. The reader proceeds at the pace of the flow control, and fails after a revocation.
func (g *Gateway) DownloadObject(input object.LookupInput, version *object.Object, offset, length int64) (io.ReadCloser, error) {
	if cached := g.data.OpenCached(version.Pieces, offset-version.PiecesOffset, length); cached != nil { // It needs no storage server, and so no permit.
		return cached, nil
	}
	tenant := flow.Tenant{AccessKey: input.AccessKeyID, Bucket: input.Bucket}
	switch {
	case !g.data.IsReachable(version.Pieces):
		// A read that waits for an unreachable volume takes no permit: it would keep it from the reads of the other volumes.
	case length > pacedBytes:
		limiter := g.newTransfer(g.admission.downloads, tenant, input.Client)
		limiter.isPart = length < version.Size
		return g.openVersion(input, version, offset, length, limiter)
	default:
		permit := &flow.Permit{Destination: g.admission.downloads, Tenant: tenant, Cost: computeBodyCost(length)}
		if err := g.convertAdmissionError(g.admission.shedder.Admit(permit, 0, 0, requestTimeout), permit, input.Client); err != nil {
			return nil, err
		}
		defer permit.Release()
	}
	return g.openVersion(input, version, offset, length, nil)
}

type objectReader struct {
	gateway *Gateway
	name    object.Name
	// authorization has the version of the latest map that is known to permit the read, or 0 if it needs no permission.
	authorization clustermap.Authorization
	// version has the pieces from start to end. offset is that of the next byte to read.
	version            *object.Object
	start, offset, end int64
	source             io.ReadCloser
	download           downloadWriter
	// limiter may be nil.
	limiter flow.TransferLimiter
}

// open shares one request timeout between the first read and the lookup that follows its failure.
func (r *objectReader) open() (err error) {
	for deadline := r.gateway.getRequestDeadline(); ; {
		if r.source, err = r.gateway.data.OpenLimited(r.version.Pieces, r.offset-r.version.PiecesOffset, r.end-r.offset, r.limiter); err == nil {
			return nil
		}
		if r.source = nil; errors.Is(err, object.ErrOverloaded) || errors.Is(err, object.ErrClientGone) {
			return err
		}
		if reloadErr := r.reloadPointer(err, deadline); reloadErr != nil {
			r.gateway.recordFailedRead(r.version.Pieces, err)
			return reloadErr
		}
	}
}

// reloadPointer asks the owner again after a failed read (R19). It returns nil if the bytes have moved.
func (r *objectReader) reloadPointer(readErr error, deadline time.Duration) error {
	current, err := r.gateway.lookUpVersion(object.LookupInput{Name: r.name}, deadline, nil)
	if err == nil {
		current = current.SelectRange(r.start, r.end-r.start)
	}
	switch {
	case errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrNoSuchBucket):
		return object.ErrSuperseded
	case err != nil:
		return err
	case metadatarpc.GetVersionID(current) != metadatarpc.GetVersionID(r.version): // Other bytes can have the same ETag.
		return object.ErrSuperseded
	case slices.Equal(current.Pieces, r.version.Pieces):
		return fmt.Errorf("%w: read bucket=%q key=%q: %w", object.ErrUnavailable, r.name.Bucket, r.name.Key, readErr)
	}
	r.version = current
	return nil
}

// reopen continues after a failed read, if the bytes have moved, or else if the source can wait for a held replica.
func (r *objectReader) reopen(readErr error) error {
	err := r.reloadPointer(readErr, r.gateway.getRequestDeadline())
	if source, isResumable := r.source.(interface{ ResumeRead() bool }); err != nil && isResumable && source.ResumeRead() {
		return nil
	}
	_ = r.Close()
	if err != nil {
		r.gateway.recordFailedRead(r.version.Pieces, readErr)
		return err
	}
	return r.open()
}

// checkPermission returns object.ErrAccessRevoked if the gateway's map has withdrawn the permission for the read (R30).
func (r *objectReader) checkPermission() error {
	if r.authorization.MapVersion == 0 {
		return nil
	}
	current := r.gateway.watcher.GetMap()
	if current.IsRevoked(r.authorization, clustermap.PermitDownload, r.name.Bucket, r.name.Key) {
		return object.ErrAccessRevoked
	}
	r.authorization.MapVersion = max(r.authorization.MapVersion, current.Version) // So another key's revocation is evaluated once.
	return nil
}

func (r *objectReader) Read(destination []byte) (int, error) {
	if err := r.checkPermission(); err != nil {
		return 0, err
	}
	for r.source != nil {
		count, err := r.source.Read(destination)
		r.offset += int64(count)
		if err == nil || errors.Is(err, io.EOF) {
			return count, err
		}
		if err = r.reopen(err); count > 0 || err != nil {
			return count, err
		}
	}
	return 0, io.ErrClosedPipe
}

// WriteTo passes the source's buffers to destination without a copy.
func (r *objectReader) WriteTo(destination io.Writer) (int64, error) {
	start, download := r.offset, &r.download
	download.reader, download.destination = r, destination
	for r.source != nil {
		count, err := io.Copy(download, r.source)
		r.offset += count
		if err == nil || download.err != nil {
			return r.offset - start, err
		}
		if err = r.reopen(err); err != nil {
			return r.offset - start, err
		}
	}
	return 0, io.ErrClosedPipe
}

func (r *objectReader) Close() error {
	source := r.source
	if r.source = nil; source == nil {
		return nil
	}
	return source.Close()
}
