package s3

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"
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
	counters   *operationCounters
}

func (o *operation) isRead() bool { return o.method == "GET" || o.method == "HEAD" }

// findOperation returns operations[0] if no other entry matches m.
func findOperation(operations []operation, m *message) *operation {
	requestScope := scopeObject
	if m.name.Bucket == "" {
		requestScope = scopeService
	} else if m.name.Key == "" {
		requestScope = scopeBucket
	}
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
		return newUnimplementedError("The method %.20q is not implemented for this resource and query.", m.method)
	}
	for _, parameter := range m.query {
		if err := o.checkParameter(parameter); err != nil {
			return err
		}
	}
	return o.checkHeaders(m)
}

// reservedParameters holds the parameters of S3 that select an operation or a part of its result.
var reservedParameters = strings.Fields(`abac accelerate acl analytics annotation attributes bucket-region continuation-token cors delete
	delimiter encryption intelligent-tiering inventory key-marker lambdaArn legal-hold lifecycle list-type location logging marker
	metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable metrics notification object-lock
	ownershipControls partNumber policy policyStatus prefix publicAccessBlock renameObject replication requestPayment restore retention select
	session start-after tagging torrent uploadId uploads versionId versioning versions website`)

// checkParameter ignores an unknown parameter of a read, where it can only ask for more output, as
// MinIO's metadata=true does. One without a value is taken for a sub-resource, which selects another operation.
func (o *operation) checkParameter(parameter pair) error {
	name := string(parameter.Name)
	switch isKnown := name == o.selector || slices.Contains(o.parameters, name); {
	case isKnown && name == "versionId":
		return checkVersionID(string(parameter.Value))
	case isKnown, strings.HasPrefix(name, "x-"), strings.HasPrefix(name, "X-"):
		return nil
	case o.isRead() && len(parameter.Value) > 0 &&
		!slices.Contains(reservedParameters, name) && !isConditionName(bytes.ToLower(parameter.Name)):
		return nil
	}
	return newUnimplementedError("The query parameter %.100q is not implemented for %s on this resource.", parameter.Name, o.method)
}

func checkVersionID(id string) error {
	if id != "" && id != "null" {
		return newUnimplementedError(`Versioning is not implemented. The only version ID is "null".`)
	}
	return nil
}

func (o *operation) checkHeaders(m *message) error {
	if m.unsupportedHeader != nil {
		return newHeaderError(string(m.unsupportedHeader))
	}
	for remaining := m.presentFields & guardedFields; remaining != 0; remaining &= remaining - 1 {
		id := bits.TrailingZeros64(uint64(remaining))
		if o.fields&(1<<id) == 0 {
			return newHeaderError(fieldNames[id])
		}
		// An empty condition is usually an unset variable. Ignoring it would make the request unconditional.
		if len(m.fields[id]) == 0 && (o.permission == permitWrite || field(id) == fieldIfMatch) {
			return newArgumentError("The header %s is empty.", fieldNames[id])
		}
	}
	if o.permission == permitWrite && m.presentFields&writeConditionFields == writeConditionFields {
		return newUnimplementedError("A write cannot have both If-Match and If-None-Match.").addDetail("Header", "If-Match,If-None-Match")
	}
	if max(len(m.fields[fieldIdempotencyKey]), len(m.fields[fieldInvocationID])) > maxIdempotencyKeyBytes {
		return newArgumentError("The request ID is longer than %d bytes.", maxIdempotencyKeyBytes)
	}
	return normalizeConditions(&m.fields, m.presentFields, o.permission == permitWrite)
}
