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
	"tenure/internal/cluster/rollback"
	"tenure/internal/cluster/roster"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file collects the evidence for a process that has not joined the cluster, and passes it to rollback.CheckHistory (R32).

var errLayoutChanged = errors.New("the backend layout has changed since the cluster map was read, so the check is repeated")

// Check compares the backend with the evidence of other nodes.
type Check struct {
	Endpoint rpc.Endpoint
	// Client may be nil for WaitForCurrentBackend, which then compares only positions.
	Client *backendclient.Client
	// Name is that of this node.
	Name string
	// The other nodes of the configuration, by role.
	MetadataServers, StorageServers []rpc.Peer
	// Roster has the other metadata servers. It may be nil.
	Roster *roster.Client
	// RepairDelay is that of PublisherDependencies.
	RepairDelay time.Duration
	// BaseMap is that of mapstore.Options.
	BaseMap *clustermap.Map
}

// ConfirmBackend fails unless the disks that hold the map are current. It serves a command that answers from the map alone.
func (c *Check) ConfirmBackend() error {
	current, err := c.loadMap(c.Client)
	if err != nil {
		return err
	}
	return c.checkBackend(&rollback.Local{Map: current}, &rollback.Evidence{})
}

// CheckFirstMap keeps a starting gateway from using the buckets and access keys of a backend that was rolled back.
func (c *Check) CheckFirstMap(current *clustermap.Map) error {
	err := c.checkBackend(&rollback.Local{Map: current, NeedsMetadataServer: true}, &rollback.Evidence{})
	if err != nil {
		c.Client.ForgetObservations() // The next attempt may find other disks.
	}
	return err
}

// ListObservations returns what a starting metadata server would adopt. It serves a backend server, which uses its Client for nothing else, and whose
// waiver has waivedNames. If switching has the map's slot, the map is read from there, since that slot's import waits for the result.
func (c *Check) ListObservations(switching backend.Backend, waivedNames []string) ([]backendrpc.Observation, error) {
	defer c.Client.ForgetObservations()
	current, err := c.loadMap(switching)
	isLocalRead := !errors.Is(err, backendrpc.ErrTopologyMismatch)
	if !isLocalRead {
		current, err = c.loadMap(c.Client)
	}
	if current == nil {
		return nil, err
	}
	local, evidence := &rollback.Local{Map: current, WaivedWitnesses: waivedNames}, c.collectRecords(current)
	if !isLocalRead {
		if local.Replicas, err = c.Client.ReadReplicaStates(); err != nil {
			return nil, err
		}
	}
	return evidence.ListObservations(current), rollback.CheckHistory(local, evidence).Err
}

// loadMap returns nil if the backend has no map.
func (c *Check) loadMap(store backend.Backend) (*clustermap.Map, error) {
	current, err := mapstore.LoadMap(c.Endpoint.Runtime, store, c.BaseMap)
	if err != nil && !errors.Is(err, mapstore.ErrNoMap) {
		return nil, fmt.Errorf("waiting for the backend servers: %w", err)
	}
	return current, nil
}

// checkBackend completes local and positions, and returns the Err of their Verdict. The Client adopts the observations,
// and so checks the other replica sets when it first uses them. The first metadata server, which alone has positions.Disks, checks them all now.
func (c *Check) checkBackend(local *rollback.Local, positions *rollback.Evidence) error {
	if c.Client == nil || local.Map == nil {
		return rollback.CheckHistory(local, positions).Err
	}
	layoutVersion := c.getLayout().Version
	evidence := c.adoptRecords(local.Map)
	evidence.Members, evidence.Disks = positions.Members, positions.Disks
	readErr := c.readMapAgain(local.Map)
	if readErr == nil && positions.Disks != nil {
		// Only another set may expose a rollback of all. After a write to the snapshots of this one, its current disks would be refused too.
		readErr = c.readEveryReplicaSet()
	}
	if readErr == nil && c.getLayout().Version != layoutVersion { // local.Map may be from another replica set than the one that is checked.
		return errLayoutChanged
	}
	verdict, stateErr := checkUsedReplicas(c.Client, local, evidence)
	if verdict.Kind == rollback.KindWaived && readErr == nil {
		// Only the silent witnesses may know the other sets. Without an observation of a set, the Client would take any later boot of it.
		if readErr = c.readEveryReplicaSet(); readErr == nil {
			verdict, stateErr = checkUsedReplicas(c.Client, local, evidence)
		}
	}
	if verdict.Kind == rollback.KindRolledBack {
		return verdict.Err
	}
	return cmp.Or(readErr, stateErr, verdict.Err)
}

