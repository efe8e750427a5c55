package s3

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/bazel"
	"tenure/internal/object"
)

// maxReadAttempts bounds the restarts of a read whose version is replaced and reclaimed before it is opened.
const maxReadAttempts = 8

const rangeUnit = "bytes="

// errVersionReleased restarts a read, which keeps its reservation.
var errVersionReleased = fmt.Errorf("%w: the version was released during a wait for memory", object.ErrSuperseded)

// byteRange is a range of an object. isPartial selects a 206 response.
type byteRange struct {
	offset, length int64
	isPartial      bool
	// partNumber is 0 unless the request selected the range by it.
	partNumber int32
}

// downloadState is that of GetObject and HeadObject.
type downloadState struct {
	// initialBytes is the request's memory before its first lookup.
	initialBytes int64
	attemptCount int
}

// getObject serves GetObject and HeadObject.
func getObject(r *request) error {
	r.download.initialBytes = r.api.Memory.GetByteCount()
	return lookUpCurrentVersion(r)
}

func lookUpCurrentVersion(r *request) error {
	kind := api.LookupContent
	if string(r.method) == http.MethodHead { // A GET stays cheaper without the writer.
		kind = api.LookupWriter
	}
	r.api.StartLookup(r.name, kind, (*lookupReceiver)(r))
	return r.continueAfterCall(answerLookup)
}

func answerLookup(r *request) error {
	if isHead := string(r.method) == http.MethodHead; bazel.MayChangeLookup(r.name.Key, isHead) {
		r.call.version, r.call.err = bazel.ApplyRule(&r.api, api.Lookup{Name: r.name, Version: r.call.version, Err: r.call.err}, isHead)
	}
	err := readCurrentVersion(r, r.download.initialBytes)
	if err == nil || !errors.Is(err, object.ErrSuperseded) {
		return err
	}
	if r.response.reset(); !errors.Is(err, errVersionReleased) {
		r.api.Memory.ReleaseMemory(r.api.Memory.GetByteCount() - r.download.initialBytes)
	}
	if r.download.attemptCount++; r.download.attemptCount == maxReadAttempts {
		return err
	}
	return lookUpCurrentVersion(r)
}

// readCurrentVersion takes the version out of r.call, so that reserveDownload can make it unreachable.
func readCurrentVersion(r *request, initialBytes int64) error {
	version := r.call.version
	if r.call.version = nil; r.call.err != nil {
		return r.call.err
	}
	conditions := parseReadConditions(&r.fieldTable, fieldIfMatch, r.startedAt)
	if !conditions.IsMatched(version) {
		if conditions.IfMatch != "" {
			return errIfMatch
		}
		return errIfUnmodifiedSince
	}
	output := &r.response
	output.addETag(version.ETag)
	output.addLastModified(version.ModifiedAt)
	if version.Writer != "" {
		output.addHeader("x-tenure-writer", version.Writer)
	}
	if !conditions.IsModified(version) {
		output.status = http.StatusNotModified
		output.addCacheHeaders(version.Attributes.Headers)
		return nil
	}
	selected, err := selectRange(r, version)
	if err != nil {
		return err
	}
	if err := addStoredHeaders(r, version.Attributes.Headers); err != nil {
		return err
	}
	addExpiration(r, version.ModifiedAt)
	output.addHeader("Accept-Ranges", "bytes")
	if !r.credentials.isSigned() || r.isPublicRead() {
		// A browser resends Basic credentials by itself, so a stored page must not run scripts with the gateway's origin.
		output.addHeader("Content-Security-Policy", "sandbox")
	}
	if selected.isPartial {
		output.status = http.StatusPartialContent
		text := strconv.AppendInt(append(output.values, "bytes "...), selected.offset, 10)
		text = strconv.AppendInt(append(text, '-'), selected.offset+selected.length-1, 10)
		output.addAppended("Content-Range", strconv.AppendInt(append(text, '/'), version.Size, 10))
	}
	if bytes.EqualFold(r.getField(fieldChecksumMode), []byte("ENABLED")) {
		output.addSelectedChecksum(version, selected)
	}
	if output.contentLength = selected.length; selected.length == 0 || string(r.method) == http.MethodHead {
		return nil
	}
	if selected.length > smallBodyBytes {
		r.client.MarkBulk()
	}
	version = version.SelectRange(selected.offset, selected.length)
	if version, err = reserveDownload(r, version, initialBytes+min(selected.length, maxReadBufferBytes)); err != nil {
		return err
	}
	content, err := r.api.DownloadObject(r.name, version, selected.offset, selected.length)
	if err == nil {
		output.content = content
	}
	return err
}

