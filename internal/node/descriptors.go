package node

import (
	"fmt"
	"math"
	"syscall"

	"tenure/internal/platform/rpc"
)

const (
	// baseDescriptorCount covers listeners, logs, and the connections of monitoring and administration.
	baseDescriptorCount = 64
	// minDiskServerFileLimit leaves a storage or backend server a few files beside the connections of the smallest cluster.
	minDiskServerFileLimit = 96
)

func readOpenFileLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}

// fitFileCache lowers the number of data files that a storage or backend server keeps open to its share of the limit of open files.
func (p *process) fitFileCache(maxOpenFiles *int) error {
	fileLimit, err := readOpenFileLimit()
	if err != nil {
		return err
	}
	if fileLimit < minDiskServerFileLimit {
		return fmt.Errorf("the limit of %d open files is too low for a %s server, which needs %d; raise it with `ulimit -n` or LimitNOFILE",
			fileLimit, p.self.Role, minDiskServerFileLimit)
	}
	if fileCount := computeFileShare(fileLimit, len(p.settings.Nodes)); fileCount < *maxOpenFiles {
		*maxOpenFiles = fileCount
		p.Logger.Info("the limit of open files lowers the number of data files that stay open", "open_file_limit", fileLimit, "max_open_files", fileCount)
	}
	return nil
}

// computeFileShare leaves at least half of the descriptors to connections, since nodes may join later, and each event loop of a caller has its own.
func computeFileShare(fileLimit, nodeCount int) int {
	sharedCount := fileLimit - baseDescriptorCount
	return max(sharedCount/8, min(sharedCount/2, sharedCount-int(rpc.LaneCount)*nodeCount))
}