// checkUsedReplicas judges the boots that client has used last. After an error, the Verdict covers no boot.
func checkUsedReplicas(client *backendclient.Client, local *rollback.Local, evidence *rollback.Evidence) (rollback.Verdict, error) {
	replicas, err := client.ReadReplicaStates()
	local.SetReplicas(replicas...)
	return rollback.CheckHistory(local, evidence), err
}

// newBootCheck returns the result of a backendclient.EvidenceReader.
func newBootCheck(current *clustermap.Map, evidence *rollback.Evidence) func(*backendclient.ReplicaState) error {
	return func(replica *backendclient.ReplicaState) error {
		local := &rollback.Local{Map: current}
		local.SetReplicas(*replica)
		return rollback.CheckHistory(local, evidence).Err
	}
}

func (c *Check) adoptRecords(current *clustermap.Map) *rollback.Evidence {
	evidence := c.collectRecords(current)
	c.Client.AdoptObservations(evidence.ListObservations(current))
	c.Client.RefreshStaleLayout()
	return evidence
}

// collectRecords asks some metadata servers, and every storage server that may be a witness of current or of a later map, since current may be rolled back.
func (c *Check) collectRecords(current *clustermap.Map) *rollback.Evidence {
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
	evidence, records := newWitnessLists(current, c.RepairDelay).newEvidence(current), c.getRecords(peers)
	addRecords(evidence, rollback.SourceStorage, peers[:storagePeerCount], records[:storagePeerCount])
	addRecords(evidence, rollback.SourceVerifier, peers[storagePeerCount:], records[storagePeerCount:])
	return evidence
}

// readMapAgain fails if the replica set of current lacks an adopted observation.
func (c *Check) readMapAgain(current *clustermap.Map) error {
	_, err := mapstore.LoadMap(c.Endpoint.Runtime, c.Client, current)
	if refusal := c.Client.GetRefusal(); refusal != nil {
		return refusal.Err
	}
	return err
}

// readEveryReplicaSet fails if a replica set has no quorum, or lacks an adopted observation.
func (c *Check) readEveryReplicaSet() error {
	err := c.Client.ReadEveryReplicaSet()
	if err == nil {
		return nil
	} else if refusal := c.Client.GetRefusal(); refusal != nil {
		return refusal.Err
	}
	return fmt.Errorf("waiting for the backend servers: %w", err)
}

func (c *Check) getLayout() *backendrpc.Layout {
	layout, _ := c.Client.GetDirectory().GetPlacement()
	return layout.Layout
}

// StartFollowing lets a process that only reads the map leave a history which the metadata servers do not use, for example
// after it has started on old backend disks. Its watcher then decides whether the new maps include those that it has seen.
// Until hasActed holds, the process may have read only disks that no node has confirmed, so it follows any others.
func (c *Check) StartFollowing(ctx context.Context, hasActed func() bool) {
	isBound := false
	sched.RunPeriodically(ctx, c.Endpoint.Runtime, exchangeInterval, func() {
		isBound = isBound || hasActed()
		refusal := c.Client.GetRefusal()
		if refusal == nil {
			return
		}
		if !isBound || hasUsedRefusedBoots(c.getRecords(c.drawMetadataServers()), refusal) {
			c.Client.ForgetObservations()
		}
	})
}

func (c *Check) drawMetadataServers() []rpc.Peer {
	servers, _ := c.Roster.AddMetadataServers(c.MetadataServers)
	return drawPeers(c.Endpoint.Runtime, servers)
}

// drawPeers returns up to maxWitnessCount of peers.
func drawPeers(runtime sched.Runtime, peers []rpc.Peer) []rpc.Peer {
	if len(peers) <= maxWitnessCount {
		return peers
	}
	first := int(runtime.Random() % uint64(len(peers)))
	return slices.Concat(peers[first:], peers[:first])[:maxWitnessCount]
}

// getRecords returns nil for a peer that does not answer.
func (c *Check) getRecords(peers []rpc.Peer) []*Record {
	// The process may have no map yet, so the configuration stands for clustermap.ListRelays. A search outlasts the call, and serves the next one.
	return fetchRecords(c.Endpoint.WithRelays(func() []rpc.Peer { return slices.Concat(c.MetadataServers, c.StorageServers) }), getRecord, peers)
}
