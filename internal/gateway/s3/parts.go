package s3

import (
	"strconv"

	"tenure/internal/object"
)

// selectPart returns the range that the partNumber parameter names. Parts are numbered
// by their position in the completed object. An object that is not multipart is one part.
func selectPart(r *request, version *object.Object) (byteRange, error) {
	number, err := parsePartNumber(&r.message)
	partCount := max(len(version.Parts), 1)
	switch {
	case err != nil:
		return byteRange{}, err
	case r.hasField(fieldRange):
		return byteRange{}, newRequestError("A request cannot have both Range and partNumber.")
	case int(number) > partCount:
		return byteRange{}, newError(416, "InvalidPartNumber", "partNumber is %d, but the object's part count is %d.", number, partCount).
			addDetail("PartNumberRequested", strconv.Itoa(int(number))).addDetail("ActualPartCount", strconv.Itoa(partCount))
	}
	selected := byteRange{length: version.Size, partNumber: number}
	if len(version.Parts) > 0 {
		r.response.addHeader("x-amz-mp-parts-count", strconv.Itoa(partCount))
		for _, part := range version.Parts[:number-1] {
			selected.offset += part.Size
		}
		selected.length = version.Parts[number-1].Size
	}
	// Content-Range cannot express an empty range.
	selected.isPartial = selected.length > 0
	return selected, nil
}

// addSelectedChecksum adds the stored checksum, if any, that covers exactly the selected bytes.
func (r *response) addSelectedChecksum(version *object.Object, selected byteRange) {
	stored := version.Attributes.Checksum
	switch {
	case selected.partNumber > 0 && stored.Composite && len(version.Parts) > 0:
		r.addChecksum(version.GetPartChecksum(int(selected.partNumber-1)), 0)
	case selected.length == version.Size:
		r.addChecksum(stored, version.ETag.Suffix)
	case selected.partNumber == 0:
		return
	}
	r.addChecksumType(stored)
}
