package s3

import (
	"bytes"
	"slices"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
)

var attributeNames = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

func getObjectAttributes(r *request) error {
	isRequested := map[string]bool{}
	for member := range bytes.SplitSeq(r.getField(fieldObjectAttributes), []byte(",")) {
		name := string(bytes.TrimSpace(member))
		if !slices.Contains(attributeNames, name) {
			return newArgumentError("x-amz-object-attributes must list some of %v, not %.100q.", attributeNames, name)
		}
		isRequested[name] = true
	}
	limit, err := parseCount(fieldNames[fieldMaxParts], r.getField(fieldMaxParts), maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := parseCount(fieldNames[fieldPartNumberMarker], r.getField(fieldPartNumberMarker), 0, object.MaxPartNumber)
	if err != nil {
		return err
	}
	version, err := r.api.LookUpObject(r.name, api.LookupAttributes)
	if err != nil {
		return err
	}
	r.response.addLastModified(version.ModifiedAt)
	body := r.response.startDocument("GetObjectAttributesResponse")
	// As in S3, this document's ETag has no quotes, and its checksum no part count.
	if isRequested["ETag"] {
		body.addText("ETag", version.ETag.String())
	}
	if stored := version.Attributes.Checksum; isRequested["Checksum"] && stored.Algorithm != "" {
		body.openElement("Checksum")
		body.addChecksumWithType(stored, 0)
		body.closeElement("Checksum")
	}
	if isRequested["ObjectParts"] && len(version.Parts) > 0 {
		body.addObjectParts(version, marker, limit)
	}
	if isRequested["StorageClass"] {
		body.addText("StorageClass", storageClass)
	}
	if isRequested["ObjectSize"] {
		body.addInteger("ObjectSize", version.Size)
	}
	body.closeElement("GetObjectAttributesResponse")
	return nil
}

// addObjectParts lists the first limit parts whose numbers exceed marker.
func (d *document) addObjectParts(version *object.Object, marker, limit int) {
	end := min(marker+limit, len(version.Parts))
	d.openElement("ObjectParts")
	d.addInteger("PartsCount", int64(len(version.Parts)))
	d.addInteger("PartNumberMarker", int64(marker))
	d.addInteger("NextPartNumberMarker", int64(max(marker, end)))
	d.addInteger("MaxParts", int64(limit))
	d.addBoolean("IsTruncated", limit > 0 && end < len(version.Parts))
	for index := marker; index < end; index++ {
		d.openElement("Part")
		d.addInteger("PartNumber", int64(index+1))
		d.addInteger("Size", version.Parts[index].Size)
		d.addChecksum(version.GetPartChecksum(index), 0)
		d.closeElement("Part")
	}
	d.closeElement("ObjectParts")
}
