package collector

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/extent"
)

// DeleteLost asks the owner of entry to delete that version, of which piece is lost (R2). It returns false if the
// version is no longer current, or if the owner can read piece. It is safe to repeat after an error.
func DeleteLost(endpoint rpc.Endpoint, current *clustermap.Map, entry *metadatarpc.Entry, piece object.Piece, timeout time.Duration) (bool, error) {
	shard := current.GetShardID(entry.Bucket, entry.Key)
	owner := current.FindMember(current.Shards[shard].Owner)
	if owner == nil {
		return false, fmt.Errorf("%w: shard %d has no owner", object.ErrUnavailable, shard)
	}
	reply, err := deleteLost.Call(endpoint, owner.GetPeer(), timeout, &lostRequest{Entry: *entry, Piece: piece})
	return err == nil && reply.IsDeleted, err
}

// handleDeleteLost reads the piece itself, so that the loss is proven at the time of the delete.
func (e *environment) handleDeleteLost(request *lostRequest) (*lostReply, error) {
	body, err := e.Data.Open([]object.Piece{request.Piece}, 0, request.Piece.Length)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
		_ = body.Close()
	}
	if errors.Is(err, object.ErrDataLost) {
		if err = e.deleteLostEntry(&request.Entry, request.Piece, "fsck"); err == nil {
			return &lostReply{IsDeleted: true}, nil
		}
	}
	if errors.Is(err, metadata.ErrEntryChanged) || errors.Is(err, extent.ErrGone) {
		err = nil
	}
	return &lostReply{}, err
}

// deleteLostEntry requires that a read of piece has returned object.ErrDataLost.
func (e *environment) deleteLostEntry(entry *metadatarpc.Entry, piece object.Piece, initiator string) error {
	err := e.Owner.DeleteLost(entry, piece)
	if err == nil {
		e.Logger.Warn("deleted a version whose data is lost", "initiator", initiator, "bucket_id", entry.Bucket, "key", entry.Key,
			"etag", entry.Object.ETag.String(), "upload_id", entry.UploadID, "part_number", entry.PartNumber, "volume", piece.Volume)
	}
	return err
}

// isCache reports whether the objects of bucket may be removed at any time.
func isCache(current *clustermap.Map, id clustermap.BucketID) bool {
	bucket := current.FindBucket(id)
	return bucket != nil && bucket.Limits.CacheBytes > 0
}

func isLostVolume(current *clustermap.Map, id clustermap.VolumeID) bool {
	volume := current.FindVolume(id)
	return volume != nil && volume.Lost
}
