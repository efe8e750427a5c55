package api

import (
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// LookupKind selects what a lookup reveals, and so the permission that it needs.
type LookupKind uint8

// The kinds of lookups.
const (
	// LookupContent needs a grant or a public prefix.
	LookupContent LookupKind = iota
	// LookupWriter is LookupContent, and also sets the version's Writer, unless the sender is anonymous.
	LookupWriter
	// LookupAttributes needs a grant.
	LookupAttributes
)

// LookUpObject returns the current version of name (P3).
func (r *Request) LookUpObject(name object.Name, kind LookupKind) (*object.Object, error) {
	input, err := r.authorizeLookupKind(name, kind)
	if err != nil {
		return nil, err
	}
	return r.service.store.LookUpObject(input)
}

// StartLookup is LookUpObject without the wait for the owner. The lookups that one turn of an event loop starts share one call to each owner.
func (r *Request) StartLookup(name object.Name, kind LookupKind, receiver sched.Receiver[*object.Object]) {
	if input, err := r.authorizeLookupKind(name, kind); err != nil {
		receiver.HandleResult(nil, err)
	} else {
		r.service.store.StartLookup(input, receiver)
	}
}

func (r *Request) authorizeLookupKind(name object.Name, kind LookupKind) (object.LookupInput, error) {
	required := clustermap.PermitDownload
	if kind == LookupAttributes {
		required = clustermap.PermitRead
	}
	input, err := r.authorizeLookup(required, name)
	input.IncludeWriter = kind == LookupWriter && !r.principal.IsAnonymous()
	return input, err
}

// DownloadObject returns length bytes from offset of version, a result of LookUpObject for name. It reads the first bytes before
// it returns. If version was replaced and its space reclaimed, the error wraps object.ErrSuperseded: call LookUpObject again.
func (r *Request) DownloadObject(name object.Name, version *object.Object, offset, length int64) (io.ReadCloser, error) {
	input, err := r.authorizeLookup(clustermap.PermitDownload, name)
	if err != nil {
		return nil, err
	}
	return r.service.store.DownloadObject(input, version, offset, length)
}

// ListEntries returns one page of objects or uploads. With a Limit of 0, it only checks that the bucket exists.
func (r *Request) ListEntries(input *object.ListInput) (page object.ListPage, err error) {
	if err := r.Authorize(clustermap.PermitList, object.Name{Bucket: input.Bucket, Key: input.Prefix}); err != nil {
		return page, err
	}
	if input.Limit == 0 {
		_, err = r.service.store.GetBucket(input.Bucket)
	} else {
		input.AccessKeyID, input.Client, input.Authorization = r.principal.GetID(), r.Client, r.decision.authorization
		page, err = r.service.store.ListEntries(input)
	}
	if r.isRevoked() {
		return object.ListPage{}, object.ErrAccessRevoked
	}
	return page, err
}

// CheckOutcome lets a front end refuse a write with a deferred denial before it reads the body. It returns that denial, unless
// the request's ID has an outcome for operation on name. The front end then calls the operation, which compares the fingerprints.
func (r *Request) CheckOutcome(name object.Name, operation object.OperationName, part object.PartName) error {
	write := &object.Write{Name: name}
	if err := r.authorizeWrite(write); err != nil || write.Denial == nil {
		return err
	}
	return r.service.store.CheckOutcome(write, operation, part)
}

// PutObject stores an object from input.Body.
func (r *Request) PutObject(input *object.PutInput) (object.WriteResult, error) {
	if err := r.authorizeWrite(&input.Write); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.PutObject(input)
}

// StartPut is PutObject without the wait for a small body's append and commit. The puts of one append share one call to each owner.
// input and its Body must stay valid until receiver has the result. r may start further operations meanwhile, unless its Client is an object.MemoryHolder.
func (r *Request) StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult]) {
	if err := r.authorizeWrite(&input.Write); err != nil {
		receiver.HandleResult(object.WriteResult{}, err)
	} else {
		r.service.store.StartPut(input, receiver)
	}
}

// CopyObject stores the current version of input.Source under another key, or under the same key.
func (r *Request) CopyObject(input *object.CopyInput) (object.WriteResult, error) {
	if err := r.authorizeCopy(&input.Write, &input.Source); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.CopyObject(input)
}

// PatchObject applies a JSON Patch to the current version of a key.
func (r *Request) PatchObject(input *object.PatchInput) (object.WriteResult, error) {
	if err := r.authorizeWrite(&input.Write); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.PatchObject(input)
}

// DeleteObject deletes a key, if its conditions hold.
func (r *Request) DeleteObject(input *object.Write) error {
	if err := r.authorizeWrite(input); err != nil {
		return err
	}
	return r.service.store.DeleteObject(input)
}
