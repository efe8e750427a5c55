package s3

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"
)

// operationID is an index into operations.
type operationID uint8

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
}

var (
	readParameters = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
	versionParameters = []string{"versionId"}
	partParameters    = []string{"partNumber"}
)

func getListParameters(extra ...string) []string {
	return append(extra, "prefix", "delimiter", "encoding-type")
}

// operations is searched in order, so an entry precedes those that are less specific.
// Entry 0 collects the statistics of requests that match no operation.
var operations = [...]operation{
	{name: "Unknown"},
	{"UploadPartCopy", "PUT", scopeObject, "uploadId", partParameters, copySourceFields | 1<<fieldCopyRange, permitWrite, (*request).copyPart},
	{"UploadPart", "PUT", scopeObject, "uploadId", partParameters, 0, permitWrite, (*request).uploadPart},
	{"CopyObject", "PUT", scopeObject, "", nil, copySourceFields | writeConditionFields, permitWrite, (*request).copyObject},
	{"PutObject", "PUT", scopeObject, "", nil, writeConditionFields, permitWrite, (*request).putObject},
	{"ListParts", "GET", scopeObject, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, 0, permitRead, (*request).listParts},
	{"GetObjectTagging", "GET", scopeObject, "tagging", versionParameters, 0, permitRead, (*request).getObjectTagging},
	{"GetObjectAttributes", "GET", scopeObject, "attributes", versionParameters, attributeFields, permitRead, (*request).getObjectAttributes},
	{"GetObject", "GET", scopeObject, "", readParameters, readConditionFields, permitRead, (*request).getObject},
	{"HeadObject", "HEAD", scopeObject, "", readParameters, readConditionFields, permitRead, (*request).getObject},
	{"AbortMultipartUpload", "DELETE", scopeObject, "uploadId", nil, 0, permitWrite, (*request).abortUpload},
	{"DeleteObject", "DELETE", scopeObject, "", versionParameters, 1 << fieldIfMatch, permitWrite, (*request).deleteObject},
	{"CreateMultipartUpload", "POST", scopeObject, "uploads", nil, writeConditionFields, permitWrite, (*request).createUpload},
	{"CompleteMultipartUpload", "POST", scopeObject, "uploadId", nil, writeConditionFields | 1<<fieldObjectSize, permitWrite, (*request).completeUpload},

	{"DeleteObjects", "POST", scopeBucket, "delete", nil, 0, permitBucket, (*request).deleteObjects},
	{"ListObjectsV2", "GET", scopeBucket, "list-type", getListParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), 0, permitList, (*request).listObjectsV2},
	{"ListObjectVersions", "GET", scopeBucket, "versions", getListParameters("max-keys", "key-marker", "version-id-marker"), 0, permitList, (*request).listVersions},
	{"ListMultipartUploads", "GET", scopeBucket, "uploads", getListParameters("max-uploads", "key-marker", "upload-id-marker"), 0, permitList, (*request).listUploads},
	{"GetBucketLocation", "GET", scopeBucket, "location", nil, 0, permitBucket, (*request).getBucketLocation},
	{"GetBucketVersioning", "GET", scopeBucket, "versioning", nil, 0, permitBucket, (*request).getBucketVersioning},
	{"GetBucketLifecycleConfiguration", "GET", scopeBucket, "lifecycle", nil, 0, permitBucket, (*request).getLifecycle},
	newProbe("GetObjectLockConfiguration", "object-lock", "ObjectLockConfigurationNotFoundError"),
	newProbe("GetBucketPolicy", "policy", "NoSuchBucketPolicy"),
	newProbe("GetBucketTagging", "tagging", "NoSuchTagSet"),
	newProbe("GetBucketCors", "cors", "NoSuchCORSConfiguration"),
	newProbe("GetBucketEncryption", "encryption", "ServerSideEncryptionConfigurationNotFoundError"),
	newProbe("GetBucketReplication", "replication", "ReplicationConfigurationNotFoundError"),
	{"ListObjects", "GET", scopeBucket, "", getListParameters("max-keys", "marker"), 0, permitList, (*request).listObjectsV1},
	{"HeadBucket", "HEAD", scopeBucket, "", nil, 0, permitBucket, (*request).headBucket},
	{"PutBucketLifecycleConfiguration", "PUT", scopeBucket, "lifecycle", nil, 0, permitAdministrator, (*request).putLifecycle},
	{"CreateBucket", "PUT", scopeBucket, "", nil, 0, permitBucket, (*request).createBucket},
	{"DeleteBucketLifecycle", "DELETE", scopeBucket, "lifecycle", nil, 0, permitAdministrator, (*request).deleteLifecycle},
	{"DeleteBucket", "DELETE", scopeBucket, "", nil, 0, permitAdministrator, (*request).deleteBucket},
	{"ListBuckets", "GET", scopeService, "", []string{"prefix", "max-buckets", "continuation-token"}, 0, permitAnyKey, (*request).listBuckets},
}

