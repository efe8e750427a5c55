package archive

import "tenure/internal/archive/store"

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
			uses, err := ListRunFiles(source, &shard.Runs[index])
			if err != nil {
				return nil, err
			}
			for _, use := range uses {
				sizes[use.File] = max(sizes[use.File], use.End)
			}
		}
	}
	return sizes, nil
}
