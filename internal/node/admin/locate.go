package admin

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
)

// The states of a Copy.
const (
	CopyGood        = "good"
	CopyDamaged     = "damaged"
	CopyUnreachable = "unreachable"
	// CopyLost is a copy that is missing or damaged, and that only a server which is declared lost could supply (R2).
	CopyLost = "lost"
	// CopyPending is a copy that the bucket should have, and that no server has been given yet.
	CopyPending = "pending"
)

// Location names a key's owner, and its current version if it has one.
type Location struct {
	Bucket  string             `json:"bucket"`
	Key     string             `json:"key"`
	Shard   clustermap.ShardID `json:"shard"`
	Owner   string             `json:"owner"`
	Epoch   clustermap.Version `json:"epoch"`
	Version *Version           `json:"version"`
}

// Version is the current version of a key.
type Version struct {
	ETag       string    `json:"etag"`
	SizeBytes  int64     `json:"size_bytes"`
	ModifiedAt time.Time `json:"modified_at"`
	RequestID  string    `json:"request_id"`
	// Writer is the ID of the access key, or the role and the job, that wrote the version, or empty if format 1 stored it.
	Writer string  `json:"writer"`
	Pieces []Piece `json:"pieces"`
}

// Piece is a verified pointer.
type Piece struct {
	Volume      clustermap.VolumeID `json:"volume"`
	Extent      string              `json:"extent"`
	Offset      int64               `json:"offset"`
	LengthBytes int64               `json:"length_bytes"`
	Copies      []Copy              `json:"copies"`
}

// Copy is the state of a Piece on one storage server.
type Copy struct {
	Server string `json:"server"`
	State  string `json:"state"`
	Error  string `json:"error,omitempty"`
}

// Locate asks the owner of key for its current version, and reads every copy of each piece.
func (c *Client) Locate(bucketName, key string) (*Location, error) {
	bucket, current, err := c.FindBucket(bucketName)
	if err != nil {
		return nil, err
	}
	location := &Location{Bucket: bucketName, Key: key, Shard: current.GetShardID(bucket.ID, key)}
	reply, err := c.callOwner(location.Shard, &metadatarpc.Request{Bucket: bucket.ID, Key: key, Lookup: &metadatarpc.Lookup{IncludeWriter: true}})
	current = c.Watcher.GetMap()
	shard := current.Shards[location.Shard]
	location.Owner, location.Epoch = getMemberName(current, shard.Owner), shard.Epoch
	if errors.Is(err, object.ErrNoSuchKey) {
		return location, nil
	} else if err != nil {
		return nil, fmt.Errorf("ask owner %q: %w", location.Owner, err)
	}
	var found object.Object
	if err := found.UnmarshalStored(reply.Object); err != nil {
		return nil, fmt.Errorf("decode the version of %q: %w", key, err)
	}
	location.Version = &Version{
		ETag: found.ETag.String(), SizeBytes: found.Size, ModifiedAt: time.UnixMilli(found.ModifiedAt).UTC(),
		RequestID: hex.EncodeToString(found.Creator.ID[:]), Writer: found.FormatWriter(reply.Writer), Pieces: make([]Piece, len(found.Pieces)),
	}
	return location, sched.RunParallel(c.Endpoint.Runtime, len(found.Pieces), 4, func(index int) (err error) {
		location.Version.Pieces[index], err = c.verifyPiece(found.Pieces[index], bucket.ID)
		return err
	})
}

func getMemberName(current *clustermap.Map, incarnation clustermap.IncarnationID) string {
	if member := current.FindMember(incarnation); member != nil {
		return member.Name
	}
	return ""
}

func (c *Client) verifyPiece(pointer object.Piece, bucket clustermap.BucketID) (Piece, error) {
	piece := Piece{Volume: pointer.Volume, Extent: fmt.Sprintf("%016x", pointer.Extent), Offset: pointer.Offset, LengthBytes: pointer.Length}
	copies, err := c.Data.VerifyPiece(pointer)
	if errors.Is(err, extent.ErrGone) || errors.Is(err, object.ErrDataLost) {
		copies = slices.Repeat([]extent.CopyStatus{{Err: err}}, clustermap.MinReplicaCount)
	} else if err != nil {
		return piece, err
	}
	piece.Copies = make([]Copy, len(copies))
	for index, status := range copies {
		piece.Copies[index] = Copy{Server: status.Server, State: CopyGood}
		if status.Err != nil {
			piece.Copies[index].State, piece.Copies[index].Error = CopyUnreachable, status.Err.Error()
		}
		if errors.Is(status.Err, extent.ErrCorrupt) || errors.Is(status.Err, extent.ErrGone) {
			piece.Copies[index].State = CopyDamaged
		} else if errors.Is(status.Err, object.ErrDataLost) {
			piece.Copies[index].State = CopyLost
		}
	}
	if piece.countCopies(CopyGood) > 0 && len(copies) < c.Watcher.GetMap().GetCopyCount(bucket) {
		piece.Copies = append(piece.Copies, Copy{State: CopyPending, Error: "repair has yet to add this copy"})
	}
	piece.addFormerCopies(c.Watcher.GetMap())
	return piece, nil
}

// addFormerCopies keeps p from counting as lost while a former server of its volume, which is not declared lost, may hold it (R27).
func (p *Piece) addFormerCopies(current *clustermap.Map) {
	volume := current.FindVolume(p.Volume)
	if volume == nil || !p.hasOnlyCopies(CopyDamaged) {
		return
	}
	for _, name := range volume.FormerServers {
		if server := current.FindStorageServer(name); server != nil && !server.Lost {
			p.Copies = append(p.Copies, Copy{Server: name, State: CopyUnreachable, Error: "the replicas have yet to merge the records of this former server"})
		}
	}
}

func (p *Piece) countCopies(state string) (count int) {
	for _, replica := range p.Copies {
		if replica.State == state {
			count++
		}
	}
	return count
}

// hasOnlyCopies reports whether the piece was verified, and each of its copies has state.
func (p *Piece) hasOnlyCopies(state string) bool {
	return len(p.Copies) > 0 && p.countCopies(state) == len(p.Copies)
}
