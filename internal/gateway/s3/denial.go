package s3

import (
	"errors"

	"tenure/internal/object"
)

type outcomeChecker interface {
	// CheckOutcome returns write.Denial unless the request's ID has an outcome for the operation, which writes one key.
	CheckOutcome(write *object.Write, operation string, part object.PartName) error
}

// deferDenial takes the result of an authorization. It returns nil for the denial of a write that may be the retry of
// one that was decided before a revocation (P4). The Store then returns that outcome or the denial, and applies nothing.
func (r *request) deferDenial(err error) error {
	refusal, isRefusal := errors.AsType[*apiError](err)
	if !isRefusal || r.identity.accessKey == nil || r.operation.isRead() || len(r.getIdempotencyKey()) == 0 {
		return err
	}
	if r.denial == nil {
		r.denial = refusal
	}
	return nil
}

// serveDenied serves a request whose denial is deferred.
func (r *request) serveDenied() error {
	if r.operation.scope == scopeObject {
		// An invalid upload or part has no outcome.
		var part object.PartName
		part.UploadID, _ = parseUploadID(&r.message)
		part.PartNumber, _ = parsePartNumber(&r.message)
		if err := r.server.authenticator.store.CheckOutcome(new(r.getWrite()), r.operation.name, part); err != nil {
			return err
		}
		return r.serveAuthorized()
	}
	err := r.serveAuthorized()
	if refusal, isRefusal := errors.AsType[*apiError](err); isRefusal && (refusal.status == 400 && refusal != errRequestTimeout || refusal.status == 501) {
		return r.denial // The request is invalid, so it has no outcome.
	}
	return err
}
