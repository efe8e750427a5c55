// Package commitlog implements the log of one metadata server incarnation:
// commit by writing and then checking a fence (R4-R7), and seal and replay by
// other servers (R9, R10).
package commitlog

import (
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/platform/envelope"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple header Checkpoint Range
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:ignore batch record
//msgp:limit arrays:65536

const (
	formatVersion = 1
	fenceKey      = "fence"
	batchPrefix   = "log/"
)

// NoReplay is the ReplayStart of a final checkpoint, which no decision follows.
const NoReplay = math.MaxUint64

// MaxInheritedCount bounds Checkpoint.Inherited, and so the replay of a shard whose successive owners fail before their first flush.
const MaxInheritedCount = 3

// Checkpoint is a shard's manifest and the position from which its decisions must be replayed.
type Checkpoint struct {
	clustermap.Checkpoint
	// ReplayStart is the first batch that may hold a decision that Manifest lacks.
	// Replaying a decision that Manifest has is harmless.
	ReplayStart uint64
	// Inherited lists, oldest first, the batches of sealed logs that hold earlier decisions which Manifest lacks (R10).
	Inherited []Range
}

// Range is the batches from First through Last of one sealed log.
type Range struct {
	Incarnation clustermap.IncarnationID
	First, Last uint64
}

type header struct {
	Sequence uint64
	// Committed is the highest committed sequence when the batch was built.
	Committed uint64
	// ReplayStart is the lowest batch that a replay through this batch needs.
	ReplayStart uint64
	// TableSequence is the latest batch that carries Table, or 0 if none does.
	TableSequence uint64
	// Table holds the latest checkpoint of every shard, if TableSequence equals Sequence.
	Table []Checkpoint
	// Witnesses has each list that may hold an unobserved copy of this batch or an earlier one, or get that of the next (R35).
	Witnesses []logwitness.List
	// Boots names the backend processes that stored the log before the batch was closed. It is zero without Witnesses.
	Boots backendrpc.BootToken
}

type record struct {
	shard   clustermap.ShardID
	payload []byte
}

type batch struct {
	header
	records []record
}

func getPartition(incarnation clustermap.IncarnationID) backend.Partition {
	return backend.Partition{Class: backend.ClassLog, Name: incarnation.String()}
}

func getBatchKey(sequence uint64) string { return batchPrefix + backend.EncodeDescending(sequence) }

func appendRecord(records []byte, shard clustermap.ShardID, payload []byte) []byte {
	return msgp.AppendBytes(msgp.AppendUint16(records, uint16(shard)), payload)
}

func encodeBatch(batchHeader *header, records []byte) []byte {
	encodedHeader, err := batchHeader.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("encode header of batch %d: %v", batchHeader.Sequence, err))
	}
	return envelope.Wrap(formatVersion, encodedHeader, records)
}

// decodeBatch returns a batch whose records alias value.
func decodeBatch(sequence uint64, value []byte) (*batch, error) {
	var decoded batch
	remaining, err := envelope.Unwrap(formatVersion, value)
	if err == nil {
		remaining, err = decoded.UnmarshalMsg(remaining)
	}
	for err == nil && len(remaining) > 0 {
		var shard uint16
		var payload []byte
		if shard, remaining, err = msgp.ReadUint16Bytes(remaining); err == nil {
			payload, remaining, err = msgp.ReadBytesZC(remaining)
			decoded.records = append(decoded.records, record{clustermap.ShardID(shard), payload})
		}
	}
	if err == nil && decoded.Sequence != sequence {
		err = fmt.Errorf("%w: header has sequence %d", envelope.ErrCorrupt, decoded.Sequence)
	}
	if err != nil {
		return nil, fmt.Errorf("decode batch %d: %w", sequence, err)
	}
	return &decoded, nil
}
