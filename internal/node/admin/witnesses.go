package admin

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

// Waiver omits silent witnesses from the quorums that confirm the disks of some running backend servers (R32).
type Waiver struct {
	WitnessNames   []string
	BackendServers []rpc.Peer
}

// PlanWaiver changes nothing, and needs no metadata server. It fails unless each of names is a storage server that does not answer.
func (c *Client) PlanWaiver(names []string) (*Waiver, error) {
	s := c.newSnapshot()
	s.nodes = slices.DeleteFunc(s.nodes, func(node nodeSnapshot) bool {
		return node.Role != config.RoleBackend && !slices.Contains(names, node.Name)
	})
	for _, name := range names {
		if _, err := c.Settings.FindNode(config.RoleStorage, name); err == nil {
			continue
		}
		// A dead server may have been deleted from the configuration without a drain.
		current, err := c.ReadMap()
		if err != nil {
			return nil, fmt.Errorf("the configuration has no storage server named %q: %w", name, err)
		}
		listed := current.FindStorageServer(name)
		if listed == nil {
			return nil, fmt.Errorf("the cluster has no storage server named %q; see 'tenure status'", name)
		}
		s.nodes = append(s.nodes, nodeSnapshot{Node: config.Node{Name: name, Role: config.RoleStorage, Address: listed.Address}})
	}
	c.probeNodes(s)
	waiver := &Waiver{WitnessNames: names}
	for _, node := range s.nodes {
		if node.Role == config.RoleStorage && node.report != nil {
			return nil, fmt.Errorf("%s answers, and only a silent witness can be waived; see 'tenure status'", node.Name)
		} else if node.backend != nil {
			waiver.BackendServers = append(waiver.BackendServers, node.GetPeer())
		}
	}
	if len(waiver.BackendServers) == 0 {
		return nil, errors.New("no backend server answers, and a waiver covers only running ones; start them, and repeat the command")
	}
	return waiver, nil
}

// ApplyWaiver sends waiver to each of its backend servers. It is idempotent.
func (c *Client) ApplyWaiver(waiver *Waiver) (err error) {
	for _, peer := range waiver.BackendServers {
		if _, callErr := backendrpc.WaiveWitnesses.Call(c.Endpoint, peer, probeTimeout, &backendrpc.WaiveRequest{Names: waiver.WitnessNames}); callErr != nil {
			err = errors.Join(err, fmt.Errorf("%s has not taken the waiver, so repeat the command: %w", peer.Name, callErr))
		}
	}
	return err
}

// AcknowledgeLostWrites ends the report of lost writes by the storage server with name.
func (c *Client) AcknowledgeLostWrites(name string) error {
	node, err := c.Settings.FindNode(config.RoleStorage, name)
	if err != nil {
		return err
	}
	if err := witness.AcknowledgeLoss(c.Endpoint, node.GetPeer()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// addLostWriteProblems reports each witness that has returned with writes which the running history lacks.
func (s *Status) addLostWriteProblems(nodes []nodeSnapshot) {
	for _, node := range nodes {
		if node.report != nil && node.report.LostWritesReason != "" {
			s.addProblem(KindWritesLost, []string{node.Name}, "acknowledged writes may be lost, according to %s: %s; run 'tenure fsck', "+
				"repeat the writes and deletes that followed the snapshots, and then run 'tenure witness acknowledge %[1]s'",
				node.Name, node.report.LostWritesReason)
		}
	}
}
