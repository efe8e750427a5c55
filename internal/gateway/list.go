package gateway

import (
	"cmp"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// After its first round, a listing with AllowsShortPage passes deleted and expired keys for these times at most.
const (
	// shortPageTimeout applies once the page has an entry. It is below the read timeout of the AWS SDK for C++, which is 3 s.
	shortPageTimeout = time.Second
	// emptyPageTimeout applies before that, since clients such as pyarrow take an empty page for an absent prefix.
	// It excludes the waits for other listings. If those take requestTimeout in all, the listing fails.
	emptyPageTimeout = requestTimeout
)

// skipRoundCost is the least cost of a round that follows deleted or expired keys, which is that of a full page at any limit.
const skipRoundCost = 1000 / listEntriesPerCost

// ListEntries merges one page from all owners. It includes every write that was acknowledged before it began.
func (g *Gateway) ListEntries(input *object.ListInput) (page object.ListPage, err error) {
	deadline := g.getRequestDeadline()
	err = g.runInBucket(input.Bucket, deadline, func(bucket clustermap.BucketID) (accepted bool, err error) {
		permit := &flow.Permit{Destination: g.admission.listings, Tenant: flow.Tenant{AccessKey: input.AccessKeyID, Bucket: input.Bucket},
			Cost: 1 + input.Limit/listEntriesPerCost}
		if err := g.admitRequest(permit, input.Client, permit.Cost); err != nil {
			return false, err
		}
		defer permit.Release()
		// A listing that waits for its permit holds no memory, and one that has its page keeps only that of the entries.
		memory, err := g.reservePage(input, permit, deadline)
		if err != nil {
			return false, err
		}
		page, accepted, err = g.collectPage(bucket, input, permit, deadline)
		memory.byteCount -= int64(len(page.Entries)) * object.ListEntryBytes
		memory.release()
		return accepted, err
	})
	return page, err
}

// collectPage reads rounds until the page is complete. Each takes permit anew, so other listings run between them.
func (g *Gateway) collectPage(
	bucket clustermap.BucketID, input *object.ListInput, permit *flow.Permit, deadline time.Duration,
) (page object.ListPage, accepted bool, err error) {
	g.admission.collectingCount.Add(1)
	defer g.admission.collectingCount.Add(-1)
	lister := g.router.NewLister(metadatarpc.Request{Bucket: bucket, Client: input.Client, Authorization: input.Authorization, List: &metadatarpc.List{
		Prefix: input.Prefix, Delimiter: input.Delimiter, Uploads: input.Uploads,
		After: input.After, AfterUploadID: input.AfterUploadID, IsAfterSkipped: input.IsAfterSkipped,
	}}, g.options.ListSkipLimit)
	var firstRoundEnd, waitDuration time.Duration
	for {
		round, err := lister.ReadRound(input.Limit+1-len(page.Entries), deadline)
		if round == nil {
			return object.ListPage{}, false, err
		}
		page.Entries = append(page.Entries, round.Entries...)
		now, timeout := g.endpoint.Runtime.Now(), shortPageTimeout
		if firstRoundEnd = cmp.Or(firstRoundEnd, now); len(page.Entries) == 0 {
			timeout = emptyPageTimeout + waitDuration
		}
		switch entryCount := len(page.Entries); {
		case entryCount > input.Limit || entryCount == input.Limit && round.IsPaused:
			return object.ListPage{Entries: page.Entries[:input.Limit], IsTruncated: true}, true, nil
		case round.IsLast:
			return page, true, nil
		case round.IsPaused && input.AllowsShortPage && now-firstRoundEnd >= timeout:
			page.IsTruncated, page.Skipped = true, lister.GetSkippedKey()
			return page, true, nil
		}
		if permit.Release(); round.IsPaused {
			permit.Cost = max(permit.Cost, skipRoundCost)
		}
		waitTimeout := requestTimeout
		if len(page.Entries) == 0 && input.AllowsShortPage {
			waitTimeout -= waitDuration
		}
		err = permit.Continue(waitTimeout)
		waitDuration += g.endpoint.Runtime.Now() - now
		if err := g.convertAdmissionError(err, permit, input.Client); err != nil {
			return object.ListPage{}, false, err
		}
		deadline = g.getRequestDeadline()
	}
}
