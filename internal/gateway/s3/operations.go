package s3

import "tenure/internal/platform/sched"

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

func newOperation(name, method string, scope scope, selector string, parameters []string, fields fieldSet, permission permission, serve func(*request) error) operation {
	return operation{name, method, scope, selector, parameters, fields, permission, serve, new(operationCounters)}
}

// newOperations returns the routing table. It is searched in order, so an entry precedes those
// that are less specific. Entry 0 collects the statistics of requests that match no operation.
func newOperations(store Store, runtime sched.Runtime, options *Options) []operation {
	reads, writes, uploads, lists := readHandler{store}, writeHandler{store}, uploadHandler{store}, listHandler{store}
	deletes := deleteHandler{store: store, runtime: runtime}
	buckets := bucketHandler{store: store, region: options.Region}
	return []operation{
		{name: "Unknown", counters: new(operationCounters)},
		newOperation("UploadPartCopy", "PUT", scopeObject, "uploadId", partParameters, copySourceFields|1<<fieldCopyRange, permitWrite, uploads.copyPart),
		newOperation("UploadPart", "PUT", scopeObject, "uploadId", partParameters, 0, permitWrite, uploads.uploadPart),
		newOperation("CopyObject", "PUT", scopeObject, "", nil, copySourceFields|writeConditionFields, permitWrite, writes.copyObject),
		newOperation("PutObject", "PUT", scopeObject, "", nil, writeConditionFields, permitWrite, writes.putObject),
		newOperation("PatchObject", "PATCH", scopeObject, "", nil, 1<<fieldIfMatch, permitWrite, patchHandler{store}.patchObject),
		newOperation("ListParts", "GET", scopeObject, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, 0, permitRead, uploads.listParts),
		newOperation("GetObjectTagging", "GET", scopeObject, "tagging", versionParameters, 0, permitRead, reads.getObjectTagging),
		newOperation("GetObjectAcl", "GET", scopeObject, "acl", versionParameters, 0, permitRead, reads.getObjectACL),
		newOperation("GetObjectAttributes", "GET", scopeObject, "attributes", versionParameters, attributeFields, permitRead, reads.getObjectAttributes),
		newOperation("GetObject", "GET", scopeObject, "", readParameters, readConditionFields, permitDownload, reads.getObject),
		newOperation("HeadObject", "HEAD", scopeObject, "", readParameters, readConditionFields, permitDownload, reads.getObject),
		newOperation("AbortMultipartUpload", "DELETE", scopeObject, "uploadId", nil, 0, permitWrite, uploads.abortUpload),
		newOperation("DeleteObject", "DELETE", scopeObject, "", versionParameters, 1<<fieldIfMatch, permitWrite, deletes.deleteObject),
		newOperation("CreateMultipartUpload", "POST", scopeObject, "uploads", nil, writeConditionFields, permitWrite, uploads.createUpload),
		newOperation("CompleteMultipartUpload", "POST", scopeObject, "uploadId", nil, writeConditionFields|1<<fieldObjectSize, permitWrite, uploads.completeUpload),

		newOperation("DeleteObjects", "POST", scopeBucket, "delete", nil, 0, permitBucket, deletes.deleteObjects),
		newOperation("ListObjectsV2", "GET", scopeBucket, "list-type", getListParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), 0, permitList, lists.listObjectsV2),
		newOperation("ListObjectVersions", "GET", scopeBucket, "versions", getListParameters("max-keys", "key-marker", "version-id-marker"), 0, permitList, lists.listVersions),
		newOperation("ListMultipartUploads", "GET", scopeBucket, "uploads", getListParameters("max-uploads", "key-marker", "upload-id-marker"), 0, permitList, lists.listUploads),
		newOperation("GetBucketLocation", "GET", scopeBucket, "location", nil, 0, permitBucket, buckets.getBucketLocation),
		newOperation("GetBucketAcl", "GET", scopeBucket, "acl", nil, 0, permitBucket, buckets.getBucketACL),
		newOperation("GetBucketVersioning", "GET", scopeBucket, "versioning", nil, 0, permitBucket, buckets.getBucketVersioning),
		newOperation("GetBucketLifecycleConfiguration", "GET", scopeBucket, "lifecycle", nil, 0, permitBucket, buckets.getLifecycle),
		buckets.newProbe("GetObjectLockConfiguration", "object-lock", "ObjectLockConfigurationNotFoundError"),
		buckets.newProbe("GetBucketPolicy", "policy", "NoSuchBucketPolicy"),
		buckets.newProbe("GetBucketTagging", "tagging", "NoSuchTagSet"),
		buckets.newProbe("GetBucketCors", "cors", "NoSuchCORSConfiguration"),
		buckets.newProbe("GetBucketEncryption", "encryption", "ServerSideEncryptionConfigurationNotFoundError"),
		buckets.newProbe("GetBucketReplication", "replication", "ReplicationConfigurationNotFoundError"),
		buckets.newProbe("GetBucketWebsite", "website", "NoSuchWebsiteConfiguration"),
		buckets.newProbe("GetBucketOwnershipControls", "ownershipControls", "OwnershipControlsNotFoundError"),
		buckets.newProbe("GetPublicAccessBlock", "publicAccessBlock", "NoSuchPublicAccessBlockConfiguration"),
		newOperation("ListObjects", "GET", scopeBucket, "", getListParameters("max-keys", "marker"), 0, permitList, lists.listObjectsV1),
		newOperation("HeadBucket", "HEAD", scopeBucket, "", nil, 0, permitBucket, buckets.headBucket),
		newOperation("PutBucketLifecycleConfiguration", "PUT", scopeBucket, "lifecycle", nil, 0, permitAdministrator, buckets.putLifecycle),
		newOperation("CreateBucket", "PUT", scopeBucket, "", nil, 0, permitBucket, buckets.createBucket),
		newOperation("DeleteBucketLifecycle", "DELETE", scopeBucket, "lifecycle", nil, 0, permitAdministrator, buckets.deleteLifecycle),
		newOperation("DeleteBucket", "DELETE", scopeBucket, "", nil, 0, permitAdministrator, buckets.deleteBucket),
		newOperation("ListBuckets", "GET", scopeService, "", []string{"prefix", "max-buckets", "bucket-region", "continuation-token"}, 0, permitAnyKey, buckets.listBuckets),
	}
}
