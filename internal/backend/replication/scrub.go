package replication

import (
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
)

// scrubber reads every value, the server's own records and the store's metadata from the device once per Options.ScrubPeriod.
// A read marks a damaged value, which the next merge repairs.
type scrubber struct {
	server *Server
	// storedPosition is on the disk, so that restarts do not keep the last groups from being verified.
	position, storedPosition backendrpc.ScrubPosition
	// metadataTime is the Runtime.Now from which the store's metadata is due. It is small, so each start verifies it.
	metadataTime time.Duration
}

func newScrubber(server *Server) *scrubber {
	b := &scrubber{server: server}
	if server.loadRecord(scrubKey, &b.position) != nil || int(b.position.Group) >= placement.GroupCount {
		b.position = backendrpc.ScrubPosition{}
	}
	b.storedPosition = b.position
	return b
}

// takeStep does the share of a pass that belongs to one Options.AntiEntropyInterval.
func (b *scrubber) takeStep() {
	s := b.server
	if now := s.endpoint.Runtime.Now(); now >= b.metadataTime {
		b.metadataTime = now + s.options.ScrubPeriod
		s.store.ScrubMetadata()
		s.records.scrubRecords()
	}
	// A restart forgets which values are corrupt, so the stored position passes them only after their repair.
	if b.position != b.storedPosition && s.countKeys().corruptValues == 0 {
		record := encodeRecord(scrubKey, &b.position)
		b.storedPosition, record.Remove = b.position, b.position == backendrpc.ScrubPosition{}
		_ = s.store.Commit(backend.ClassControl, []localstore.Mutation{record}) // Commit reports the error.
	}
	b.verifyValues(int(1 + s.countKeys().values*s.options.AntiEntropyInterval.Milliseconds()/s.options.ScrubPeriod.Milliseconds()))
}

// verifyValues stops after remainingCount values, or at the end of a pass.
func (b *scrubber) verifyValues(remainingCount int) {
	s := b.server
	for remainingCount > 0 && s.ctx.Err() == nil {
		replica := s.groups[b.position.Group]
		var keys []string
		b.position.Start = replica.scanPage(b.position.Start, func(key string, state keyState) bool {
			if len(keys) < remainingCount && state.stamp.HasValue() {
				keys = append(keys, key)
				return true
			}
			return len(keys) < remainingCount
		})
		for _, key := range keys {
			_, value, _ := s.readRecord(replica, key, s.store.ReadUncached)
			value.Release()
		}
		if remainingCount -= len(keys); b.position.Start == "" {
			if b.position.Group = (b.position.Group + 1) % uint16(placement.GroupCount); b.position.Group == 0 {
				return
			}
		}
	}
}
