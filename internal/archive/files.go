package archive

import "tenure/internal/archive/store"

// ListRunFiles returns the use of each file that run needs.
func ListRunFiles(source store.Store, run *Run) ([]FileUse, error) {
	var listed fileList
	if err := decodeSpan(source, run.Files, &listed); err != nil {
		return nil, err
	}
	return append(listed.Files, FileUse{File: run.Files.File, End: run.Files.GetEnd(), LiveBytes: run.Files.Length}), nil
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