// reserveDownload grows the reservation of r to totalBytes plus the memory of version.Pieces, and returns version.
// Pieces that are not yet charged must be unreachable during a wait for memory, so it then returns errVersionReleased.
func reserveDownload(r *request, version *object.Object, totalBytes int64) (*object.Object, error) {
	extraPieceBytes := pieceBytes * int64(max(0, len(version.Pieces)-includedPieceCount))
	switch missingBytes := totalBytes + extraPieceBytes - r.api.Memory.GetByteCount(); {
	case missingBytes <= 0:
		return version, nil
	case extraPieceBytes == 0:
		return version, r.api.Memory.Grow(missingBytes)
	case r.api.Memory.ReserveMemory(missingBytes, 0):
		return version, nil
	default:
		return nil, cmp.Or(r.api.Memory.Grow(missingBytes), errVersionReleased)
	}
}

func selectRange(r *request, version *object.Object) (byteRange, error) {
	if r.query.hasParameter("partNumber") {
		return selectPart(r, version)
	}
	if !r.hasField(fieldRange) || (r.hasField(fieldIfRange) && !satisfiesIfRange(r.getField(fieldIfRange), version.ETag)) {
		return byteRange{length: version.Size}, nil
	}
	return parseRange(r.getField(fieldRange), version.Size)
}

// parseRange selects the whole object if header is malformed or has several ranges, as S3 does.
func parseRange(header []byte, size int64) (byteRange, error) {
	specification, hasUnit := cutPrefixFold(header, rangeUnit)
	firstText, lastText, hasDash := bytes.Cut(specification, []byte("-"))
	first, hasFirst := parseDecimal(firstText)
	last, hasLast := parseDecimal(lastText)
	switch {
	case hasUnit && hasDash && len(firstText) == 0 && hasLast:
		first, last = max(size-last, 0), size
	case hasUnit && hasDash && hasFirst && len(lastText) == 0:
		last = size
	case !hasUnit || !hasFirst || !hasLast || last < first:
		return byteRange{length: size}, nil
	}
	if first >= size {
		return byteRange{}, newRangeError(header, size)
	}
	return byteRange{offset: first, length: min(last, size-1) - first + 1, isPartial: true}, nil
}

// getObjectTagging reports no tags, which is accurate because a write with tags is refused.
func getObjectTagging(r *request) error {
	if _, err := r.api.LookUpObject(r.name, api.LookupAttributes); err != nil {
		return err
	}
	body := r.response.startDocument("Tagging")
	body.addText("TagSet", "")
	body.closeElement("Tagging")
	return nil
}

// getObjectACL describes the effect of grants and public prefixes as the closest ACL.
func getObjectACL(r *request) error {
	if _, err := r.api.LookUpObject(r.name, api.LookupAttributes); err != nil {
		return err
	}
	isPublic, err := r.server.service.IsPublic(r.name)
	r.response.addACL(isPublic)
	return err
}

// newRangeError reports the object's size, from which the CRT client recognizes an empty object.
func newRangeError(requested []byte, size int64) error {
	sizeText := strconv.FormatInt(size, 10)
	return newError(416, "InvalidRange", "The requested range is not satisfiable.").
		addDetail("RangeRequested", string(requested)).addDetail("ActualObjectSize", sizeText).
		setHeader("Content-Range", "bytes */"+sizeText)
}
