package archive

import (
	"maps"
	"math"
	"slices"

	"tenure/internal/archive/store"
)

// ListRunFiles returns the uses of the files that run needs. A file of blocks may have several.
func ListRunFiles(source store.Store, run *Run) (uses []FileUse, err error) {
	for span := &run.Files; span != nil; {
		var listed fileList
		if err := decodeSpan(source, *span, &listed); err != nil {
			return nil, err
		}
		uses, span = append(append(uses, listed.Files...), FileUse{File: span.File, End: span.GetEnd(), LiveBytes: span.Length}), listed.Next
	}
	return uses, nil
}

// ListFiles returns the least size of each file that point needs, apart from the header and its own.
func ListFiles(source store.Store, point *Point) (map[FileID]int64, error) {
	sizes := map[FileID]int64{}
	for _, shard := range point.Shards {
		for index := range shard.Runs {
			if err := addRunFiles(sizes, source, &shard.Runs[index]); err != nil {
				return nil, err
			}
		}
	}
	return sizes, nil
}

// ListMissingFiles returns, in ascending order, the files that point needs and that are absent or too short, or have a damaged file list. It reads no body.
func ListMissingFiles(source store.Store, point *Point) ([]FileID, error) {
	sizes := map[FileID]int64{}
	for _, shard := range point.Shards {
		for index := range shard.Runs {
			if err := addRunFiles(sizes, source, &shard.Runs[index]); IsDamage(err) {
				sizes[shard.Runs[index].Files.File] = math.MaxInt64
			} else if err != nil {
				return nil, err
			}
		}
	}
	for _, kind := range []FileKind{FilePack, FileRuns} {
		err := store.VisitFiles(source, filePrefixes[kind], func(file store.File) error {
			if id, isValid := parseFileName(kind, file.Name); isValid && file.SizeBytes >= sizes[id] {
				delete(sizes, id)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Keys(sizes), compareFiles), nil
}

func addRunFiles(sizes map[FileID]int64, source store.Store, run *Run) error {
	uses, err := ListRunFiles(source, run)
	for _, use := range uses {
		sizes[use.File] = max(sizes[use.File], use.End)
	}
	return err
}
