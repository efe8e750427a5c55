package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

var errLayoutChanged = errors.New("the backend layout has changed since the cluster map was read, so the check is repeated")

// Check compares the backend with the observations of other nodes.
type Check struct {
	Endpoint rpc.Endpoint
	Client   *backendclient.Client
	// Name is that of this node.
	Name string
	// The other nodes of the configuration, by role.
	MetadataServers, StorageServers []rpc.Peer
	// RepairDelay is that of PublisherDependencies.
	RepairDelay time.Duration

	// unrecordedLossKeys name the losses that replica sets have accepted, and that no map has given up yet.
	unrecordedLossKeys []string
	// abandonedSets is from before the accepted loss, which lets pending moves create those sets again.
	abandonedSets []backendrpc.AcceptLossRequest
	// checkedLayoutVersion is the Client's after the last checkLayoutForLoss, or 0.
	checkedLayoutVersion uint64
}

// AdoptObservations prepares the Client of a metadata server that has yet to start. It fails if the backend lacks what a witness or a
// running metadata server has seen of the map's replica set, or if too few of them answer, unless acceptsLoss. The Client checks the other sets when it uses them.
// With acceptsLoss it reports whether any replica set has accepted a loss since the last RecordLosses, here or by a backend server's flag.
func (c *Check) AdoptObservations(acceptsLoss bool) (isLossAccepted bool, err error) {
	current, err := mapstore.LoadMap(c.Endpoint.Runtime, c.Client, nil)
	if errors.Is(err, mapstore.ErrNoMap) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("waiting for the backend servers: %w", err)
	}
	replies := c.adoptRecords(current)
	if !acceptsLoss {
		return false, cmp.Or(c.readMapAgain(current), replies.checkWitnessQuorum())
	}
	if err := c.checkLayoutForLoss(); err != nil {
		return false, err
	}
	if err := c.acceptLoss(); err != nil {
		return false, fmt.Errorf("waiting for the backend servers: %w", err)
	}
	return len(c.unrecordedLossKeys) > 0, c.readMapAgain(current)
}

// CheckFirstMap keeps a starting gateway from using the buckets and access keys of a backend that was rolled back.
// It needs a running metadata server, since only that has compared the backend with the witnesses and with the versions on the storage disks.
func (c *Check) CheckFirstMap(current *clustermap.Map) error {
	layoutVersion := c.getLayout().Version
	replies := c.adoptRecords(current)
	err := c.readMapAgain(current)
	if err == nil && c.getLayout().Version != layoutVersion { // current may be from another replica set than the one that was checked.
		err = errLayoutChanged
	}
	if err == nil && !replies.hasMetadataServer {
		err = errNoMetadataServer
	}
	if err = cmp.Or(err, replies.checkWitnessQuorum()); err != nil {
		c.Client.ForgetObservations() // The next attempt may find other disks.
	}
	return err
}

// ListObservations returns what a starting metadata server would adopt. It serves a process that uses its Client for nothing else.
// If switching has the map's slot, the map is read from there, since that slot's import waits for the result.
func (c *Check) ListObservations(switching backend.Backend) ([]backendrpc.Observation, error) {
	current, err := mapstore.LoadMap(c.Endpoint.Runtime, switching, nil)
	isLocalRead := !errors.Is(err, backendrpc.ErrTopologyMismatch)
	if !isLocalRead {
		current, err = mapstore.LoadMap(c.Endpoint.Runtime, c.Client, nil)
	}
	own := c.Client.ListObservations()
	c.Client.ForgetObservations()
	if errors.Is(err, mapstore.ErrNoMap) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the cluster map: %w", err)
	}
	replies := c.collectRecords(current, own...)
	replies.hasUnconfirmedBoots, replies.isMapSwitching = replies.hasUnconfirmedBoots || isLocalRead, isLocalRead
	return replies.observations, replies.checkWitnessQuorum()
}

func (c *Check) adoptRecords(current *clustermap.Map) replySummary {
	replies := c.collectRecords(current, c.Client.ListObservations()...)
	c.Client.AdoptObservations(replies.observations)
	c.Client.RefreshStaleLayout()
	return replies
}

// collectRecords asks some metadata servers, and every storage server that may be a witness of current or of a later map, since current may be rolled back.
// own has the observations of the read of current, and is modified.
func (c *Check) collectRecords(current *clustermap.Map, own ...backendrpc.Observation) (replies replySummary) {
	lists := newWitnessLists(current, c.RepairDelay)
	var peers []rpc.Peer
	for index := range current.StorageServers {
		peers = append(peers, current.StorageServers[index].GetPeer())
	}
	for _, configured := range c.StorageServers { // Only the configuration has the servers that joined later, and the addresses after a restore on other machines.
		if !slices.Contains(peers, configured) {
			peers = append(peers, configured)
		}
	}
	storagePeerCount := len(peers)
	peers = append(peers, c.drawMetadataServers()...)
	// The configuration may lack the names or the addresses of the running metadata servers.
	for _, member := range clustermap.DrawPeers(current.Members, maxWitnessCount, c.Endpoint.Runtime.Random()) {
		if !slices.Contains(peers, member) && member.Name != c.Name {
			peers = append(peers, member)
		}
	}
	hasAnswered := map[string]bool{}
	for index, record := range c.getRecords(peers) {
		if record == nil {
			continue
		}
		hasAnswered[peers[index].Name] = true
		if record.isCompatibleWith(current) && len(record.Observations) > 0 {
			replies.observations = append(replies.observations, record.Observations...)
			if index >= storagePeerCount {
				replies.hasMetadataServer, own = true, slices.DeleteFunc(own, record.hasBootsOf)
			}
		}
	}
	replies.hasUnconfirmedBoots = len(own) > 0
	replies.selectWitnesses(current, lists, hasAnswered)
	return replies
}

