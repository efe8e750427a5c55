package s3

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/object"
)

type permission = clustermap.Permission

// The permissions that are checked before a request's body is read. Package api checks the keys of an operation with permitBucket.
const (
	permitAdministrator = clustermap.PermitAdministrator
	permitAnyKey        = clustermap.PermitAnyKey
	permitBucket        = clustermap.PermitBucket
	permitList          = clustermap.PermitList
	permitRead          = clustermap.PermitRead
	permitDownload      = clustermap.PermitDownload
	permitWrite         = clustermap.PermitWrite
)

// operationNames has the S3 operations that write one key.
var operationNames = map[string]object.OperationName{
	"PutObject": object.NamePut, "CopyObject": object.NameCopy, "PatchObject": object.NamePatch, "DeleteObject": object.NameDelete,
	"UploadPart": object.NamePutPart, "UploadPartCopy": object.NameCopyPart, "CreateMultipartUpload": object.NameCreateUpload,
	"CompleteMultipartUpload": object.NameCompleteUpload, "AbortMultipartUpload": object.NameAbortUpload,
}

// authorizeOperation refuses r before its body is read, or sets r.denial.
func (r *request) authorizeOperation() (err error) {
	required, name := r.operation.permission, r.name
	if required == permitList {
		name.Key = r.query.getParameter("prefix")
	}
	if r.operation.isRead() {
		err = r.api.Authorize(required, name)
	} else {
		r.api.ID = string(r.getIdempotencyKey())
		r.denial, err = r.api.AuthorizeChange(required, name)
	}
	if errors.Is(err, api.ErrAnonymous) {
		return r.credentials.anonymousRefusal
	}
	return err
}

// isPublicRead reports whether a public prefix, and no grant, permits an authorized download.
func (r *request) isPublicRead() bool {
	return !r.api.GetPrincipal().HasGrant(permitDownload, r.name.Bucket, r.name.Key)
}

// serveOperation calls the handler of r.
func (r *request) serveOperation() error { return r.explainError(r.operation.serve(r)) }

// explainError takes the result of the handler of r.
func (r *request) explainError(err error) error {
	// A wrong addressing style, or a proxy that changes the Host or the path, makes a request name another bucket than its sender meant.
	if err != nil && errors.Is(err, object.ErrNoSuchBucket) && !r.hasField(fieldCopySource) {
		return newError(404, "NoSuchBucket", "The bucket %.100q, which the Host %.100q and the path select, does not exist.", r.name.Bucket, r.getField(fieldHost)).
			addDetail("BucketName", r.name.Bucket)
	}
	return err
}

// serveDenied serves a request whose denial is deferred. It gets that denial unless it has an outcome, which an invalid request has not.
func (r *request) serveDenied() error {
	if r.operation.scope == scopeObject {
		var part object.PartName
		part.UploadID, _ = parseUploadID(&r.message)
		part.PartNumber, _ = parsePartNumber(&r.message)
		if err := r.api.CheckOutcome(r.name, operationNames[r.operation.name], part); err != nil {
			return err
		}
		return r.serveOperation()
	}
	err := r.serveOperation()
	if refusal, isRefusal := errors.AsType[*apiError](err); isRefusal && (refusal.status == 400 && refusal != errRequestTimeout || refusal.status == 501) {
		return r.denial
	}
	return err
}
