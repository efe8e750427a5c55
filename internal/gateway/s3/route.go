package s3

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"

	"tenure/internal/gateway/traffic"
)

// scope is the kind of resource that a request names.
type scope uint8

const (
	scopeService scope = iota
	scopeBucket
	scopeObject
)

// operation describes how one S3 operation is recognized, authorized and served.
type operation struct {
	name   string
	method string
	scope  scope
	// selector is a query parameter that the request must have, and parameters are those that it may have.
	selector   string
	parameters []string
	// fields holds the guarded fields that the operation implements. An operation with fieldCopySource requires it.
	fields     fieldSet
	permission permission
	serve      func(*request) error
	counters   *traffic.Operation
}

func (o *operation) isRead() bool { return o.method == "GET" || o.method == "HEAD" }

func (m *message) getScope() scope {
	switch {
	case m.name.Bucket == "":
		return scopeService
	case m.name.Key == "":
		return scopeBucket
	}
	return scopeObject
}

// findOperation returns operations[0] if no other entry matches m.
func findOperation(operations []operation, m *message) *operation {
	requestScope := m.getScope()
	for index := range operations {
		candidate := &operations[index]
		if candidate.scope == requestScope && candidate.method == string(m.method) &&
			(candidate.selector == "" || m.query.hasParameter(candidate.selector)) &&
			(!candidate.fields.contains(fieldCopySource) || m.hasField(fieldCopySource)) {
			return candidate
		}
	}
	return &operations[0]
}

// checkMessage refuses the parameters and headers that would change the request's meaning, and that o does not implement.
func (o *operation) checkMessage(m *message) error {
	if o.serve == nil {
		return newMethodError(m)
	}
	for _, parameter := range m.query {
		if err := o.checkParameter(parameter); err != nil {
			return err
		}
	}
	return o.checkHeaders(m)
}

// allowedMethods lists, for each scope, the methods that need no sub-resource.
var allowedMethods = [...]string{scopeService: "GET, POST", scopeBucket: "GET, HEAD, PUT, DELETE", scopeObject: "GET, HEAD, PUT, PATCH, DELETE"}

// newMethodError refuses a request that matches no operation. It gets 501 only if it may be an operation of S3.
func newMethodError(m *message) error {
	isFormUpload := string(m.method) == "POST" && m.getScope() == scopeBucket
	if isFormUpload || slices.ContainsFunc(m.query, func(parameter pair) bool { return slices.Contains(subresources, string(parameter.Name)) }) {
		return newUnimplementedError("The method %.20q is not implemented for this resource and query.", m.method)
	}
	return newError(405, "MethodNotAllowed", "The method %.20q is not allowed on this resource.", m.method).setHeader("Allow", allowedMethods[m.getScope()])
}

var (
	// subresources holds the parameters of S3 that select an operation.
	subresources = strings.Fields(`abac accelerate acl analytics annotation attributes cors delete encryption intelligent-tiering inventory lambdaArn
		legal-hold lifecycle location logging metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable
		metrics notification object-lock ownershipControls policy policyStatus publicAccessBlock renameObject replication requestPayment restore
		retention select session tagging torrent versioning versions website`)
	// operandParameters holds the parameters of implemented operations that select a part of a resource. On another operation they are a mistake.
	operandParameters = strings.Fields(`bucket-region continuation-token delimiter key-marker list-type marker partNumber prefix start-after uploadId uploads versionId`)
)

// checkParameter ignores an unknown parameter of a read, where it can only ask for more output, as
// MinIO's metadata=true does. A word without a value is taken for a sub-resource, which selects another operation.
func (o *operation) checkParameter(parameter pair) error {
	name := string(parameter.Name)
	switch isKnown := name == o.selector || slices.Contains(o.parameters, name); {
	case isKnown && name == "versionId":
		return checkVersionID(string(parameter.Value))
	case isKnown, strings.HasPrefix(name, "x-"), strings.HasPrefix(name, "X-"), name == "teamId", name == "slug": // Turborepo sends the last two.
		return nil
	case slices.Contains(operandParameters, name):
		return newArgumentError("%s does not take the query parameter %s.", o.name, name)
	case o.isRead() && (len(parameter.Value) > 0 || name == "" || name[0]|0x20-'a' >= 26) &&
		!slices.Contains(subresources, name) && !isConditionName(bytes.ToLower(parameter.Name)):
		return nil
	}
	return newUnimplementedError("The query parameter %.100q is not implemented for %s on this resource.", parameter.Name, o.method)
}

func checkVersionID(id string) error {
	if id != "" && id != "null" {
		return newArgumentError(`The version ID %.100q is invalid. No bucket has versioning, so the only version ID is "null".`, id)
	}
	return nil
}

// checkUndeclaredField returns nil if o can ignore a guarded field that it does not implement.
func (o *operation) checkUndeclaredField(id field) error {
	switch {
	case o.isRead() && o.scope != scopeObject && (id == fieldIfNoneMatch || id == fieldIfModifiedSince):
		return nil // A cache revalidates a listing with these, and the full response is always correct.
	case readConditionFields.contains(id):
		return newHeaderError(fieldNames[id])
	}
	return newRequestError("%s does not take the header %s.", o.name, fieldNames[id])
}

func (o *operation) checkHeaders(m *message) error {
	if m.unsupportedHeader != nil {
		return newHeaderError(string(m.unsupportedHeader))
	}
	if err := checkStorageClass(m.getField(fieldStorageClass)); err != nil {
		return err
	}
	for remaining := m.presentFields & guardedFields; remaining != 0; remaining &= remaining - 1 {
		id := bits.TrailingZeros64(uint64(remaining))
		if o.fields&(1<<id) == 0 {
			if err := o.checkUndeclaredField(field(id)); err != nil {
				return err
			}
		}
		// An empty condition is usually an unset variable. Ignoring it would make the request unconditional.
		if len(m.getField(field(id))) == 0 && (o.permission == permitWrite || field(id) == fieldIfMatch) {
			return newArgumentError("The header %s is empty.", fieldNames[id])
		}
	}
	if o.permission == permitWrite && m.presentFields&writeConditionFields == writeConditionFields {
		return newUnimplementedError("A write cannot have both If-Match and If-None-Match.").addDetail("Header", "If-Match,If-None-Match")
	}
	if max(len(m.getField(fieldIdempotencyKey)), len(m.getField(fieldInvocationID))) > maxIdempotencyKeyBytes {
		return newArgumentError("The request ID is longer than %d bytes.", maxIdempotencyKeyBytes)
	}
	m.sentTagLists = [2][2][]byte{{m.getField(fieldIfMatch), m.getField(fieldIfNoneMatch)}, {m.getField(fieldCopyIfMatch), m.getField(fieldCopyIfNoneMatch)}}
	return normalizeConditions(&m.fieldTable, o.permission == permitWrite)
}