// hasBootsOf reports whether the record names both boots that formed the quorums of observation.
func (z *Record) hasBootsOf(observation backendrpc.Observation) bool {
	return slices.ContainsFunc(z.Observations, func(recorded backendrpc.Observation) bool {
		return recorded.Set == observation.Set && observation.HasSameBoots(recorded.BootIDs)
	})
}

// isCompatibleWith reports whether the record may be of the history of current.
func (z *Record) isCompatibleWith(current *clustermap.Map) bool {
	return z.CreationID == current.CreationID && !current.Contradicts(z.Position) && !current.Contradicts(z.DiskPosition)
}

// readMapAgain fails if the replica set of current lacks an adopted observation.
func (c *Check) readMapAgain(current *clustermap.Map) error {
	_, err := mapstore.LoadMap(c.Endpoint.Runtime, c.Client, current)
	if refusal := c.Client.GetRefusal(); refusal != nil {
		return refusal.Err
	}
	return err
}

func getLossPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "losses"}
}

func (c *Check) getLayout() *backendrpc.Layout {
	layout, _ := c.Client.GetDirectory().GetPlacement()
	return layout.Layout
}

// checkLayoutForLoss also fails if the layout has changed during this attempt, since the caller takes a map from a stale one for a rollback.
func (c *Check) checkLayoutForLoss() error {
	err := c.Client.GetDirectory().CheckLayoutForLoss(slices.Concat(c.MetadataServers, c.StorageServers))
	previousVersion := max(c.checkedLayoutVersion, 1) // The configured layout has version 1.
	if c.checkedLayoutVersion = c.getLayout().Version; err == nil && c.checkedLayoutVersion != previousVersion {
		return errLayoutChanged
	}
	return err
}

func (c *Check) acceptLoss() error {
	c.abandonedSets = c.Client.ListAbandonedSets()
	losses, err := c.Client.AcceptLoss()
	if err != nil {
		return err
	}
	recordedKeys, err := backend.ListAll(c.Client, getLossPartition(), "", "")
	c.unrecordedLossKeys = nil
	for _, loss := range losses {
		if key := formatLossKey(loss); !slices.Contains(recordedKeys, key) {
			c.unrecordedLossKeys = append(c.unrecordedLossKeys, key)
		}
	}
	return err
}

func formatLossKey(loss backendrpc.AcceptLossRequest) string {
	return fmt.Sprintf("%d/%d/%d/%d", loss.Set[0], loss.Set[1], loss.Set[2], loss.LossCount)
}

// AbandonSets gives up the replica sets that only the lost history had. It precedes the commit of the map that accepts the loss.
// Such a set is itself no evidence of a loss, since the Client's layout may be stale.
func (c *Check) AbandonSets() error {
	for _, loss := range c.abandonedSets {
		c.unrecordedLossKeys = append(c.unrecordedLossKeys, formatLossKey(loss))
	}
	return c.Client.AbandonSets(c.abandonedSets)
}

// RecordLosses follows the commit of a map that gives up the losses which AdoptObservations has reported.
func (c *Check) RecordLosses() error {
	for _, key := range c.unrecordedLossKeys {
		if err := c.Client.Put(getLossPartition(), key, nil); err != nil {
			return fmt.Errorf("record loss %s: %w", key, err)
		}
	}
	return nil
}

// StartFollowing lets a process that only reads the map leave a history which the metadata servers do not use, for example
// after it has started on old backend disks. Its watcher then decides whether the new maps include those that it has seen.
func (c *Check) StartFollowing(ctx context.Context) {
	sched.RunPeriodically(ctx, c.Endpoint.Runtime, exchangeInterval, func() {
		refusal := c.Client.GetRefusal()
		if refusal == nil {
			return
		}
		namesRefusedBoots := func(observation backendrpc.Observation) bool {
			return observation.Set == refusal.Set && observation.BootIDs == refusal.BootIDs
		}
		if slices.ContainsFunc(c.getRecords(c.drawMetadataServers()), func(record *Record) bool {
			return record != nil && slices.ContainsFunc(record.Observations, namesRefusedBoots)
		}) {
			c.Client.ForgetObservations()
		}
	})
}

func (c *Check) drawMetadataServers() []rpc.Peer {
	if len(c.MetadataServers) <= maxWitnessCount {
		return c.MetadataServers
	}
	first := int(c.Endpoint.Runtime.Random() % uint64(len(c.MetadataServers)))
	return slices.Concat(c.MetadataServers[first:], c.MetadataServers[:first])[:maxWitnessCount]
}

// getRecords returns nil for a peer that does not answer.
func (c *Check) getRecords(peers []rpc.Peer) []*Record {
	// The process may have no map yet, so the configuration stands for clustermap.ListRelays. A search outlasts the call, and serves the next one.
	endpoint := c.Endpoint.WithRelays(func() []rpc.Peer { return slices.Concat(c.MetadataServers, c.StorageServers) })
	records := make([]*Record, len(peers))
	_ = sched.RunParallel(c.Endpoint.Runtime, len(peers), len(peers), func(index int) error {
		if record, err := getRecord.Call(endpoint, peers[index], callTimeout, &rpc.Empty{}); err == nil {
			records[index] = record
		}
		return nil
	})
	return records
}
