package metadata

import (
	"errors"

	"tenure/internal/index"
	"tenure/internal/metadata/wire"
	"tenure/internal/object"
)

const maxPageEntries = 10000

// errStopVisit ends visitEntries without an error.
var errStopVisit = errors.New("stop visiting entries")

// visitEntries decodes the objects, parts and uploads in [lower, upper), in order.
// The entry's slices are not reused.
func visitEntries(snapshot *index.Snapshot, lower, upper []byte, background bool, visit func(indexKey []byte, entry *wire.Entry) error) error {
	iterator := snapshot.NewIterator(upper, background)
	defer iterator.Close()
	var entry wire.Entry
	for valid := iterator.SeekGE(lower); valid; valid = iterator.Next() {
		var err error
		if entry, err = decodeEntry(iterator.Key(), iterator.Value()); err == nil {
			err = visit(iterator.Key(), &entry)
		}
		if errors.Is(err, errStopVisit) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return iterator.Err()
}

// visitShard visits every object, part and upload after cursor.
func visitShard(snapshot *index.Snapshot, cursor []byte, visit func(indexKey []byte, entry *wire.Entry) error) error {
	lower := []byte{rangeObject}
	if len(cursor) > 0 && cursor[0] >= rangeObject {
		lower = append(append(lower[:0], cursor...), 0)
	}
	return visitEntries(snapshot, lower, []byte{rangeUpload + 1}, true, visit)
}

func readScanPage(view shardView, scan *wire.Scan) (*wire.Reply, error) {
	page := &wire.Page{}
	err := visitShard(view.snapshot, scan.Cursor, func(indexKey []byte, entry *wire.Entry) error {
		if page.Truncated = len(page.Entries) >= min(scan.Limit, maxPageEntries); page.Truncated {
			return errStopVisit
		}
		page.Entries, page.Cursor = append(page.Entries, *entry), append(page.Cursor[:0], indexKey...)
		return nil
	})
	return newPageReply(page), err
}

func readPartPage(view shardView, request *wire.Request) (*wire.Reply, error) {
	var page *wire.Page
	list := request.PartList
	uploadKey := getUploadKey(request.Bucket, request.Key, list.UploadID)
	err := visitEntries(view.snapshot, uploadKey, append(uploadKey[:len(uploadKey):len(uploadKey)], 0), false, func(_ []byte, upload *wire.Entry) error {
		page = &wire.Page{Upload: object.Upload{InitiatedAt: upload.Object.ModifiedAt, WrittenAt: upload.Object.WrittenAt, Attributes: upload.Object.Attributes}}
		return nil
	})
	if page == nil {
		return newStatusReply(wire.StatusNoSuchUpload), err
	}
	parts, truncated, err := readParts(view.snapshot, list.UploadID, max(list.AfterNumber, 0), max(list.Limit, 0))
	page.Truncated = truncated
	for _, part := range parts {
		part.Object.Pieces = nil
		page.Parts = append(page.Parts, object.Part{Number: part.PartNumber, Object: part.Object})
	}
	return newPageReply(page), err
}

func newStatusReply(status wire.Status) *wire.Reply {
	return &wire.Reply{Outcome: wire.Outcome{Status: status}}
}

func newPageReply(page *wire.Page) *wire.Reply {
	return &wire.Reply{Outcome: wire.Outcome{Status: wire.StatusOK}, Page: page}
}
