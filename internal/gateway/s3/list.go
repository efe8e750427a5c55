package s3

import (
	"encoding/base64"
	"math"
	"strings"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

const (
	storageClass = "STANDARD"
	// skippedTokenPrefix starts a continuation token that holds an object.ListPage.Skipped key. It is not in the base64 alphabet.
	skippedTokenPrefix = "."
)

// listing is one page of a bucket listing, and the document that presents it.
type listing struct {
	*document
	input     object.ListInput
	result    object.ListPage
	isEncoded bool
}

// startListing fetches the page after input's markers, and writes the elements that all listings share.
func startListing(r *request, root, limitParameter string, input object.ListInput) (page *listing, err error) {
	input.Bucket, input.Prefix, input.Delimiter = r.name.Bucket, r.query.getParameter("prefix"), r.query.getParameter("delimiter")
	requestedLimit, err := r.query.parseCountParameter(limitParameter, maxPageSize, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	input.Limit = min(requestedLimit, maxPageSize)
	encoding := r.query.getParameter("encoding-type")
	if encoding != "" && !strings.EqualFold(encoding, "url") {
		return nil, newArgumentError(`encoding-type must be "url", not %.100q.`, encoding)
	}
	r.client.MarkBulk()
	page = &listing{input: input, isEncoded: encoding != ""}
	if page.result, err = r.api.ListEntries(&input); err != nil {
		return nil, err
	}
	page.document = r.response.startDocument(root)
	if input.Uploads {
		page.addText("Bucket", input.Bucket)
		page.addInteger("MaxUploads", int64(requestedLimit))
	} else {
		page.addText("Name", input.Bucket)
		page.addInteger("MaxKeys", int64(requestedLimit))
	}
	page.addKey("Prefix", input.Prefix)
	if input.Delimiter != "" {
		page.addKey("Delimiter", input.Delimiter)
	}
	page.addOptionalText("EncodingType", strings.ToLower(encoding))
	page.addBoolean("IsTruncated", page.result.IsTruncated)
	return page, nil
}

func (l *listing) addKey(name, key string) {
	if !l.isEncoded {
		l.addText(name, key)
		return
	}
	l.openElement(name)
	l.text = sigv4.AppendEncodedPath(l.text, key)
	l.closeElement(name)
}

// getLastEntry is valid if the page has an entry, as a truncated page without a skipped key does.
func (l *listing) getLastEntry() *object.ListEntry { return &l.result.Entries[len(l.result.Entries)-1] }

// encodeToken is valid if the page is truncated.
func (l *listing) encodeToken() string {
	next := l.input
	next.ContinueAfter(l.result)
	token := base64.RawURLEncoding.EncodeToString([]byte(next.After))
	if next.IsAfterSkipped {
		return skippedTokenPrefix + token
	}
	return token
}

// finishListing writes an element for each entry, then the common prefixes, and closes root.
func (l *listing) finishListing(root, element string, addDetails func(*object.ListEntry)) {
	for index := range l.result.Entries {
		if entry := &l.result.Entries[index]; !entry.IsPrefix {
			l.openElement(element)
			l.addKey("Key", entry.Key)
			addDetails(entry)
			l.addChecksumKind(object.Checksum{Algorithm: entry.ChecksumAlgorithm, Composite: entry.IsChecksumComposite})
			l.addText("StorageClass", storageClass)
			l.closeElement(element)
		}
	}
	for index := range l.result.Entries {
		if entry := &l.result.Entries[index]; entry.IsPrefix {
			l.openElement("CommonPrefixes")
			l.addKey("Prefix", entry.Key)
			l.closeElement("CommonPrefixes")
		}
	}
	l.closeElement(root)
}

func (l *listing) addObjectDetails(entry *object.ListEntry, hasOwner bool) {
	l.addTime("LastModified", entry.ModifiedAt)
	l.addETag(entry.ETag)
	l.addInteger("Size", entry.Size)
	if hasOwner {
		l.addOwner("Owner")
	}
}

func listObjectsV1(r *request) error {
	const root = "ListBucketResult"
	page, err := startListing(r, root, "max-keys", object.ListInput{After: r.query.getParameter("marker")})
	if err != nil {
		return err
	}
	page.addKey("Marker", page.input.After)
	if page.result.IsTruncated {
		page.addKey("NextMarker", page.getLastEntry().Key)
	}
	page.finishListing(root, "Contents", func(entry *object.ListEntry) { page.addObjectDetails(entry, true) })
	return nil
}

func listObjectsV2(r *request) error {
	const root = "ListBucketResult"
	if listType := r.query.getParameter("list-type"); listType != "2" {
		return newArgumentError("list-type must be 2, not %.100q.", listType)
	}
	startAfter, token := r.query.getParameter("start-after"), r.query.getParameter("continuation-token")
	input := object.ListInput{After: startAfter, AllowsShortPage: true}
	if token != "" {
		encodedKey, isSkipped := strings.CutPrefix(token, skippedTokenPrefix)
		lastKey, err := base64.RawURLEncoding.DecodeString(encodedKey)
		if err != nil {
			return newArgumentError("continuation-token is not a token that this server returned.")
		}
		input.After, input.IsAfterSkipped = string(lastKey), isSkipped
	}
	page, err := startListing(r, root, "max-keys", input)
	if err != nil {
		return err
	}
	page.addInteger("KeyCount", int64(len(page.result.Entries)))
	if r.query.hasParameter("continuation-token") {
		page.addText("ContinuationToken", token)
	}
	if startAfter != "" {
		page.addKey("StartAfter", startAfter)
	}
	if page.result.IsTruncated {
		page.addText("NextContinuationToken", page.encodeToken())
	}
	hasOwner := strings.EqualFold(r.query.getParameter("fetch-owner"), "true")
	page.finishListing(root, "Contents", func(entry *object.ListEntry) { page.addObjectDetails(entry, hasOwner) })
	return nil
}

// listVersions presents each object as the only version, "null", of its key.
func listVersions(r *request) error {
	const root = "ListVersionsResult"
	keyMarker, versionMarker := r.query.getParameter("key-marker"), r.query.getParameter("version-id-marker")
	if keyMarker == "" && versionMarker != "" {
		return newArgumentError("version-id-marker needs a key-marker.")
	} else if err := checkVersionID(versionMarker); err != nil {
		return err
	}
	page, err := startListing(r, root, "max-keys", object.ListInput{After: keyMarker})
	if err != nil {
		return err
	}
	page.addKey("KeyMarker", page.input.After)
	page.addText("VersionIdMarker", versionMarker)
	if page.result.IsTruncated {
		page.addKey("NextKeyMarker", page.getLastEntry().Key)
		page.addText("NextVersionIdMarker", "null")
	}
	page.finishListing(root, "Version", func(entry *object.ListEntry) {
		page.addText("VersionId", "null")
		page.addBoolean("IsLatest", true)
		page.addObjectDetails(entry, true)
	})
	return nil
}

func listUploads(r *request) error {
	const root = "ListMultipartUploadsResult"
	input := object.ListInput{Uploads: true, After: r.query.getParameter("key-marker")}
	if input.After != "" {
		input.AfterUploadID = r.query.getParameter("upload-id-marker")
	}
	page, err := startListing(r, root, "max-uploads", input)
	if err != nil {
		return err
	}
	page.addKey("KeyMarker", input.After)
	page.addText("UploadIdMarker", input.AfterUploadID)
	if len(page.result.Entries) > 0 {
		page.addKey("NextKeyMarker", page.getLastEntry().Key)
		page.addText("NextUploadIdMarker", page.getLastEntry().UploadID)
	}
	page.finishListing(root, "Upload", func(entry *object.ListEntry) {
		page.addText("UploadId", entry.UploadID)
		page.addTime("Initiated", entry.ModifiedAt)
		page.addOwner("Initiator")
		page.addOwner("Owner")
	})
	return nil
}
