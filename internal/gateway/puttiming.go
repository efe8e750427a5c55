package gateway

import (
	"time"

	"tenure/internal/platform/latency"
)

// putsPerTimedPut keeps the loops from contending for the counters.
const putsPerTimedPut = 16

// PutTiming describes a sample of the small puts that startCommit sent to an owner.
type PutTiming struct {
	// Total is the sum of the stages.
	Total latency.Snapshot
	// These hold the time in each stage, for each bucket of Total.
	AdmissionSums, StorageSums, OwnerSums []time.Duration
}

type putHistograms struct {
	total                     latency.Histogram
	admission, storage, owner latency.Stage
}

// recordPutTiming derives the start of write from the deadline of its first call, so a put that is not sampled reads no clock.
func (g *Gateway) recordPutTiming(write *pendingWrite) {
	if write.sentDeadline == 0 || write.Object.Creator.ID[len(write.Object.Creator.ID)-1]%putsPerTimedPut != 0 {
		return
	}
	histograms, total := &g.putHistograms, g.endpoint.Runtime.Now()-(write.sentDeadline-requestTimeout)
	histograms.total.Record(total)
	histograms.admission.Record(write.admissionWait, total)
	histograms.storage.Record(write.storageWait, total)
	histograms.owner.Record(total-write.admissionWait-write.storageWait, total)
}

// GetPutTiming returns the counts so far.
func (g *Gateway) GetPutTiming() PutTiming {
	histograms := &g.putHistograms
	return PutTiming{
		Total:         histograms.total.GetSnapshot(),
		AdmissionSums: histograms.admission.ListSums(), StorageSums: histograms.storage.ListSums(), OwnerSums: histograms.owner.ListSums(),
	}
}
