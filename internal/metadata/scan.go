package metadata

import (
	"errors"

	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

const (
	maxPageEntries = 10000
	// A Scan page exceeds maxScanPageBytes only if it has one entry, and passes at most maxScanSkips absent keys.
	maxScanPageBytes = 4 << 20
	maxScanSkips     = 64 << 10
)

// errStopVisit ends visitEntries without an error.
var errStopVisit = errors.New("stop visiting entries")

// visitValues visits the index entries in [lower, upper), in order. indexKey is valid during the call.
func visitValues(snapshot *index.Snapshot, lower, upper []byte, background bool, visit func(indexKey, value []byte) error) error {
	iterator := snapshot.NewIterator(upper, background)
	defer iterator.Close()
	for valid := iterator.SeekGE(lower); valid; valid = iterator.Next() {
		if err := visit(iterator.Key(), iterator.Value()); errors.Is(err, errStopVisit) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return iterator.Err()
}

// visitEntries decodes the objects, parts and uploads in [lower, upper), in order.
// The entry's slices are not reused.
func visitEntries(snapshot *index.Snapshot, lower, upper []byte, background bool, visit func(indexKey []byte, entry *metadatarpc.Entry) error) error {
	var entry metadatarpc.Entry
	return visitValues(snapshot, lower, upper, background, func(indexKey, value []byte) (err error) {
		if entry, err = decodeEntry(indexKey, value); err != nil {
			return err
		}
		return visit(indexKey, &entry)
	})
}

func getScanStart(cursor []byte) []byte {
	if len(cursor) > 0 && cursor[0] >= rangeObject {
		return append(cursor[:len(cursor):len(cursor)], 0)
	}
	return []byte{rangeObject}
}

func readScanPage(view shardView, scan *metadatarpc.Scan, timer attemptTimer) (*metadatarpc.Reply, error) {
	iterator := view.snapshot.NewIterator([]byte{rangeUpload + 1}, true)
	defer iterator.Close()
	iterator.LimitSkips(maxScanSkips)
	page, pageBytes := &metadatarpc.Page{}, 0
	for valid := iterator.SeekGE(getScanStart(scan.Cursor)); valid && !page.Truncated; valid = iterator.Next() {
		if page.Truncated = iterator.IsPaused(); !page.Truncated {
			entry, err := decodeEntry(iterator.Key(), iterator.Value())
			if err != nil {
				return nil, err
			}
			pageBytes += entry.Msgsize()
			if len(page.Entries) > 0 && (len(page.Entries) >= min(scan.Limit, maxPageEntries) || pageBytes > maxScanPageBytes || timer.isReplyDue()) {
				page.Truncated = true
				break
			}
			page.Entries = append(page.Entries, entry)
		}
		page.Cursor = append(page.Cursor[:0], iterator.Key()...)
	}
	return newPageReply(page), iterator.Err()
}

func readPartPage(view shardView, request *metadatarpc.Request) (*metadatarpc.Reply, error) {
	var page *metadatarpc.Page
	list := request.PartList
	uploadKey := getUploadKey(request.Bucket, request.Key, list.UploadID)
	err := visitEntries(view.snapshot, uploadKey, append(uploadKey[:len(uploadKey):len(uploadKey)], 0), false, func(_ []byte, upload *metadatarpc.Entry) error {
		page = &metadatarpc.Page{Upload: object.Upload{InitiatedAt: upload.Object.ModifiedAt, WrittenAt: upload.Object.WrittenAt, Attributes: upload.Object.Attributes}}
		return nil
	})
	if page == nil {
		return newStatusReply(metadatarpc.StatusNoSuchUpload), err
	}
	parts, truncated, err := readParts(view.snapshot, list.UploadID, max(list.AfterNumber, 0), max(list.Limit, 0))
	page.Truncated = truncated
	for _, part := range parts {
		if !list.IncludePieces {
			part.Object.Pieces = nil
		}
		page.Parts = append(page.Parts, object.Part{Number: part.PartNumber, Object: part.Object})
	}
	return newPageReply(page), err
}

func newStatusReply(status metadatarpc.Status) *metadatarpc.Reply {
	return &metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: status}}
}

func newPageReply(page *metadatarpc.Page) *metadatarpc.Reply {
	return &metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusOK}, Page: page}
}
