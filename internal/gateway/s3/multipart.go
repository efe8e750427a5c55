package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"slices"
	"strings"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
)

const (
	maxUploadIDBytes = 128
	// conditionSeparator does not occur in the Store's upload IDs.
	conditionSeparator = "."
)

type completeDocument struct {
	XMLName xml.Name        `xml:"CompleteMultipartUpload"`
	Parts   []completedPart `xml:"Part"`
}

type completedPart struct {
	PartNumber int32
	ETag       string
	Checksums  []unknownElement `xml:",any"`
}

// parseUploadID never returns an empty ID.
func (r *request) parseUploadID() (string, error) {
	id, _, _ := strings.Cut(r.getParameter("uploadId"), conditionSeparator)
	if id == "" || len(id) > maxUploadIDBytes {
		return "", object.ErrNoSuchUpload
	}
	return id, nil
}

// applyUploadConditions applies the conditions of CreateMultipartUpload, which format 1 kept in a suffix of the upload ID.
func (r *request) applyUploadConditions(conditions *object.Conditions) error {
	_, suffix, hasConditions := strings.Cut(r.getParameter("uploadId"), conditionSeparator)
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

func (r *request) parsePartNumber() (int32, error) {
	text, _ := r.findParameter("partNumber")
	number, _ := parseDecimal(text)
	if number < 1 || number > object.MaxPartNumber {
		return 0, newArgumentError("partNumber must be from 1 to %d, not %.100q.", object.MaxPartNumber, text)
	}
	return int32(number), nil
}

func (r *request) createUpload() error {
	headers, err := r.collectStoredHeaders()
	if err != nil {
		return err
	}
	requested, err := r.parseUploadChecksum()
	if err != nil {
		return err
	}
	uploadID, err := r.server.store.CreateUpload(new(r.getWrite()), object.Attributes{Headers: headers, Checksum: requested})
	if err != nil {
		return err
	}
	if requested.Algorithm != "" {
		r.response.addHeader(fieldNames[fieldChecksumAlgorithm], requested.Algorithm)
		r.response.addHeader(fieldNames[fieldChecksumType], getChecksumType(requested))
	}
	body := r.response.startDocument("InitiateMultipartUploadResult")
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	body.addText("UploadId", uploadID)
	body.closeElement("InitiateMultipartUploadResult")
	return nil
}

func (r *request) parseUploadChecksum() (object.Checksum, error) {
	algorithm, err := r.parseChecksumAlgorithm()
	if err != nil {
		return object.Checksum{}, err
	}
	supportsComposite := algorithm != "" && algorithm != checksum.CRC64NVME
	switch checksumType := string(r.fields[fieldChecksumType]); {
	case checksumType == "", checksumType == "COMPOSITE" && supportsComposite:
		return object.Checksum{Algorithm: algorithm, Composite: supportsComposite}, nil
	case checksumType == "FULL_OBJECT" && checksum.SupportsFullObject(algorithm):
		return object.Checksum{Algorithm: algorithm}, nil
	default:
		return object.Checksum{}, newRequestError("The checksum type %.100q cannot be used with the algorithm %q.", checksumType, algorithm)
	}
}

func (r *request) parsePartName() (part object.PartName, err error) {
	if part.PartNumber, err = r.parsePartNumber(); err == nil {
		part.UploadID, err = r.parseUploadID()
	}
	return part, err
}

func (r *request) uploadPart() error {
	part, err := r.parsePartName()
	if err != nil {
		return err
	}
	return r.storeBody(func(body object.Body, size int64) (object.WriteResult, error) {
		return r.server.store.UploadPart(&object.PartInput{Write: r.getWrite(), PartName: part, Body: body, Size: size})
	})
}

func (r *request) copyPart() error {
	part, err := r.parsePartName()
	if err != nil {
		return err
	}
	source, err := r.parseCopySource()
	if err == nil {
		err = r.reserveMemory(maxReadBufferBytes)
	}
	if err != nil {
		return err
	}
	result, err := r.server.store.UploadPartCopy(&object.PartCopyInput{Write: r.getWrite(), PartName: part, Source: *source})
	if err == nil {
		r.addCopyResult("CopyPartResult", result)
	}
	return err
}

func (r *request) abortUpload() error {
	uploadID, err := r.parseUploadID()
	if err != nil {
		return err
	}
	write := r.getWrite()
	r.response.status = 204
	return r.server.store.AbortUpload(&write, uploadID)
}

func (r *request) completeUpload() (err error) {
	input := object.CompleteInput{Write: r.getWrite()}
	if input.UploadID, err = r.parseUploadID(); err != nil {
		return err
	}
	if err := cmp.Or(r.applyUploadConditions(&input.Conditions), r.parseExpectedObject(&input)); err != nil {
		return err
	}
	var listed completeDocument
	if err := r.decodeBody(false, &listed); err != nil {
		return err
	}
	if input.Parts, err = r.convertParts(listed.Parts); err != nil {
		return err
	}
	result, err := r.server.store.CompleteUpload(&input)
	if err != nil {
		return err
	}
	body := r.response.startDocument("CompleteMultipartUploadResult")
	body.addText("Location", string(sigv4.AppendEncodedPath(nil, r.path)))
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	body.addETag(result.ETag)
	if result.Checksum.Algorithm != "" {
		body.addChecksum(result.Checksum, result.ETag.Suffix)
		body.addText("ChecksumType", getChecksumType(result.Checksum))
	}
	body.closeElement("CompleteMultipartUploadResult")
	return nil
}

// parseExpectedObject reads the size and the checksum that the client expects of the completed object.
func (r *request) parseExpectedObject(input *object.CompleteInput) error {
	if r.hasField(fieldObjectSize) {
		var ok bool
		if input.ExpectedSize, ok = parseDecimal(r.fields[fieldObjectSize]); !ok {
			return newArgumentError("x-amz-mp-object-size must be a non-negative integer.")
		}
	}
	kind, err := r.findChecksumHeader()
	if kind == nil {
		return err
	}
	text, _, hasPartCount := bytes.Cut(r.fields[kind.field], []byte("-"))
	input.ExpectedChecksum, err = r.parseChecksum(kind, text)
	input.ExpectedChecksum.Composite = hasPartCount || string(r.fields[fieldChecksumType]) == "COMPOSITE"
	return err
}

func (r *request) parseChecksum(kind *checksumKind, text []byte) (object.Checksum, error) {
	value := r.decodeBase64(text, kind.size)
	if value == nil {
		return object.Checksum{}, newChecksumFormatError(kind)
	}
	return object.Checksum{Algorithm: kind.algorithm, Value: slices.Clone(value)}, nil
}

func (r *request) convertParts(listed []completedPart) (parts []object.CompletedPart, err error) {
	if len(listed) == 0 {
		return nil, newRequestError("CompleteMultipartUpload must list at least one part.")
	}
	parts = make([]object.CompletedPart, len(listed))
	for index, part := range listed {
		if part.PartNumber < 1 || part.PartNumber > object.MaxPartNumber {
			return nil, object.ErrInvalidPart
		}
		if index > 0 && part.PartNumber <= listed[index-1].PartNumber {
			return nil, newError(400, "InvalidPartOrder", "Part %d follows part %d; the numbers must ascend.", part.PartNumber, listed[index-1].PartNumber)
		}
		parts[index] = object.CompletedPart{Number: part.PartNumber, ETag: part.ETag}
		for _, element := range part.Checksums {
			algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
			if !isChecksum || element.Text == "" {
				continue
			}
			kind := findChecksumKind(algorithm)
			if kind == nil {
				return nil, rejectUnknownElements([]unknownElement{element})
			}
			if parts[index].Checksum, err = r.parseChecksum(kind, []byte(element.Text)); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func (r *request) listParts() error {
	uploadID, err := r.parseUploadID()
	if err != nil {
		return err
	}
	limit, err := r.parseCountParameter("max-parts", maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := r.parseCountParameter("part-number-marker", 0, object.MaxPartNumber)
	if err != nil {
		return err
	}
	upload, parts, isTruncated, err := r.server.store.ListParts(r.name, uploadID, int32(marker), max(limit, 1))
	if err != nil {
		return err
	}
	if limit == 0 {
		parts, isTruncated = nil, false
	}
	body := r.response.startDocument("ListPartsResult")
	body.addText("Bucket", r.name.Bucket)
	body.addText("Key", r.name.Key)
	body.addText("UploadId", r.getParameter("uploadId"))
	body.addOwner("Initiator")
	body.addOwner("Owner")
	body.addText("StorageClass", storageClass)
	if requested := upload.Attributes.Checksum; requested.Algorithm != "" {
		body.addText("ChecksumAlgorithm", requested.Algorithm)
		body.addText("ChecksumType", getChecksumType(requested))
	}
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
