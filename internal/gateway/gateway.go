package gateway

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const bucketRetryDelay = 20 * time.Millisecond

// requestTimeout is how long a request is held and re-routed while its key is
// unavailable. It exceeds the 10 s of P5, and is below clients' 30 s timeouts.
const requestTimeout = 12 * time.Second

// Options tunes a Gateway.
type Options struct {
	// RefusalInterval is the minimum time between replaces of one key whose If-Match is known to be stale, and
	// MaxRefusalDelay limits their wait. See journal/contended-replaces.md.
	RefusalInterval, MaxRefusalDelay time.Duration
	// MaxReplaceBytes limits the memory of the bodies that are read before they are stored. Further replaces store theirs at once.
	MaxReplaceBytes int64
	// ListSkipLimit is the number of deleted or expired keys that the first round of a listing passes.
	ListSkipLimit int
	// RetryWindow is that of the owners.
	RetryWindow time.Duration
}

// GetDefaultOptions returns the production options.
func GetDefaultOptions() Options {
	return Options{
		RefusalInterval: 500 * time.Microsecond, MaxRefusalDelay: 100 * time.Millisecond, MaxReplaceBytes: 64 << 20,
		ListSkipLimit: metadataclient.DefaultSkipLimit, RetryWindow: time.Hour,
	}
}

// DataStore stores bodies on storage servers.
type DataStore interface {
	// Write reads body to io.EOF, and returns once it has two synced copies. If body is a flow.TransferLimiter, each append is a step.
	Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error)
	// StartWrite is Write for at most pacedBytes, and does not wait for the copies. It fails at deadline. An empty body gets the zero Piece.
	StartWrite(body io.Reader, size int64, class clustermap.VolumeClass, deadline time.Duration, receiver sched.Receiver[object.Piece])
	// Open reads the first bytes of the range before it returns.
	Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error)
	// OpenCached is Open for a body in the cache, and returns nil for any other.
	OpenCached(pieces []object.Piece, offset, length int64) io.ReadCloser
	// OpenLimited is Open, with a step of limiter for each read of the storage servers. limiter may be nil.
	OpenLimited(pieces []object.Piece, offset, length int64, limiter flow.TransferLimiter) (io.ReadCloser, error)
	// CheckOutage fails a write that has waited since waitStart, if an earlier one has timed out meanwhile.
	CheckOutage(waitStart time.Duration) error
	// IsReachable returns false if Open is likely to wait for its timeout, since a piece has no reachable replica.
	IsReachable(pieces []object.Piece) bool
	// CacheBody offers the bytes of piece for later calls of Open.
	CacheBody(piece object.Piece, body []byte)
}

// BucketAdministrator changes buckets through the controller.
type BucketAdministrator interface {
	CreateBucket(caller object.Caller, name string) error
	DeleteBucket(caller object.Caller, name string) error
	SetLifecycleRules(caller object.Caller, bucket string, rules []clustermap.LifecycleRule) error
	// OpenPlaceholder returns once the gateway's map has a bucket or an open placeholder for name.
	OpenPlaceholder(name string) error
}

// Dependencies is a Gateway's access to the cluster.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Data     DataStore
	Buckets  BucketAdministrator
}

// Statistics is a snapshot of a Gateway's counters.
type Statistics struct {
	// HeldRequests counts the requests that wait for an owner now.
	HeldRequests int64
	RetryCount   uint64
	// RefusalCounts counts the requests that the flow control has refused, and RecentRefusals covers the last 5 to 10 seconds.
	RefusalCounts  map[Role]uint64
	RecentRefusals []RefusalRate
}

// Gateway implements api.Store. No answer depends on state that outlives a request.
type Gateway struct {
	buckets   BucketAdministrator
	endpoint  rpc.Endpoint
	watcher   clustermap.Watcher
	data      DataStore
	router    *metadataclient.Router
	options   Options
	admission *admissionController
	lookups   [sched.MaxLoopCount]lookupTable

	bucketIndex   clustermap.BucketIndex
	contention    contentionTable
	failedReads   failedReadTable
	replaceMemory *sched.Semaphore
	// pendingWrites and pendingLookups recycle what would otherwise be half of a gateway's garbage. They are
	// not global, because a simulated crash unwinds a task while the dead gateway still refers to its permit.
	pendingWrites  prefetch.Pool[pendingWrite]
	pendingLookups prefetch.Pool[pendingLookup]
	readerID       metadatarpc.ReaderID
	putHistograms  putHistograms
}

// New returns a Gateway.
func New(dependencies Dependencies, options Options) *Gateway {
	runtime := dependencies.Endpoint.Runtime
	return &Gateway{
		buckets: dependencies.Buckets, endpoint: dependencies.Endpoint, watcher: dependencies.Watcher,
		data: dependencies.Data, router: metadataclient.NewRouter(dependencies.Endpoint, dependencies.Watcher), options: options,
		contention: contentionTable{runtime: runtime, options: &options}, replaceMemory: sched.NewSemaphore(runtime, options.MaxReplaceBytes),
		admission: newAdmissionController(runtime, dependencies.Watcher), readerID: metadatarpc.ReaderID(1 + runtime.Random()%metadatarpc.MaxReaderID),
	}
}

