package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	controllerclient "tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	// probeTimeout includes the node's own pings.
	probeTimeout = pingTimeout + time.Second
	// probeConcurrency keeps the handshakes of a small machine within probeTimeout.
	probeConcurrency  = 128
	controllerTimeout = 3 * time.Second
	mapTimeout        = time.Second
	// candidateTimeout limits the call that shows whether a metadata server runs. One that does not answer may.
	candidateTimeout = 100 * time.Millisecond
)

// snapshot holds the answers from which a Status is derived.
type snapshot struct {
	settings *config.Config
	// placement is only that of the configuration if isLayoutUnknown is set.
	placement       *placement.Placement
	isLayoutUnknown bool
	// current is nil if the map is unknown. The controller is found through it, so it is set if controller is.
	current *clustermap.Map
	// isMapStale is set if current is older than the controller's answer.
	isMapStale bool
	// controller is nil if controllerErr is set.
	controller    *controllerrpc.Status
	controllerErr error
	// usage is nil if the controller did not report it.
	usage       *collector.Usage
	nodes       []nodeSnapshot
	probesDisks bool
	// minTargetVersion is a lower bound of Upgrade.TargetVersion.
	minTargetVersion clusterversion.Version
}

type nodeSnapshot struct {
	config.Node
	// report is nil if err is set.
	report  *NodeReport
	err     error
	backend *backendrpc.Status
	owner   *metadatarpc.Statistics
	// diskErr is the failure of a probe of the disk that this snapshot has requested.
	diskErr error
}

// ReadStatus asks the controller and every node. It reports failures to answer as problems.
func (c *Client) ReadStatus() *Status { return c.readSnapshot(true).buildStatus() }

// ReadUpgradeStatus is ReadStatus in which Upgrade.TargetVersion is at least this binary's highest version, even if no node that answers has it.
func (c *Client) ReadUpgradeStatus() *Status {
	s := c.readSnapshot(true)
	s.minTargetVersion = c.Endpoint.GetClusterVersion().GetSupported().Max
	return s.buildStatus()
}

// ReadProgress is ReadStatus for a caller that polls for a long time. It makes no server probe its disk, so its advice on stops may be seconds old.
func (c *Client) ReadProgress() *Status { return c.readSnapshot(false).buildStatus() }

func (c *Client) readSnapshot(probesDisks bool) *snapshot {
	s := c.newSnapshot()
	s.probesDisks = probesDisks
	s.controller, s.controllerErr = c.readControllerStatus()
	if s.current = c.Watcher.GetMap(); s.controller != nil {
		s.current = c.Watcher.WaitForVersion(s.controller.MapVersion, mapTimeout)
		s.isMapStale = s.current.Version < s.controller.MapVersion
		s.usage, _ = collector.ReadUsage(c.Endpoint, c.Watcher, usageCallTimeout) // addConversionProblem covers a failure.
	}
	s.addUnconfiguredNodes(c.Roster.ReadList().Entries)
	// The probes come last, so that advice to stop a node accounts for failures that the controller has not noticed yet.
	c.probeNodes(s)
	return s
}

func (c *Client) readControllerStatus() (*controllerrpc.Status, error) {
	options := controllerclient.GetDefaultOptions()
	options.RequestTimeout, options.MayRetry = controllerTimeout, c.mayElectController
	return controllerclient.New(c.Endpoint, c.Watcher, options, c.Logger).GetStatus()
}

// mayElectController is false if every metadata server has stopped, or still waits for the backend. An operator then gets the status at once.
func (c *Client) mayElectController() bool {
	isCandidate := func(node nodeSnapshot) bool {
		if node.Role != config.RoleMetadata {
			return false
		}
		_, err := metadatarpc.GetStatistics.Call(c.Endpoint, node.GetPeer(), candidateTimeout, &rpc.Empty{})
		return !errors.Is(err, rpc.ErrRefused) && !errors.Is(err, rpc.ErrUnknownMethod)
	}
	s := c.newSnapshot()
	if slices.ContainsFunc(s.nodes, isCandidate) {
		return true
	}
	s.addUnconfiguredNodes(c.Roster.ReadList().Entries)
	return slices.ContainsFunc(s.nodes[len(c.Settings.Nodes):], isCandidate)
}

func (c *Client) newSnapshot() *snapshot {
	s := &snapshot{settings: c.Settings, placement: c.Placement}
	for _, node := range c.Settings.Nodes {
		s.nodes = append(s.nodes, nodeSnapshot{Node: node})
	}
	return s
}

func (c *Client) probeNodes(s *snapshot) {
	_ = sched.RunParallel(c.Endpoint.Runtime, len(s.nodes), probeConcurrency, func(index int) error {
		node := &s.nodes[index]
		if node.err = c.probeNode(node, samplePeers(s.nodes, index)); node.err == nil && s.probesDisks {
			node.diskErr = c.probeDisk(node)
		}
		return nil
	})
	c.probeLayout(s)
}

func (c *Client) probeNode(node *nodeSnapshot, peers []Peer) error {
	report, err := probeNode.Call(c.Endpoint, node.GetPeer(), probeTimeout, &ProbeRequest{Peers: peers})
	switch {
	case errors.Is(err, rpc.ErrRefused) && !errors.Is(err, rpc.ErrWrongNode):
		return fmt.Errorf("nothing listens at %s", node.Address)
	case errors.Is(err, rpc.ErrTimeout):
		return fmt.Errorf("no answer from %s within %s", node.Address, probeTimeout)
	case err != nil:
		return err
	case node.Role == config.RoleMetadata:
		node.owner, err = metadatarpc.GetStatistics.Call(c.Endpoint, node.GetPeer(), probeTimeout, &rpc.Empty{})
	case node.Role == config.RoleBackend:
		node.backend, err = backendrpc.GetStatus.Call(c.Endpoint, node.GetPeer(), probeTimeout, &rpc.Empty{})
	}
	// A process that waits to start its role has no handler yet, and its report holds the reason.
	if err != nil && (!errors.Is(err, rpc.ErrUnknownMethod) || report.NotReadyReason == "") {
		return err
	}
	node.report = report
	return nil
}

// probeDisk has a storage or backend server write to its disk now, since its periodic probes report a failure only after seconds.
func (c *Client) probeDisk(node *nodeSnapshot) (err error) {
	switch node.Role {
	case config.RoleStorage:
		_, err = storagerpc.ProbeDisk.Call(c.Endpoint, node.GetPeer(), probeTimeout, &rpc.Empty{})
	case config.RoleBackend:
		_, err = backendrpc.ProbeDisk.Call(c.Endpoint, node.GetPeer(), probeTimeout, &rpc.Empty{})
	}
	return err
}
