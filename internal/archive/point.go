package archive

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/envelope"
)

const (
	rangeObject       = 'o'
	bucketPrefixBytes = 5
)

// Errors of the functions that read an archive, besides those of package store. Each is wrapped with the name of the file.
var (
	ErrDamaged      = errors.New("the file is damaged")
	ErrLaterRelease = errors.New("a later release of Tenure wrote the file; use that release or a newer one")
)

// IsDamage reports whether err means that the archive lacks bytes which it should have, and not that it could not be reached.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrTruncated)
}

// ComputeSecretCheck returns a value by which a restore recognizes clusterSecret.
func ComputeSecretCheck(clusterSecret []byte) []byte {
	digest := hmac.New(sha256.New, clusterSecret)
	digest.Write([]byte("tenure archive secret check v1"))
	return digest.Sum(nil)
}

func writeRecord(target store.Store, name string, clusterVersion uint32, record msgp.Marshaler) error {
	payload, err := record.MarshalMsg(msgp.AppendUint32(nil, clusterVersion))
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return target.Put(name, envelope.Wrap(formatVersion, payload))
}

func readRecord(source store.Store, name string, record msgp.Unmarshaler) (clusterVersion uint32, err error) {
	content, err := source.Get(name, 0, 0)
	if err != nil {
		return 0, err
	}
	payload, err := envelope.Unwrap(formatVersion, content)
	if err == nil {
		clusterVersion, payload, err = msgp.ReadUint32Bytes(payload)
	}
	if errors.Is(err, envelope.ErrUnsupportedVersion) || clusterVersion > uint32(clusterversion.GetSupported().Max) {
		return 0, fmt.Errorf("read %s of format=%d cluster_version=%d: %w", name, content[0], clusterVersion, ErrLaterRelease)
	}
	if err == nil {
		_, err = record.UnmarshalMsg(payload)
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w: %w", name, ErrDamaged, err)
	}
	return clusterVersion, nil
}

// WriteHeader stores header.
func WriteHeader(target store.Store, clusterVersion uint32, header *Header) error {
	return writeRecord(target, HeaderName, clusterVersion, header)
}

// ReadHeader returns store.ErrNotFound if source is no archive.
func ReadHeader(source store.Store) (*Header, error) {
	var header Header
	if _, err := readRecord(source, HeaderName, &header); err != nil {
		return nil, err
	}
	return &header, nil
}

// WritePoint stores point as name, which is that of a PointID or of a FileHead. clusterVersion was active after its data was read.
func WritePoint(target store.Store, name string, clusterVersion uint32, point *Point) error {
	return writeRecord(target, name, clusterVersion, point)
}

// ListPoints returns the restore points, oldest first. It reads none of them.
func ListPoints(source store.Store) (ids []PointID, err error) {
	err = store.VisitFiles(source, pointPrefix, func(file store.File) error {
		if id, isValid := parsePointName(file.Name); isValid {
			ids = append(ids, id)
		}
		return nil
	})
	slices.SortFunc(ids, func(left, right PointID) int {
		return cmp.Or(cmp.Compare(left.Round, right.Round), cmp.Compare(left.Time, right.Time))
	})
	return slices.Compact(ids), err
}

// ReadPoint returns a restore point, and the cluster version that its entries and its map may need.
func ReadPoint(source store.Store, id PointID) (point *Point, clusterVersion uint32, err error) {
	point, clusterVersion, err = readPoint(source, id.GetName(), id.Round)
	if err == nil && (!point.IsConsistent || point.GetID() != id) {
		return nil, 0, fmt.Errorf("read %s: %w: it holds another restore point, or none", id.GetName(), ErrDamaged)
	}
	return point, clusterVersion, err
}

// ReadHead is ReadPoint for a file of kind FileHead.
func ReadHead(source store.Store, id FileID) (point *Point, clusterVersion uint32, err error) {
	return readPoint(source, id.GetName(), id.Round)
}

func readPoint(source store.Store, name string, round clustermap.Version) (*Point, uint32, error) {
	var point Point
	clusterVersion, err := readRecord(source, name, &point)
	if err != nil {
		return nil, 0, err
	}
	if point.Round != round || len(point.Shards) == 0 || len(point.Shards) != len(point.Map.Shards) {
		return nil, 0, fmt.Errorf("read %s: %w: it has round=%d and shard_count=%d", name, ErrDamaged, point.Round, len(point.Shards))
	}
	return &point, clusterVersion, nil
}

// IncludesBucket reports whether the entries of a bucket are part of p. Those of clustermap.NoBucket always are.
func (p *Point) IncludesBucket(id clustermap.BucketID) bool {
	_, isListed := slices.BinarySearch(p.Buckets, id)
	return isListed || id == clustermap.NoBucket
}

// GetObjectKey returns the Entry.Key of an object. That of a prefix precedes those of all objects under it.
func GetObjectKey(bucket clustermap.BucketID, key string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{rangeObject}, uint32(bucket)), key...)
}

// FindObject decodes entry. It returns a nil version unless that is an object which a client could read at p.
func (p *Point) FindObject(entry *Entry) (key string, version *object.Object, err error) {
	if entry.Kind != KindSet || len(entry.Key) < bucketPrefixBytes || entry.Key[0] != rangeObject || !p.IncludesBucket(entry.Bucket) {
		return "", nil, nil
	}
	key, version = string(entry.Key[bucketPrefixBytes:]), &object.Object{}
	if err := version.UnmarshalStored(entry.Value); err != nil {
		return "", nil, fmt.Errorf("decode the archived object %q of bucket ID=%d: %w", key, entry.Bucket, err)
	}
	if cutoff, _ := clustermap.GetCutoff(&p.Map, entry.Bucket, key); version.WrittenAt < cutoff {
		return "", nil, nil
	}
	return key, version, nil
}
