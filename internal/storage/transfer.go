package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// A chunk of fetchRecordCount records occupies the event loops and disks of both servers, and clients' small requests wait behind it.
	fetchRecordCount    = 32
	transferConcurrency = 8
	// deferralDuration exceeds the usual time to read and sync a chunk.
	deferralDuration = 100 * time.Millisecond
)

// errUnreadable means that a peer's disk failed a read. Unlike an invalid record, that record may be readable later.
var errUnreadable = errors.New("the server cannot read some records")

// transferClient moves records between this server and its peers, within the repair rate.
type transferClient struct {
	ctx              context.Context
	runtime          sched.Runtime
	endpoint         rpc.Endpoint
	options          *Options
	table            *replicaTable
	reader           *recordReader
	writer           *recordWriter
	transferThrottle *sched.Throttle
	// urgentCount counts the chunks that wait for the throttle and are not deferrable. deferredUntil, a value of Runtime.Now, covers the transfer of the last.
	urgentCount, deferredUntil atomic.Int64
}

// findLackingRecords returns the records of listed that v does not hold intact.
func (c *transferClient) findLackingRecords(v *volume, listed record.Set) record.Set {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	v.expectedBytes, v.isMeasured = max(v.expectedBytes, v.usedBytes+listed.Subtract(v.stored).GetCount()*record.Size), true
	return listed.Subtract(v.getIntactRecords())
}

// fetchRecords copies the selected records from source, and
// syncs them. It returns those that it got. It continues after errUnreadable, and stops at any other error.
func (c *transferClient) fetchRecords(v *volume, source rpc.Peer, selected record.Set) (fetched record.Set, err error) {
	chunks := selected.Split(fetchRecordCount)
	var mutex sync.Mutex
	var firstErr error
	_ = sched.RunParallel(c.runtime, len(chunks), transferConcurrency, func(index int) error {
		mutex.Lock()
		failed := firstErr != nil && !errors.Is(firstErr, errUnreadable)
		mutex.Unlock()
		if failed {
			return nil
		}
		valid, err := c.fetchChunk(v, source, chunks[index])
		mutex.Lock()
		defer mutex.Unlock()
		fetched.AddAll(valid)
		if firstErr == nil || err != nil && errors.Is(firstErr, errUnreadable) {
			firstErr = err
		}
		return nil
	})
	return fetched, firstErr
}

// waitForTurn returns once byteCount more bytes of v are within the rate. A copy that restores no replica gets none of that while other transfers use it.
func (c *transferClient) waitForTurn(v *volume, byteCount int64) {
	c.table.mutex.Lock()
	isDeferrable := !v.listed && !v.isRepairCopy
	c.table.mutex.Unlock()
	for isDeferrable && c.ctx.Err() == nil && (c.urgentCount.Load() > 0 || int64(c.runtime.Now()) < c.deferredUntil.Load()) {
		c.runtime.Sleep(deferralDuration)
	}
	if !isDeferrable {
		c.urgentCount.Add(1)
		defer c.urgentCount.Add(-1)
		defer func() { c.deferredUntil.Store(int64(c.runtime.Now() + deferralDuration)) }()
	}
	c.transferThrottle.WaitForBytes(byteCount)
}

func (c *transferClient) fetchChunk(v *volume, source rpc.Peer, chunk record.Range) (record.Set, error) {
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	c.waitForTurn(v, chunk.GetCount()*record.Size)
	request := &storagerpc.ReadRequest{Address: chunk.GetAddress(v.id), RecordCount: chunk.GetCount(), Unverified: true}
	reply, err := storagerpc.Read.WithLane(rpc.LaneBackground).Call(c.endpoint, source, c.options.PeerTimeout, request)
	if err != nil {
		return nil, err
	}
	defer reply.Data.Release()
	records := reply.Data.GetBytes()
	if expectedSize := chunk.GetCount() * record.Size; int64(len(records)) != expectedSize {
		return nil, fmt.Errorf("read %v on %s: reply has %d bytes, expected %d", request.Address, source, len(records), expectedSize)
	}
	valid, err := c.storeValidRecords(v, request.Address, records)
	if err != nil {
		return nil, err
	}
	if reply.Unreadable {
		return valid, fmt.Errorf("%w: server=%s %v", errUnreadable, source.Name, request.Address)
	}
	return valid, nil
}

// storeValidRecords syncs and returns the valid ones of records, which start at address.
func (c *transferClient) storeValidRecords(v *volume, address record.Address, records []byte) (record.Set, error) {
	valid := record.FindValid(records, address)
	for _, run := range valid {
		if err := c.storeFetchedRecords(v, run, records[(run.Start-address.Index)*record.Size:(run.End-address.Index)*record.Size]); err != nil {
			return nil, newLocalFault(err)
		}
	}
	return valid, nil
}

// storeFetchedRecords syncs run. It reads back the records that were damaged, since the disk may not retain them.
func (c *transferClient) storeFetchedRecords(v *volume, run record.Range, records []byte) error {
	var writeErr error
	written := c.runtime.NewSignal()
	c.table.mutex.Lock()
	rewritten := record.Set{run}.Intersect(v.damaged)
	err := c.writer.enqueueWrite(v, write{address: run.GetAddress(v.id), records: records, respond: func(_ *storagerpc.AppendReply, err error) {
		writeErr = err
		written.Notify()
	}})
	c.table.mutex.Unlock()
	if err != nil {
		return err
	}
	written.Wait(sched.Forever)
	if writeErr != nil {
		return writeErr
	}
	var invalid record.Set
	if len(rewritten) > 0 {
		var stored *buffer.Buffer
		stored, invalid, _ = c.reader.salvageRecords(v, run) // An unreadable record is invalid.
		stored.Release()
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.statistics.TransferredBytes += uint64(len(records))
	c.table.statistics.RepairedRecordCount += uint64(rewritten.Subtract(invalid).GetCount())
	v.lost = v.lost.Subtract(rewritten)
	c.table.markIntact(v, rewritten.Subtract(invalid))
	c.table.markDamaged(v, invalid)
	return nil
}

// sendRecords gives peer the valid records of chunk. After a read error it returns the others.
func (c *transferClient) sendRecords(v *volume, peer rpc.Peer, chunk record.Range) (unreadable record.Set, err error) {
	records, invalid, readErr := c.reader.salvageRecords(v, chunk)
	defer records.Release()
	if readErr != nil {
		unreadable = invalid
	}
	if invalid.GetCount() == chunk.GetCount() {
		return unreadable, nil
	}
	c.transferThrottle.WaitForBytes(chunk.GetCount() * record.Size)
	request := &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: records}, Address: chunk.GetAddress(v.id)}
	_, err = storagerpc.Restore.Call(c.endpoint, peer, c.options.PeerTimeout, request)
	return unreadable, err
}
