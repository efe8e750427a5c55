package s3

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
	return operation{name, method, scope, selector, parameters, fields, permission, serve, nil}
}

// newOperations returns the routing table. It is searched in order, so an entry precedes those
// that are less specific. Entry 0 collects the statistics of requests that match no operation.
func newOperations() []operation {
	return []operation{
		{name: "Unknown"},
		newOperation("UploadPartCopy", "PUT", scopeObject, "uploadId", partParameters, copySourceFields|1<<fieldCopyRange, permitWrite, copyPart),
		newOperation("UploadPart", "PUT", scopeObject, "uploadId", partParameters, 0, permitWrite, uploadPart),
		newOperation("CopyObject", "PUT", scopeObject, "", nil, copySourceFields|writeConditionFields, permitWrite, copyObject),
		newOperation("PutObject", "PUT", scopeObject, "", nil, writeConditionFields, permitWrite, putObject),
		newOperation("PatchObject", "PATCH", scopeObject, "", nil, 1<<fieldIfMatch, permitWrite, patchObject),
		newOperation("ListParts", "GET", scopeObject, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, 0, permitRead, listParts),
		newOperation("GetObjectTagging", "GET", scopeObject, "tagging", versionParameters, 0, permitRead, getObjectTagging),
		newOperation("GetObjectAcl", "GET", scopeObject, "acl", versionParameters, 0, permitRead, getObjectACL),
		newOperation("GetObjectAttributes", "GET", scopeObject, "attributes", versionParameters, attributeFields, permitRead, getObjectAttributes),
		newOperation("GetObject", "GET", scopeObject, "", readParameters, readConditionFields, permitDownload, getObject),
		newOperation("HeadObject", "HEAD", scopeObject, "", readParameters, readConditionFields, permitDownload, getObject),
		newOperation("AbortMultipartUpload", "DELETE", scopeObject, "uploadId", nil, 0, permitWrite, abortUpload),
		newOperation("DeleteObject", "DELETE", scopeObject, "", versionParameters, 1<<fieldIfMatch, permitWrite, deleteObject),
		newOperation("CreateMultipartUpload", "POST", scopeObject, "uploads", nil, writeConditionFields, permitWrite, createUpload),
		newOperation("CompleteMultipartUpload", "POST", scopeObject, "uploadId", nil, writeConditionFields|1<<fieldObjectSize, permitWrite, completeUpload),

		newOperation("DeleteObjects", "POST", scopeBucket, "delete", nil, 0, permitBucket, deleteObjects),
		newOperation("ListObjectsV2", "GET", scopeBucket, "list-type", getListParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), 0,
			permitList, listObjectsV2),
		newOperation("ListObjectVersions", "GET", scopeBucket, "versions", getListParameters("max-keys", "key-marker", "version-id-marker"), 0, permitList,
			listVersions),
		newOperation("ListMultipartUploads", "GET", scopeBucket, "uploads", getListParameters("max-uploads", "key-marker", "upload-id-marker"), 0,
			permitList, listUploads),
		newOperation("GetBucketLocation", "GET", scopeBucket, "location", nil, 0, permitBucket, getBucketLocation),
		newOperation("GetBucketAcl", "GET", scopeBucket, "acl", nil, 0, permitBucket, getBucketACL),
		newOperation("GetBucketVersioning", "GET", scopeBucket, "versioning", nil, 0, permitBucket, getBucketVersioning),
		newOperation("GetBucketLifecycleConfiguration", "GET", scopeBucket, "lifecycle", nil, 0, permitBucket, getLifecycle),
		newProbe("GetObjectLockConfiguration", "object-lock", "ObjectLockConfigurationNotFoundError"),
		newProbe("GetBucketPolicy", "policy", "NoSuchBucketPolicy"),
		newProbe("GetBucketTagging", "tagging", "NoSuchTagSet"),
		newProbe("GetBucketCors", "cors", "NoSuchCORSConfiguration"),
		newProbe("GetBucketEncryption", "encryption", "ServerSideEncryptionConfigurationNotFoundError"),
		newProbe("GetBucketReplication", "replication", "ReplicationConfigurationNotFoundError"),
		newProbe("GetBucketWebsite", "website", "NoSuchWebsiteConfiguration"),
		newProbe("GetBucketOwnershipControls", "ownershipControls", "OwnershipControlsNotFoundError"),
		newProbe("GetPublicAccessBlock", "publicAccessBlock", "NoSuchPublicAccessBlockConfiguration"),
		newOperation("ListObjects", "GET", scopeBucket, "", getListParameters("max-keys", "marker"), 0, permitList, listObjectsV1),
		newOperation("HeadBucket", "HEAD", scopeBucket, "", nil, 0, permitBucket, headBucket),
		newOperation("PutBucketLifecycleConfiguration", "PUT", scopeBucket, "lifecycle", nil, 0, permitAdministrator, putLifecycle),
		newOperation("CreateBucket", "PUT", scopeBucket, "", nil, 0, permitBucket, createBucket),
		newOperation("DeleteBucketLifecycle", "DELETE", scopeBucket, "lifecycle", nil, 0, permitAdministrator, deleteLifecycle),
		newOperation("DeleteBucket", "DELETE", scopeBucket, "", nil, 0, permitAdministrator, deleteBucket),
		newOperation("ListBuckets", "GET", scopeService, "", []string{"prefix", "max-buckets", "bucket-region", "continuation-token"}, 0, permitAnyKey, listBuckets),
		newOperation(stsOperationName, "POST", scopeService, "", nil, 0, permitAnyKey, serveSTS),
	}
}