// GetUnreachableOwners returns the owners whose direct calls keep failing.
func (g *Gateway) GetUnreachableOwners() []clustermap.IncarnationID {
	return g.router.GetUnreachableOwners()
}

// GetStatistics returns the gateway's counters.
func (g *Gateway) GetStatistics() Statistics {
	heldCount, retryCount := g.router.GetCounts()
	refusalCounts, recentRefusals := g.getRefusals()
	return Statistics{HeldRequests: heldCount, RetryCount: retryCount, RefusalCounts: refusalCounts, RecentRefusals: recentRefusals}
}

// SubscribeClusterTime calls listener with the cluster time of the known map, if there is one, and of each later map.
func (g *Gateway) SubscribeClusterTime(listener func(clustermap.ClusterTime)) {
	notifyListener := func() {
		if current := g.watcher.GetMap(); current != nil {
			listener(current.ClusterTime)
		}
	}
	g.watcher.Subscribe(notifyListener)
	notifyListener()
}

// GetBucket returns the bucket's settings from the latest map (R13).
func (g *Gateway) GetBucket(name string) (*clustermap.Bucket, error) {
	latest, err := g.refreshMap()
	if err != nil {
		return nil, err
	}
	bucket := g.bucketIndex.FindBucket(latest, name)
	if bucket == nil {
		return nil, object.ErrNoSuchBucket
	}
	return bucket, nil
}

// ListBuckets returns the buckets of the latest map, in order of name.
func (g *Gateway) ListBuckets() ([]clustermap.Bucket, error) {
	latest, err := g.refreshMap()
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(slices.Values(latest.Buckets), func(a, b clustermap.Bucket) int { return strings.Compare(a.Name, b.Name) }), nil
}

func (g *Gateway) refreshMap() (*clustermap.Map, error) {
	latest, err := g.watcher.Refresh()
	if err != nil {
		return nil, fmt.Errorf("%w: read the cluster map: %w", object.ErrUnavailable, err)
	}
	return latest, nil
}

// resolveBucket trusts a stale map for a bucket's ID, since owners verify it, but never for its absence (R13).
func (g *Gateway) resolveBucket(name string) (*clustermap.Bucket, error) {
	if current := g.watcher.GetMap(); current != nil {
		if bucket := g.bucketIndex.FindBucket(current, name); bucket != nil {
			return bucket, nil
		}
	}
	return g.GetBucket(name)
}

// runInBucket calls attempt until the owners accept the bucket ID that it is given.
func (g *Gateway) runInBucket(name string, deadline time.Duration, attempt func(bucket clustermap.BucketID) (accepted bool, err error)) error {
	for {
		bucket, err := g.resolveBucket(name)
		if err != nil {
			return err
		}
		if accepted, err := attempt(bucket.ID); accepted || err != nil {
			return err
		}
		if err := g.waitForBucketChange(name, deadline); err != nil {
			return err
		}
	}
}

// waitForBucketChange precedes the next attempt after StatusBucketUnavailable.
func (g *Gateway) waitForBucketChange(name string, deadline time.Duration) error {
	if g.endpoint.Runtime.Now() >= deadline {
		return fmt.Errorf("%w: bucket %q is being deleted, or an owner lacks the latest map", object.ErrUnavailable, name)
	}
	g.watcher.RequestRefresh()
	g.endpoint.Runtime.Sleep(bucketRetryDelay)
	return nil
}

// callOwner sends a read to the owner of name. It first admits the read, if request has a Permit.
func (g *Gateway) callOwner(name object.Name, request *metadatarpc.Request) (*metadatarpc.Reply, error) {
	return g.sendRead(name, request, false, g.getRequestDeadline())
}

// sendRead is callOwner for a read that already has a deadline. isAdmitted is as in admitRead.
func (g *Gateway) sendRead(name object.Name, request *metadatarpc.Request, isAdmitted bool, deadline time.Duration) (reply *metadatarpc.Reply, err error) {
	err = g.runInBucket(name.Bucket, deadline, func(bucket clustermap.BucketID) (accepted bool, err error) {
		if err := g.admitRead(request, bucket, name.Key, isAdmitted); err != nil {
			return false, err
		}
		defer request.Permit.Release()
		reply, err = g.router.Call(g.watcher.GetMap().GetShardID(bucket, name.Key), request, deadline)
		return err == nil && reply.Status != metadatarpc.StatusBucketUnavailable, err
	})
	return reply, err
}

// admitRead directs request to key in bucket, and acquires its Permit if it has one.
func (g *Gateway) admitRead(request *metadatarpc.Request, bucket clustermap.BucketID, key string, isAdmitted bool) error {
	permit := request.Permit
	if request.Bucket, request.Key = bucket, key; permit == nil {
		return nil
	}
	if permit.Destination = (*readDestination)(g.admission.findShard(bucket, key)); isAdmitted {
		return g.continueRequest(permit, request.Client)
	}
	return g.admitRequest(permit, request.Client, permit.Cost)
}
