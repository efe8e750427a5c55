package valuelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// countingDirectory counts its open readers.
type countingDirectory struct {
	Directory
	openCount int
}

type countedReader struct {
	Reader
	directory *countingDirectory
}

func (d *countingDirectory) OpenReader(name string) (Reader, int64, error) {
	reader, size, err := d.Directory.OpenReader(name)
	if err != nil {
		return nil, 0, err
	}
	d.openCount++
	return &countedReader{reader, d}, size, nil
}

func (r *countedReader) Close() error {
	r.directory.openCount--
	return r.Reader.Close()
}

func TestReadsKeepOnlyMaxOpenReadersOpen(t *testing.T) {
	directory, options := &countingDirectory{Directory: newSimulatedDisk()}, getManualOptions()
	options.MaxOpenReaders = 3
	log, err := Open(directory, sched.NewSystem(), &testMonitor{}, options)
	require.NoError(t, err)
	for round := range 3 {
		expected := map[string]string{}
		for index := range 10 * testSegmentBytes / blockBytes {
			key := fmt.Sprint("key", index)
			expected[key] = fmt.Sprint("value", round)
			putValue(t, log, key, expected[key])
		}
		contents, err := readContents(log)
		require.NoError(t, err)
		require.Equal(t, expected, contents)
		require.Equal(t, options.MaxOpenReaders, directory.openCount)
		reclaimAllSpace(t, log)
	}
	require.NoError(t, log.Close())
	require.Zero(t, directory.openCount)
}
