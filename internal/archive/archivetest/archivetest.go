// Package archivetest reads whole restore points, for tests.
package archivetest

import (
	"fmt"
	"io"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// Object is a version and its bytes.
type Object struct {
	*object.Object
	Body   []byte
	IsLost bool
}

// ReadObjects returns the objects that a client could read at point. It fails if one is in the wrong shard, or lacks a part of its body.
func ReadObjects(source store.Store, point *archive.Point) (map[object.Name]Object, error) {
	objects := map[object.Name]Object{}
	for shard := range point.Shards {
		iterator := archive.NewIterator(source, point.Shards[shard].Runs)
		for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
			entry := iterator.GetEntry()
			key, version, err := point.FindObject(entry)
			if err != nil {
				return nil, err
			} else if version == nil {
				continue
			}
			body, err := io.ReadAll(archive.OpenBody(source, entry.Body))
			if err != nil {
				return nil, err
			}
			if int64(len(body)) != version.Size && !entry.IsLost || point.Map.GetShardID(entry.Bucket, key) != clustermap.ShardID(shard) {
				return nil, fmt.Errorf("key=%q of size=%d has %d bytes, in shard %d", key, version.Size, len(body), shard)
			}
			objects[object.Name{Bucket: point.Map.FindBucket(entry.Bucket).Name, Key: key}] = Object{version, body, entry.IsLost}
		}
		if err := iterator.Err(); err != nil {
			return nil, err
		}
	}
	return objects, nil
}
