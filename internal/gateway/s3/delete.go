package s3

import (
	"cmp"
	"encoding/xml"

	"tenure/internal/gateway/api"
)

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteEntry `xml:"Object"`
}

type deleteEntry struct {
	Key                    string
	VersionID              string `xml:"VersionId"`
	ETag                   *string
	LastModifiedTime, Size unimplementedElement
}

func deleteObject(r *request) error {
	write := r.getWrite()
	r.response.status = 204
	return r.api.DeleteObject(&write)
}

func deleteObjects(r *request) error {
	var input deleteDocument
	if err := decodeBody(r, true, &input); err != nil {
		return err
	}
	if len(input.Objects) == 0 || len(input.Objects) > maxPageSize {
		return newDocumentError("Delete lists %d objects; it must list from 1 to %d.", len(input.Objects), maxPageSize)
	}
	results, err := deleteEntries(r, input.Objects)
	if err != nil {
		return err
	}
	body := r.response.startDocument("DeleteResult")
	for index, entry := range input.Objects {
		element := "Deleted"
		if results[index] != nil {
			element = "Error"
		} else if input.Quiet {
			continue
		}
		body.openElement(element)
		body.addText("Key", entry.Key)
		body.addOptionalText("VersionId", entry.VersionID)
		if results[index] != nil {
			body.addError(results[index])
		}
		body.closeElement(element)
	}
	body.closeElement("DeleteResult")
	return nil
}

// deleteEntries returns each entry's refusal, or nil.
func deleteEntries(r *request, entries []deleteEntry) ([]*apiError, error) {
	deletions, results := make([]api.Deletion, len(entries)), make([]*apiError, len(entries))
	for index := range entries {
		deletions[index] = convertDeletion(&entries[index])
	}
	return results, r.api.DeleteObjects(r.name.Bucket, deletions, func(index int) {
		if err := deletions[index].Err; err != nil {
			results[index] = convertError(err)
		}
		logDeletion(r, &entries[index], results[index])
	})
}

func convertDeletion(entry *deleteEntry) api.Deletion {
	deletion := api.Deletion{Key: entry.Key, SentIfMatch: entry.ETag, Err: cmp.Or(validateKey(entry.Key), checkVersionID(entry.VersionID))}
	switch {
	case deletion.Err != nil || entry.ETag == nil:
	case *entry.ETag == "" || len(*entry.ETag) > maxKeyBytes:
		deletion.Err = newArgumentError("The ETag element must have from 1 to %d bytes.", maxKeyBytes)
	default:
		deletion.IfMatch = string(normalizeTagList([]byte(*entry.ETag), false))
	}
	return deletion
}
