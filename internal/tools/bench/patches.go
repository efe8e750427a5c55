package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"tenure/internal/tools/s3client"
)

const (
	// slotBytes is the size of one member of the patched manifest, `"00a1f":1000042,`.
	slotBytes = 16
	// A counter keeps its 7 digits, so the manifest keeps its size.
	firstCounter, counterDigits = 1_000_000, 7
	maximumPatchedBytes         = 4 << 20
	// patchReadRatio is the share of operations that read the whole manifest.
	patchReadRatio = 0.002
)

func (o *Options) hasPatches() bool { return o.Workload == WorkloadPatches || o.PatchRate > 0 }

// GetPatchedKey returns the key of the manifest that the run patches.
func (o *Options) GetPatchedKey() string {
	return fmt.Sprintf("%spatched-%d.json", manifestPrefix, o.Seed)
}

// getMinimumPatchedBytes leaves a slot for each client.
func (o *Options) getMinimumPatchedBytes() int {
	if !o.hasPatches() {
		return 0
	}
	return slotBytes * (o.ClientCount + 1)
}

// patchedManifest is one JSON object of counters, called slots, which the processes of a run divide among them.
// A patch increments one slot, and first tests that it holds the number of patches acknowledged for it.
// So a patch that is lost or applied twice makes its own retry, the slot's next patch or the final read fail.
type patchedManifest struct {
	key       string
	slotCount int
	// idle holds this process's slots that have no patch in flight.
	idle chan int
	// acknowledgedCounts is indexed by slot.
	acknowledgedCounts []atomic.Int64
	// sentCounts exceeds acknowledgedCounts by 1 while a patch is in flight or has an unknown outcome.
	sentCounts []atomic.Int64
}

func newPatchedManifest(options *Options) *patchedManifest {
	count := (options.PatchedBytes - 1) / slotBytes
	m := &patchedManifest{
		key: options.GetPatchedKey(), slotCount: count,
		idle: make(chan int, count), acknowledgedCounts: make([]atomic.Int64, count), sentCounts: make([]atomic.Int64, count),
	}
	for slot := options.ClientIndex; slot < count; slot += options.ClientCount {
		m.idle <- slot
	}
	return m
}

func appendSlot(body []byte, slot int, count int64) []byte {
	separator := byte(',')
	if slot == 0 {
		separator = '{'
	}
	return fmt.Appendf(append(body, separator), `"%05x":%d`, slot, firstCounter+count)
}

func (m *patchedManifest) createManifest(w *worker, _ uint64) {
	w.body = w.body[:0]
	for slot := range m.slotCount {
		w.body = appendSlot(w.body, slot, 0)
	}
	w.createSharedKey(m.key, append(w.body, '}'))
}

func (m *patchedManifest) runOperation(w *worker) {
	if w.random.Float64() < patchReadRatio {
		m.readManifest(w)
		return
	}
	slot := <-m.idle
	defer func() { m.idle <- slot }()
	count := m.acknowledgedCounts[slot].Load()
	m.sentCounts[slot].Store(count + 1)
	w.body = fmt.Appendf(w.body[:0], `[{"op":"test","path":"/%05x","value":%d},{"op":"replace","path":"/%05[1]x","value":%[3]d}]`, slot, firstCounter+count, firstCounter+count+1)
	request := s3client.NewPatch(m.key, w.body)
	// After a failed request, the slot's next patch is the same request again.
	request.ID = fmt.Sprintf("%d-%d", slot, count)
	if !w.sendRequest(operationPatch, request) {
		return
	}
	firstStatus, firstETag := w.response.Status, w.response.ETag
	if w.random.Float64() < w.options.LostReplyRatio && !w.repeatRequest(request) {
		return
	}
	var violation error
	if firstStatus != http.StatusOK || w.response.Status != http.StatusOK || w.response.ETag != firstETag {
		violation = fmt.Errorf("patch %d of slot %05x in %q was lost or applied twice: it got status %d and ETag %q, and finally status %d and ETag %q",
			count, slot, m.key, firstStatus, firstETag, w.response.Status, w.response.ETag)
	}
	if w.finishRequest(violation) {
		m.acknowledgedCounts[slot].Store(count + 1)
	}
}

// repeatRequest sends the last request through the next endpoint, as if its reply had been lost. Both attempts count as one request.
func (w *worker) repeatRequest(request *s3client.Request) bool {
	first := w.sample
	w.scheduledTime = first.scheduledTime
	request.EndpointIndex++
	isAnswered := w.sendRequest(first.operation, request)
	w.sample.sendTime, w.sample.retryCount = first.sendTime, first.retryCount+1+w.sample.retryCount
	return isAnswered
}

func (m *patchedManifest) readManifest(w *worker) {
	minimumCounts := make([]int64, m.slotCount)
	for slot := range minimumCounts {
		minimumCounts[slot] = m.acknowledgedCounts[slot].Load()
	}
	if w.sendRequest(operationGet, &s3client.Request{Method: http.MethodGet, Key: m.key}) {
		w.finishRequest(m.checkBody(w, minimumCounts))
	}
}

// checkBody checks the response to a GET byte for byte, and the counter of each of this process's slots.
func (m *patchedManifest) checkBody(w *worker, minimumCounts []int64) error {
	response := &w.response
	if response.Status != http.StatusOK || len(response.Body) != m.slotCount*slotBytes+1 || !isOpaqueETag(response.ETag) && response.ETag != computeETag(response.Body) {
		return fmt.Errorf("GET of %q returned status %d, %d bytes and ETag %q", m.key, response.Status, len(response.Body), response.ETag)
	}
	for slot := range m.slotCount {
		member := response.Body[slot*slotBytes:][:slotBytes]
		counter, _ := strconv.ParseInt(string(member[slotBytes-counterDigits:]), 10, 64)
		count, isOwn := counter-firstCounter, slot%w.options.ClientCount == w.options.ClientIndex
		if w.body = appendSlot(w.body[:0], slot, count); !bytes.Equal(w.body, member) {
			return fmt.Errorf("GET of %q returned %q for slot %05x", m.key, member, slot)
		}
		if sentCount := m.sentCounts[slot].Load(); isOwn && (count < minimumCounts[slot] || count > sentCount) {
			return fmt.Errorf("slot %05x of %q holds %d patches, after %d were acknowledged and %d sent", slot, m.key, count, minimumCounts[slot], sentCount)
		}
	}
	return nil
}
