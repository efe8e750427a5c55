// Package client implements backend.Backend over the replicas of either model.
//
// A write goes to all three replicas and returns after two. A read goes to the two that have recently been
// fastest, and to the third after a failure, or after a short delay on rpc's budget of hedges. A late
// reply causes no resend, and a failed replica is asked again until the call's timeout.
//
// Leases depend on log puts, fence gets and maps, so those use rpc.LaneLiveness. A log batch of more than one packet
// uses rpc.LaneCommit, and another large put rpc.LaneInteractive. None of these lanes carries any call for the index.
package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

const (
	// maxLivenessBytes is the size above which a put would delay the fence gets and probes behind it.
	maxLivenessBytes = 32 << 10
	// maxPacketBytes is the size up to which the copy of a log batch costs no more than a probe, so a lost renewal is sent again within its lease.
	maxPacketBytes = 1 << 10
	// lineageTimeoutDivisor leaves a call the time to repeat a lost request for a lineage.
	lineageTimeoutDivisor = 4
	// refreshInterval is the shortest period between two requests for the layout, or for the space level, that have one cause.
	refreshInterval = 250 * time.Millisecond
)

// Options tunes a Client.
type Options struct {
	// Timeout limits one quorum call with its retries. BulkTimeout replaces it for the index and
	// for larger log batches, unless the replicas have answered with errors.
	Timeout, BulkTimeout time.Duration
	// RetryInterval is the shortest delay before a call asks a failed replica again.
	RetryInterval time.Duration
	// SelfName is set in a backend server.
	SelfName string
	// CanAdoptLayout, if set, must agree before next replaces a committed layout. It must not block, or call the Directory.
	CanAdoptLayout func(current, next *backendrpc.Layout) bool
	// OnLayoutReply, if set, receives each reply to Directory.RequestLayout before its layout is adopted. It must not block.
	OnLayoutReply func(serverName string, reply *backendrpc.LayoutReply)
	// OnLayoutChange, if set, runs after the Directory has adopted a layout. It must not block.
	OnLayoutChange func()
}

// GetDefaultOptions returns the production Options.
func GetDefaultOptions() Options {
	return Options{Timeout: 2 * time.Second, BulkTimeout: 10 * time.Second, RetryInterval: 20 * time.Millisecond}
}

// Statistics holds totals since the Client was created.
type Statistics struct {
	PutCount        int64
	PutBytes        int64
	GetCount        int64
	ListCount       int64
	DeletedKeyCount int64
	HedgeCount      int64
	FailedCallCount int64
}

// Client implements backend.Backend. It starts no goroutine.
type Client struct {
	endpoint  rpc.Endpoint
	directory *Directory
	// placement only locates groups, which are the same in every layout.
	placement *placement.Placement
	options   Options
	// spaceReports is indexed by SpaceLevel - 1.
	spaceReports [backend.SpaceExhausted]spaceReport
	// publishObservations is set by SetPublisher.
	publishObservations atomic.Pointer[func() bool]
	// readEvidence is set by SetEvidenceReader.
	readEvidence atomic.Pointer[EvidenceReader]

	putCount, putBytes, getCount, listCount, deletedKeyCount, hedgeCount, failedCallCount atomic.Int64
}

// New validates topology and returns a Client. It sends nothing.
func New(endpoint rpc.Endpoint, topology backend.Topology, options Options) (*Client, error) {
	directory, err := newDirectory(endpoint, topology, options)
	if err != nil {
		return nil, err
	}
	return &Client{endpoint: endpoint, directory: directory, placement: directory.routing.Load().Placement, options: options}, nil
}

// GetDirectory returns the Client's knowledge of the layout.
func (c *Client) GetDirectory() *Directory { return c.directory }

// GetHints returns the hints for a process. Processes that choose partitions should have the ordinals 0, 1, 2 and so on.
func (c *Client) GetHints(ordinal int) backend.Hints {
	return backend.Hints{
		GetSpaceLevel: c.GetSpaceLevel,
		IsPreferred:   func(partition backend.Partition) bool { return c.placement.IsInSlot(partition, ordinal) },
	}
}

// GetStatistics returns a snapshot of the counters.
func (c *Client) GetStatistics() Statistics {
	return Statistics{
		PutCount: c.putCount.Load(), PutBytes: c.putBytes.Load(), GetCount: c.getCount.Load(), ListCount: c.listCount.Load(),
		DeletedKeyCount: c.deletedKeyCount.Load(), HedgeCount: c.hedgeCount.Load(), FailedCallCount: c.failedCallCount.Load(),
	}
}

// Put implements backend.Backend.
func (c *Client) Put(partition backend.Partition, key string, value []byte) error {
	encodedKey, err := backendrpc.EncodeKey(partition, key)
	if err == nil && len(value) > backend.MaxValueBytes {
		err = fmt.Errorf("%w: value has %d bytes, limit is %d", backendrpc.ErrInvalidRequest, len(value), backend.MaxValueBytes)
	}
	if err != nil {
		return err
	}
	c.putCount.Add(1)
	c.putBytes.Add(int64(len(value)))
	lane := selectWriteLane(partition, len(value))
	request := &backendrpc.PutRequest{
		Entry:      backendrpc.Entry{Key: encodedKey, Stamp: backendrpc.Stamp{Checksum: backendrpc.ComputeChecksum(value)}},
		Attachment: rpc.Attachment{Data: buffer.Wrap(value)},
	}
	return c.writeVersion(&request.Entry.Stamp.Version, false, &quorumCall[backendrpc.PutRequest, backendrpc.WriteReply]{
		method: backendrpc.Put, lane: lane, group: c.placement.LocateGroup(encodedKey), request: request, route: &request.Route,
		verifiedBootIDs: &request.VerifiedBootIDs, getOrigin: getWriteOrigin, initialCount: backendrpc.ReplicaCount,
		isBulky: lane == rpc.LaneBackground || lane == rpc.LaneCommit,
	})
}

