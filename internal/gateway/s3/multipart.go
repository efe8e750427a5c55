package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"net/url"
	"slices"
	"strings"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
)

const (
	maxUploadIDBytes = 128
	// conditionSeparator does not occur in the store's upload IDs.
	conditionSeparator = "."
)

type completeDocument struct {
	XMLName xml.Name
	Parts   []completedPart `xml:"Part"`
}

type completedPart struct {
	PartNumber int32
	ETag       string
	Checksums  []otherElement `xml:",any"`
}

// parseUploadID never returns an empty ID.
func parseUploadID(m *message) (string, error) {
	id, _, _ := strings.Cut(m.query.getParameter("uploadId"), conditionSeparator)
	if id == "" || len(id) > maxUploadIDBytes {
		return "", object.ErrNoSuchUpload
	}
	return id, nil
}

// applyUploadConditions applies the conditions of CreateMultipartUpload, which format 1 kept in a suffix of the upload ID.
func applyUploadConditions(m *message, conditions *object.Conditions) error {
	_, suffix, hasConditions := strings.Cut(m.query.getParameter("uploadId"), conditionSeparator)
	if !hasConditions {
		return nil
	}
	decoded, err := base64.RawURLEncoding.DecodeString(suffix)
	var initial object.Conditions
	initial.IfMatch, initial.IfNoneMatch, _ = strings.Cut(string(decoded), "\n")
	if err != nil || (initial.IfMatch == "") == (initial.IfNoneMatch == "") {
		return object.ErrNoSuchUpload
	}
	if *conditions != (object.Conditions{}) && *conditions != initial {
		return newRequestError("The condition differs from the one that CreateMultipartUpload had.")
	}
	*conditions = initial
	return nil
}

func parsePartNumber(m *message) (int32, error) {
	text, _ := m.query.findParameter("partNumber")
	number, _ := parseDecimal(text)
	if number < 1 || number > object.MaxPartNumber {
		return 0, newArgumentError("partNumber must be from 1 to %d, not %.100q.", object.MaxPartNumber, text)
	}
	return int32(number), nil
}

func createUpload(r *request) error {
	headers, err := collectStoredHeaders(&r.message)
	if err != nil {
		return err
	}
	requested, err := parseUploadChecksum(&r.message)
	if err != nil {
		return err
	}
	uploadID, err := r.api.CreateUpload(new(r.getWrite()), object.Attributes{Headers: headers, Checksum: requested})
	if err != nil {
		return err
	}
	if requested.Algorithm != "" {
		r.response.addHeader(fieldNames[fieldChecksumAlgorithm], requested.Algorithm)
		r.response.addChecksumType(requested)
	}
	addAbortDate(r, r.startedAt.UnixMilli())
	body := r.response.startDocument("InitiateMultipartUploadResult")
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	body.addText("UploadId", uploadID)
	body.closeElement("InitiateMultipartUploadResult")
	return nil
}

func parseUploadChecksum(m *message) (object.Checksum, error) {
	algorithm, err := parseChecksumAlgorithm(m)
	if err != nil {
		return object.Checksum{}, err
	}
	supportsComposite := algorithm != "" && algorithm != checksum.CRC64NVME
	switch checksumType := strings.ToUpper(string(m.getField(fieldChecksumType))); {
	case checksumType == "", checksumType == "COMPOSITE" && supportsComposite:
		return object.Checksum{Algorithm: algorithm, Composite: supportsComposite}, nil
	case checksumType == "FULL_OBJECT" && checksum.SupportsFullObject(algorithm):
		return object.Checksum{Algorithm: algorithm}, nil
	default:
		return object.Checksum{}, newRequestError("The checksum type %.100q cannot be used with the algorithm %q.", checksumType, algorithm)
	}
}

func parsePartName(m *message) (part object.PartName, err error) {
	if part.PartNumber, err = parsePartNumber(m); err == nil {
		part.UploadID, err = parseUploadID(m)
	}
	return part, err
}

