package s3

import (
	"bytes"
	"errors"
	"io"
	"net/url"
	"strings"

	"tenure/internal/object"
)

func putObject(r *request) (err error) {
	r.putInput.Write = r.getWrite()
	if r.putInput.Headers, err = collectStoredHeaders(&r.message); err != nil {
		return err
	}
	algorithm, err := parseChecksumAlgorithm(&r.message)
	if err != nil {
		return err
	}
	body, err := receivePayload(r, algorithm)
	if err != nil {
		return err
	}
	r.putInput.Body, r.putInput.Size = body, body.size
	r.api.StartPut(&r.putInput, (*putReceiver)(r))
	return r.continueAfterCall(answerPut)
}

func answerPut(r *request) error {
	err := answerStoredBody(r, r.call.put, r.call.err)
	if err == nil {
		r.response.addChecksumType(r.call.put.Checksum)
		addExpiration(r, r.call.put.ModifiedAt)
	}
	return err
}

// receivePayload returns the request's body for the store, which writes it as an object or a part.
// If algorithm is set, the body gets that checksum even if the request declares no value.
func receivePayload(r *request, algorithm string) (*payload, error) {
	body, err := openPayload(r, true)
	if err == nil {
		err = body.requireChecksum(algorithm)
	}
	if err == nil {
		err = r.receiveBody(body, object.MaxPutBytes, errTooLarge)
	}
	return body, err
}

// answerStoredBody takes the store's result for the body of receivePayload.
func answerStoredBody(r *request, result object.WriteResult, err error) error {
	body := &r.payload
	r.server.counters.ReceivedBytes.Add(uint64(body.readCount))
	if body.err != nil && !errors.Is(body.err, io.EOF) {
		return body.err
	}
	if err == nil {
		r.response.addETag(result.ETag)
		r.response.addChecksum(result.Checksum, result.ETag.Suffix)
	}
	return err
}

func copyObject(r *request) (err error) {
	source, err := parseCopySource(r)
	if err != nil {
		return err
	}
	input := &object.CopyInput{Write: r.getWrite(), Source: *source}
	if input.ChecksumAlgorithm, err = parseChecksumAlgorithm(&r.message); err != nil {
		return err
	}
	switch directive := r.getField(fieldMetadataDirective); string(bytes.ToUpper(directive)) {
	case "", "COPY":
		input.KeepSourceHeaders = true
	case "REPLACE":
		if input.Headers, err = collectStoredHeaders(&r.message); err != nil {
			return err
		}
	default:
		return newArgumentError("x-amz-metadata-directive must be COPY or REPLACE, not %.100q.", directive)
	}
	if input.Source.Name == r.name && input.KeepSourceHeaders && input.ChecksumAlgorithm == "" && !r.hasField(fieldStorageClass) {
		return newRequestError("A copy of an object onto itself must change something. Set x-amz-metadata-directive to REPLACE.")
	}
	// The source's size is unknown here. A copy onto itself reads content only to compute a checksum.
	if source.Name != r.name || input.ChecksumAlgorithm != "" {
		if err := r.api.Memory.Grow(maxReadBufferBytes); err != nil {
			return err
		}
	}
	result, err := r.api.CopyObject(input)
	if err == nil {
		addExpiration(r, result.ModifiedAt)
		r.response.addCopyResult("CopyObjectResult", result)
	}
	return err
}

// addCopyResult responds with a document named root.
func (r *response) addCopyResult(root string, result object.WriteResult) {
	body := r.startDocument(root)
	body.addTime("LastModified", result.ModifiedAt)
	r.addResultETag(result.ETag)
	body.addChecksumWithType(result.Checksum, result.ETag.Suffix)
	body.closeElement(root)
}

func parseCopySource(r *request) (*object.CopySource, error) {
	encoded, versionID, _ := strings.Cut(string(r.getField(fieldCopySource)), "?versionId=")
	if err := checkVersionID(versionID); err != nil {
		return nil, err
	}
	// As in S3, and unlike in a request's path, a plus sign is a space.
	path, err := url.QueryUnescape(encoded)
	source := &object.CopySource{}
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.Bucket == "" || validateKey(source.Key) != nil {
		return nil, newArgumentError("x-amz-copy-source must be a percent-encoded <bucket>/<key>.")
	}
	source.Conditions = parseReadConditions(&r.fieldTable, fieldCopyIfMatch, r.startedAt)
	source.SentIfModifiedSince = parseDate(r.getField(fieldCopyIfModifiedSince))
	source.SentConditions = getSentConditions(r.sentTagLists[1], source.Conditions.IfMatch, source.Conditions.IfNoneMatch)
	if literalPath, _ := url.PathUnescape(encoded); literalPath != path {
		_, source.Format1Key, _ = strings.Cut(strings.TrimPrefix(literalPath, "/"), "/")
	}
	if r.hasField(fieldCopyRange) {
		specification, hasUnit := cutPrefixFold(r.getField(fieldCopyRange), rangeUnit)
		firstText, lastText, _ := bytes.Cut(specification, []byte("-"))
		first, hasFirst := parseDecimal(firstText)
		last, hasLast := parseDecimal(lastText)
		if !hasUnit || !hasFirst || !hasLast || last < first || last >= object.MaxObjectBytes {
			return nil, newArgumentError("x-amz-copy-source-range must be bytes=<first>-<last>, within the source.")
		}
		source.Offset, source.Length = first, last-first+1
	}
	if err := checkEmptyBody(r); err != nil {
		return nil, err
	}
	source.ReportProgress = r.startProgress()
	return source, nil
}

// checkEmptyBody refuses a copy that has content of its own, which would be discarded.
func checkEmptyBody(r *request) error {
	if r.contentLength == 0 {
		return nil
	}
	body, err := openPayload(r, false)
	if err == nil {
		err = r.receiveBody(body, 0, newRequestError("A request with x-amz-copy-source cannot have a body."))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err
}