func selectWriteLane(partition backend.Partition, valueBytes int) rpc.Lane {
	switch {
	case partition.Class == backend.ClassIndex:
		return rpc.LaneBackground
	case partition.Class == backend.ClassLog && valueBytes > maxPacketBytes:
		return rpc.LaneCommit
	case valueBytes > maxLivenessBytes:
		return rpc.LaneInteractive
	default:
		return rpc.LaneLiveness
	}
}

// Delete implements backend.Backend.
func (c *Client) Delete(partition backend.Partition, keys ...string) error {
	for chunk := range slices.Chunk(keys, backendrpc.MaxDeleteKeys) {
		request := &backendrpc.DeleteRequest{Keys: make([]string, len(chunk))}
		for index, key := range chunk {
			var err error
			if request.Keys[index], err = backendrpc.EncodeKey(partition, key); err != nil {
				return err
			}
		}
		err := c.writeVersion(&request.Version, true, &quorumCall[backendrpc.DeleteRequest, backendrpc.WriteReply]{
			method: backendrpc.Delete, lane: rpc.LaneBackground, group: c.placement.LocateGroup(request.Keys[0]), request: request, route: &request.Route,
			verifiedBootIDs: &request.VerifiedBootIDs, getOrigin: getWriteOrigin, initialCount: backendrpc.ReplicaCount, isBulky: true,
		})
		if err != nil {
			return err
		}
		c.deletedKeyCount.Add(int64(len(chunk)))
	}
	return nil
}

func getWriteOrigin(reply *backendrpc.WriteReply) origin {
	return origin{bootIDs: reply.BootIDs, progress: reply.Progress, isSkipped: reply.IsSkipped}

}

type quorumWrite interface {
	waitForQuorum(client *Client) (first, second *backendrpc.WriteReply, err error)
	getGroup() placement.GroupID
}

// writeVersion sets the request's version and runs call. One repetition above a
// conflict suffices: every write that finished earlier is on a replica of the first quorum.
func (c *Client) writeVersion(version *uint64, deleted bool, call quorumWrite) error {
	*version = c.placement.Model.ChooseVersion(c.endpoint.Runtime.GetWallTime(), deleted)
	first, second, err := call.waitForQuorum(c)
	if err != nil {
		return err
	}
	c.recordSpace(call.getGroup(), max(first.SpaceLevel, second.SpaceLevel))
	if conflict := max(first.ConflictVersion, second.ConflictVersion); conflict != 0 && c.placement.Model.MustSupersede(deleted) {
		*version = conflict + 1
		_, _, err = call.waitForQuorum(c)
	}
	return err
}

func selectReadLane(partition backend.Partition, options backend.GetOptions) rpc.Lane {
	switch {
	case options.Background:
		return rpc.LaneBackground
	case partition.Class == backend.ClassIndex, partition.Class == backend.ClassLog && options.KnownToExist:
		return rpc.LaneData
	default:
		return rpc.LaneLiveness
	}
}

func getReadOrigin(reply *backendrpc.GetReply) origin {
	return origin{bootIDs: reply.BootIDs, progress: reply.Progress}
}

// Get implements backend.Backend.
func (c *Client) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	encodedKey, err := backendrpc.EncodeKey(partition, key)
	if err != nil {
		return nil, false, err
	}
	if options.Offset < 0 || options.Length < 0 || (!options.KnownToExist && options.Offset|options.Length != 0) {
		return nil, false, fmt.Errorf("%w: a range must not be negative, and requires KnownToExist: %+v", backendrpc.ErrInvalidRequest, options)
	}
	c.getCount.Add(1)
	request := &backendrpc.GetRequest{
		Key: encodedKey, Offset: uint32(min(options.Offset, backend.MaxValueBytes)), Length: uint32(min(options.Length, backend.MaxValueBytes)),
	}
	call := quorumCall[backendrpc.GetRequest, backendrpc.GetReply]{
		method: backendrpc.Get, lane: selectReadLane(partition, options), group: c.placement.LocateGroup(encodedKey), request: request, route: &request.Route,
		getOrigin: getReadOrigin, initialCount: quorumSize,
	}
	call.isBulky = call.lane == rpc.LaneData || call.lane == rpc.LaneBackground
	if options.KnownToExist {
		call.initialCount = 1
		call.isSufficient = func(reply *backendrpc.GetReply) bool { return reply.Stamp.HasValue() }
	}
	winner, other, err := call.waitForQuorum(c)
	if err != nil {
		return nil, false, err
	}
	if other != nil {
		if backendrpc.CompareRecords(other.Stamp, other.Data.GetBytes(), winner.Stamp, winner.Data.GetBytes()) > 0 {
			winner, other = other, winner
		}
		other.Data.Release()
	}
	defer winner.Data.Release()
	if !winner.Stamp.HasValue() {
		return nil, false, nil
	}
	if backendrpc.ComputeChecksum(winner.Data.GetBytes()) != winner.Stamp.Checksum {
		return nil, false, fmt.Errorf("%w: received value of key %q fails its checksum", backendrpc.ErrCorrupt, key)
	}
	value := winner.Data.GetBytes()
	if options.Allocate != nil {
		return append(options.Allocate(len(value))[:0], value...), true, nil
	}
	return bytes.Clone(value), true, nil
}