func uploadPart(r *request) error {
	part, err := parsePartName(&r.message)
	if err != nil {
		return err
	}
	body, err := receivePayload(r, "")
	if err != nil {
		return err
	}
	result, err := r.api.UploadPart(&object.PartInput{Write: r.getWrite(), PartName: part, Body: body, Size: body.size, RequireChecksum: body.requireChecksum})
	return answerStoredBody(r, result, err)
}

func copyPart(r *request) error {
	part, err := parsePartName(&r.message)
	if err != nil {
		return err
	}
	source, err := parseCopySource(r)
	if err == nil {
		err = r.api.Memory.Grow(maxReadBufferBytes)
	}
	if err != nil {
		return err
	}
	result, err := r.api.UploadPartCopy(&object.PartCopyInput{Write: r.getWrite(), PartName: part, Source: *source})
	if err == nil {
		r.response.addCopyResult("CopyPartResult", result)
	}
	return err
}

func abortUpload(r *request) error {
	uploadID, err := parseUploadID(&r.message)
	if err != nil {
		return err
	}
	write := r.getWrite()
	r.response.status = 204
	return r.api.AbortUpload(&write, uploadID)
}

func completeUpload(r *request) (err error) {
	input := object.CompleteInput{Write: r.getWrite(), StartProgress: func() { r.startProgress() }}
	if input.UploadID, err = parseUploadID(&r.message); err != nil {
		return err
	}
	if err := cmp.Or(applyUploadConditions(&r.message, &input.Conditions), parseExpectedObject(&r.message, &input)); err != nil {
		return err
	}
	var listed completeDocument
	if err := decodeBody(r, false, &listed); err != nil {
		return err
	}
	// The second name is that of the type in the API model, which some clients send.
	if root := listed.XMLName.Local; root != "CompleteMultipartUpload" && root != "CompletedMultipartUpload" {
		return newDocumentError("The root element must be CompleteMultipartUpload, not %.100q.", root)
	}
	if input.Parts, err = convertParts(&r.message, listed.Parts); err != nil {
		return err
	}
	// The store takes an ExpectedSize of 0 for none. It verifies the parts' ETags, and only the last part can be empty.
	if r.hasField(fieldObjectSize) && input.ExpectedSize == 0 && !(object.ETag{Digest: md5.Sum(nil)}).Matches(input.Parts[0].ETag) {
		return object.ErrChecksumMismatch
	}
	result, err := r.api.CompleteUpload(&input)
	if err != nil {
		return err
	}
	addExpiration(r, result.ModifiedAt)
	body := r.response.startDocument("CompleteMultipartUploadResult")
	body.addText("Location", formatLocation(r))
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	r.response.addResultETag(result.ETag)
	body.addChecksumWithType(result.Checksum, uint16(len(input.Parts))) // An identical upload gets the ETag of an earlier one (R31).
	body.closeElement("CompleteMultipartUploadResult")
	return nil
}

// formatLocation returns the absolute URL under which the client addressed the object.
func formatLocation(r *request) string {
	location := url.URL{Scheme: "http", Host: string(r.getField(fieldHost)), Path: string(r.path), RawPath: string(sigv4.AppendEncodedPath(nil, r.path))}
	if r.peer.UsesTLS || bytes.EqualFold(r.getField(fieldForwardedProtocol), []byte("https")) {
		location.Scheme = "https"
	}
	return location.String()
}

// parseExpectedObject reads the size and the checksum that the client expects of the completed object.
func parseExpectedObject(m *message, input *object.CompleteInput) error {
	if m.hasField(fieldObjectSize) {
		var ok bool
		if input.ExpectedSize, ok = parseDecimal(m.getField(fieldObjectSize)); !ok {
			return newArgumentError("x-amz-mp-object-size must be a non-negative integer.")
		}
	}
	kind, err := findChecksumHeader(m)
	if kind == nil {
		return err
	}
	text, _, hasPartCount := bytes.Cut(m.getField(kind.field), []byte("-"))
	input.ExpectedChecksum, err = parseChecksum(m, kind, text)
	input.ExpectedChecksum.Composite = hasPartCount || bytes.EqualFold(m.getField(fieldChecksumType), []byte("COMPOSITE"))
	return err
}

