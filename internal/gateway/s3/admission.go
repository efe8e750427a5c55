package s3

// Estimates of the memory that a request holds, here and in the Store.
const (
	// maxReadBufferBytes is what the read of a large object holds, apart from the Store's bounded read-ahead.
	maxReadBufferBytes = 1 << 20
	// documentExpansionFactor is the ratio of an XML body's parsed size to its length.
	documentExpansionFactor = 8
	// listEntryBytes covers one entry's candidates from all owners, and its XML.
	listEntryBytes = 4 << 10
	// deletionBytes covers the stack and the messages of one key's deletion in progress.
	deletionBytes = 16 << 10
	// smallRequestBytes is the largest reservation that may use the last quarter of
	// MaxBufferedBytes, so that large transfers cannot starve small requests.
	smallRequestBytes = 256 << 10
)

// admit counts the request as in flight until it is released.
func (r *request) admit() error {
	r.isAdmitted = true
	if r.server.requestCount.Add(1) > int64(r.server.options.MaxRequests) {
		return errOverloaded
	}
	return nil
}

// reserveMemory charges byteCount to MaxBufferedBytes until the request is released.
func (r *request) reserveMemory(byteCount int64) error {
	limit := r.server.options.MaxBufferedBytes
	if byteCount > smallRequestBytes {
		limit -= limit / 4
	}
	if r.server.bufferedBytes.Add(byteCount) > limit {
		r.server.bufferedBytes.Add(-byteCount)
		return errOverloaded
	}
	r.reservedBytes += byteCount
	return nil
}

func (r *request) releaseMemory() {
	if r.reservedBytes != 0 {
		r.server.bufferedBytes.Add(-r.reservedBytes)
		r.reservedBytes = 0
	}
}
