package storage

import (
	"slices"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// maxGroupBytes ends a group, so that a backlog is acknowledged steadily.
const maxGroupBytes = 2 << 20

// write is a run of valid records that waits for the disk.
type write struct {
	address record.Address
	records []byte
	// attachment holds the records of a gateway's append, and is nil for a transfer.
	attachment     *buffer.Buffer
	deadline       rpc.Deadline
	mayUseHeadroom bool
	// respond is called without replicaTable.mutex, after the records are durable or have failed.
	respond func(*storagerpc.AppendReply, error)
}

// isAppend reports whether the write is a gateway's, which a seal must wait for.
func (w *write) isAppend() bool { return w.attachment != nil }

func (w *write) getMemoryBytes() int64 { return int64(buffer.GetCapacity(len(w.records))) }

func (w *write) getOffset() int64 { return w.address.Index * record.Size }

func (w *write) getEndOffset() int64 { return w.getOffset() + int64(len(w.records)) }

func (w *write) finish(reply *storagerpc.AppendReply, err error) {
	w.attachment.Release()
	w.respond(reply, err)
}

// writeQueue holds the writes that wait for one extent. One task drains it, one group at a
// time, so that an error is reported to exactly the writes that it may have lost.
type writeQueue struct {
	drainTask func()
	// tail is nil unless the extent's first write was an append.
	tail *extentTail

	// replicaTable.mutex guards writes and isDraining.
	writes     []write
	isDraining bool

	// group and buffers belong to the draining task. The writes of group are adjacent in the file.
	group   []write
	buffers [][]byte
}

func newWriteQueue(isForAppends bool) *writeQueue {
	if isForAppends {
		return &writeQueue{tail: newExtentTail()}
	}
	return &writeQueue{}
}

// takeGroup moves the oldest write, and the later ones that continue it, to q.group. It returns false if there is none.
func (q *writeQueue) takeGroup() bool {
	clear(q.group)
	q.group = q.group[:0]
	q.writes = slices.DeleteFunc(q.writes, func(next write) bool {
		if len(q.group) > 0 {
			if end := q.group[len(q.group)-1].getEndOffset(); next.getOffset() != end || end-q.group[0].getOffset() >= maxGroupBytes {
				return false
			}
		}
		q.group = append(q.group, next)
		return true
	})
	return len(q.group) > 0
}

// hasGroupExpired reports whether no caller waits for q.group any longer.
func (q *writeQueue) hasGroupExpired(now time.Duration) bool {
	return !slices.ContainsFunc(q.group, func(next write) bool { return !next.deadline.HasExpired(now) })
}

// writeGroup stores q.group with one disk operation.
func (q *writeQueue) writeGroup(file File, maxPrewriteBytes int64) error {
	q.buffers = q.buffers[:0]
	for _, next := range q.group {
		q.buffers = append(q.buffers, next.records)
	}
	if q.tail != nil {
		q.buffers = q.tail.appendZeros(q.buffers, q.group, maxPrewriteBytes)
	}
	defer clear(q.buffers)
	return file.Write(q.group[0].getOffset(), q.buffers...)
}