func parseChecksum(m *message, kind *checksumKind, text []byte) (object.Checksum, error) {
	value := m.decodeBase64(text, kind.size)
	if value == nil {
		return object.Checksum{}, newChecksumFormatError(kind)
	}
	return object.Checksum{Algorithm: kind.algorithm, Value: slices.Clone(value)}, nil
}

func convertParts(m *message, listed []completedPart) (parts []object.CompletedPart, err error) {
	if len(listed) == 0 {
		return nil, newRequestError("CompleteMultipartUpload must list at least one part.")
	}
	parts = make([]object.CompletedPart, len(listed))
	for index, part := range listed {
		// The store compares the ETag as it does a condition, which may be a wildcard or a list.
		if part.PartNumber < 1 || part.PartNumber > object.MaxPartNumber || strings.ContainsAny(part.ETag, "*,") {
			return nil, object.ErrInvalidPart
		}
		if index > 0 && part.PartNumber <= listed[index-1].PartNumber {
			return nil, newError(400, "InvalidPartOrder", "Part %d follows part %d; the numbers must ascend.", part.PartNumber, listed[index-1].PartNumber)
		}
		parts[index] = object.CompletedPart{Number: part.PartNumber, ETag: part.ETag}
		if parts[index].Checksum, err = parsePartChecksum(m, &part); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// parsePartChecksum returns the part's only checksum, which may be empty. It refuses every other element.
func parsePartChecksum(m *message, part *completedPart) (parsed object.Checksum, err error) {
	for _, element := range part.Checksums {
		algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
		switch kind := findChecksumKind(algorithm); {
		case !isChecksum:
			err = newDocumentError("Part cannot hold the element %.100q.", element.XMLName.Local)
		case element.Text == "":
		case kind == nil:
			err = newAlgorithmError(algorithm)
		case parsed.Algorithm != "":
			err = newRequestError("Part %d has more than one checksum.", part.PartNumber)
		default:
			parsed, err = parseChecksum(m, kind, []byte(element.Text))
		}
		if err != nil {
			break
		}
	}
	return parsed, err
}

func listParts(r *request) error {
	uploadID, err := parseUploadID(&r.message)
	if err != nil {
		return err
	}
	limit, err := r.query.parseCountParameter("max-parts", maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := r.query.parseCountParameter("part-number-marker", 0, object.MaxPartNumber)
	if err != nil {
		return err
	}
	upload, parts, isTruncated, err := r.api.ListParts(r.name, uploadID, int32(marker), max(limit, 1))
	if err != nil {
		return err
	}
	if limit == 0 {
		parts, isTruncated = nil, false
	}
	addAbortDate(r, upload.InitiatedAt)
	body := r.response.startDocument("ListPartsResult")
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	body.addText("UploadId", r.query.getParameter("uploadId"))
	body.addOwner("Initiator")
	body.addOwner("Owner")
	body.addText("StorageClass", storageClass)
	body.addChecksumKind(upload.Attributes.Checksum)
	body.addInteger("PartNumberMarker", int64(marker))
	body.addInteger("MaxParts", int64(limit))
	body.addBoolean("IsTruncated", isTruncated)
	for index := range parts {
		part := &parts[index].Object
		marker = int(parts[index].Number)
		body.openElement("Part")
		body.addInteger("PartNumber", int64(marker))
		body.addTime("LastModified", part.ModifiedAt)
		body.addETag(part.ETag)
		body.addInteger("Size", part.Size)
		body.addChecksum(part.Attributes.Checksum, part.ETag.Suffix)
		body.closeElement("Part")
	}
	body.addInteger("NextPartNumberMarker", int64(marker))
	body.closeElement("ListPartsResult")
	return nil
}
