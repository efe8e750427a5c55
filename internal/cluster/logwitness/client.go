package logwitness

import (
	"sync"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

const (
	// copyTimeout limits what the log witnesses add to an answer.
	copyTimeout = 250 * time.Millisecond
	// latencySampleCount is the number of copies over which a witness's latency is smoothed.
	latencySampleCount = 16
	// A copy is late after lateFactor times the mean latency of the fastest witness, plus lateMargin.
	lateFactor = 4
	lateMargin = 2 * time.Millisecond
)

// Backend tells which processes store a partition. Its methods are those of the backend's client.
type Backend interface {
	GetBootToken(partition backend.Partition) backendrpc.BootToken
	MatchesBootToken(partition backend.Partition, token backendrpc.BootToken) (bool, error)
	ListReplicaHosts(partition backend.Partition) []string
}

// ClusterWitnesses is the witness.Publisher of the process.
type ClusterWitnesses interface {
	CountWitnesses(current *clustermap.Map) int
	RecordChange()
	ProtectChange() error
	RequireRound() error
	GetUnprotectedCount() uint64
	VerifyBackend() (waivedNames []string, err error)
}

// ClientDependencies is what a Client runs on.
type ClientDependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Backend
	ClusterWitnesses
}

// Client calls the log witnesses for one metadata server. It is safe for concurrent use.
type Client struct {
	ClientDependencies
	Options

	mutex     sync.Mutex
	selector  selector
	selection *Selection
	// observed is the last batch of the log of incarnation that the cluster witnesses have recorded.
	incarnation clustermap.IncarnationID
	observed    uint64
}

// NewClient returns a Client that answers the witnesses' calls on the endpoint.
func NewClient(dependencies ClientDependencies, options Options) *Client {
	c := &Client{ClientDependencies: dependencies, Options: options, selector: selector{penalties: map[string]penalty{}}}
	getObserved.HandleInline(c.Endpoint, func(request *LogRequest, respond func(*ObservedReply, error)) {
		reply := &ObservedReply{}
		if c.mutex.Lock(); request.Incarnation == c.incarnation {
			reply.Observed = c.observed
		}
		c.mutex.Unlock()
		respond(reply, nil)
	})
	return c
}

// SetObserved lets the witnesses release the copies of a log through the batch observed.
func (c *Client) SetObserved(incarnation clustermap.IncarnationID, observed uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.incarnation, c.observed = incarnation, observed
}

// SendCopy sends request to each witness of selection, and never blocks. done runs once, within copyTimeout, and tells
// whether RequiredCount of them have synced the batch. The result is the delay after which the copy is late.
func (c *Client) SendCopy(selection *Selection, request *AppendRequest, done func(isCopied bool)) (lateDelay time.Duration) {
	startTime := c.Endpoint.Runtime.Now()
	// The copy is decided once either count reaches 0. At most one does.
	missingCount, toleratedCount := selection.RequiredCount, len(selection.peers)-selection.RequiredCount+1
	for index, peer := range selection.peers {
		request.DiskID = selection.Witnesses[index].DiskID
		appendCopy.Send(c.Endpoint, peer, copyTimeout, request, func(_ *rpc.Empty, err error) {
			count := &missingCount
			if err != nil {
				count = &toleratedCount
			}
			c.mutex.Lock()
			*count--
			isDecided := *count == 0
			c.recordCall(selection, index, startTime, err)
			c.mutex.Unlock()
			if isDecided {
				done(err == nil)
			}
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(selection.getLateDelay(), copyTimeout/lateFactor)
}

// recordCall penalizes a witness that has failed, or whose copies are late on average. It requires c.mutex.
func (c *Client) recordCall(selection *Selection, index int, startTime time.Duration, err error) {
	now, mean := c.Endpoint.Runtime.Now(), &selection.latencies[index]
	if err == nil {
		*mean += (now - startTime - *mean) / latencySampleCount
	}
	if err != nil || *mean > selection.getLateDelay() {
		c.selector.addPenalty(selection.peers[index].Name, now, err != nil)
	}
}