// prepare performs every check that needs no body: parsing, authentication, routing and authorization.
func (r *request) prepare() error {
	if err := r.parseTarget(); err != nil {
		return err
	}
	if err := r.authenticate(); err != nil {
		return err
	}
	return r.selectOperation()
}

func (r *request) selectOperation() error {
	if err := r.resolveName(); err != nil {
		return err
	}
	if err := r.convertParametersToHeaders(); err != nil {
		return err
	}
	if r.operation = r.findOperation(); r.operation == 0 {
		return newUnimplementedError("The method %.20q is not implemented for this resource and query.", r.method)
	}
	operation := &operations[r.operation]
	if err := r.checkParameters(operation); err != nil {
		return err
	}
	if err := r.checkHeaders(operation); err != nil {
		return err
	}
	return r.authorize(operation.permission)
}

// convertParametersToHeaders applies the x-amz headers that a presigner moved into the query.
func (r *request) convertParametersToHeaders() error {
	for _, parameter := range r.parameters {
		if len(parameter.Name) == 0 || parameter.Name[0]|0x20 != 'x' {
			continue
		}
		name := bytes.ToLower(parameter.Name)
		switch string(name) {
		case "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-signature", "x-amz-content-sha256":
			continue
		case fieldNames[fieldChecksumCRC32]:
			// The JavaScript SDK presigns the checksum of an empty body, whatever is uploaded.
			if string(parameter.Value) == "AAAAAA==" {
				continue
			}
		}
		if isAmzHeader(name) || isConditionName(name) {
			if !isValidHeader(name, parameter.Value) {
				return newArgumentError("The query parameter %.100q is not a valid header.", name)
			}
			r.classifyHeader(name, parameter.Value)
		}
	}
	return nil
}

func (r *request) findOperation() operationID {
	requestScope := scopeObject
	if r.name.Bucket == "" {
		requestScope = scopeService
	} else if r.name.Key == "" {
		requestScope = scopeBucket
	}
	for index := range operations {
		operation := &operations[index]
		if operation.scope == requestScope && operation.method == string(r.method) &&
			(operation.selector == "" || r.hasParameter(operation.selector)) &&
			(operation.fields&(1<<fieldCopySource) == 0 || r.hasField(fieldCopySource)) {
			return operationID(index)
		}
	}
	return 0
}

// checkParameters refuses unknown parameters, because each may be a sub-resource that selects another operation.
func (r *request) checkParameters(operation *operation) error {
	for _, parameter := range r.parameters {
		name := string(parameter.Name)
		isKnown := name == operation.selector || slices.Contains(operation.parameters, name)
		if !isKnown && !strings.HasPrefix(name, "x-") && !strings.HasPrefix(name, "X-") {
			return newUnimplementedError("The query parameter %.100q is not implemented for %s on this resource.", parameter.Name, operation.method)
		}
		if name == "versionId" {
			if err := checkVersionID(string(parameter.Value)); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkVersionID(id string) error {
	if id != "" && id != "null" {
		return newUnimplementedError(`Versioning is not implemented. The only version ID is "null".`)
	}
	return nil
}

func (r *request) checkHeaders(operation *operation) error {
	if r.unsupportedHeader != nil {
		return newHeaderError(string(r.unsupportedHeader))
	}
	for remaining := r.presentFields & guardedFields; remaining != 0; remaining &= remaining - 1 {
		id := bits.TrailingZeros64(uint64(remaining))
		if operation.fields&(1<<id) == 0 {
			return newHeaderError(fieldNames[id])
		}
		// An empty condition is usually an unset variable. Ignoring it would make the request unconditional.
		if len(r.fields[id]) == 0 && (operation.permission == permitWrite || field(id) == fieldIfMatch) {
			return newArgumentError("The header %s is empty.", fieldNames[id])
		}
	}
	if operation.permission == permitWrite && r.presentFields&writeConditionFields == writeConditionFields {
		return newUnimplementedError("A write cannot have both If-Match and If-None-Match.").addDetail("Header", "If-Match,If-None-Match")
	}
	if max(len(r.fields[fieldIdempotencyKey]), len(r.fields[fieldInvocationID])) > maxIdempotencyKeyBytes {
		return newArgumentError("The request ID is longer than %d bytes.", maxIdempotencyKeyBytes)
	}
	return normalizeConditions(&r.fields, r.presentFields, operation.permission == permitWrite)
}
