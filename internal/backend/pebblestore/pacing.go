package pebblestore

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A table or blob file may grow by baseBytesPerSecond, plus creditFactor times what the database commits
	// meanwhile. So a flush of one memtable ends before the next is half full, whatever the rate of commits.
	baseBytesPerSecond = 16 << 20
	creditFactor       = 2
	pacingInterval     = 5 * time.Millisecond
)

// writePacer spreads the flushes and compactions of one database over time. Unpaced, all three
// replicas write a memtable at the same moment, and every sync waits behind it. See journal/tail-latency.md.
type writePacer struct {
	// isEnabled is clear while the database opens or closes, when no commit competes.
	isEnabled atomic.Bool
	// isStalled is set while commits wait for a flush or a compaction. They then give no credit, so pacing would prolong the wait.
	isStalled      atomic.Bool
	committedBytes atomic.Int64
}

// trackWriteStalls makes listener maintain isStalled.
func (p *writePacer) trackWriteStalls(listener *pebble.EventListener) {
	listener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { p.isStalled.Store(true) }
	listener.WriteStallEnd = func() { p.isStalled.Store(false) }
}

// getAllowance returns a byte count that grows at the permitted rate.
func (p *writePacer) getAllowance(elapsed time.Duration) int64 {
	return int64(elapsed.Seconds()*baseBytesPerSecond) + creditFactor*p.committedBytes.Load()
}

type pacingFileSystem struct {
	vfs.FS
	pacer *writePacer
}

func (f pacingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	return &pacedFile{File: file, pacer: f.pacer, creationTime: time.Now(), usedAllowance: f.pacer.getAllowance(0)}, nil
}

type pacedFile struct {
	vfs.File
	pacer         *writePacer
	creationTime  time.Time
	usedAllowance int64
}

func (f *pacedFile) Write(data []byte) (int, error) {
	for f.pacer.isEnabled.Load() && !f.pacer.isStalled.Load() && f.usedAllowance > f.pacer.getAllowance(time.Since(f.creationTime)) {
		time.Sleep(pacingInterval)
	}
	f.usedAllowance += int64(len(data))
	return f.File.Write(data)
}
