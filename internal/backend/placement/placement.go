// Package placement maps keys to groups, and groups to servers.
//
// A group is the unit of replication and catch-up: the keys of one class in one
// slot. A partition never spans groups. The result depends only on the model,
// the order of the server names, and which servers share a host or a zone.
package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/ordered"
	"tenure/internal/backend/widecolumn"
)

const slotCount = 256

// GroupCount is the number of groups. Their IDs ascend by class.
const GroupCount = backendrpc.ClassCount * slotCount

// MaxServerCount is the number of servers above which some would hold no replica.
const MaxServerCount = slotCount * backendrpc.ReplicaCount

// Model is everything in which the backends differ. Keys are encoded, and pass backendrpc.ValidateKey.
type Model interface {
	// LocateSlot returns the slot of key within its class.
	LocateSlot(key string) uint8
	// ClipRange returns the end of the longest prefix of [start, end) that lies in start's group.
	ClipRange(start, end string) (string, error)
	// ChooseVersion returns the version with which a write starts. It is never 0.
	ChooseVersion(wallTime time.Time, deleted bool) uint64
	// MustSupersede reports whether a write is repeated above a conflicting version.
	MustSupersede(deleted bool) bool
}

// GroupID identifies a group. It is below GroupCount.
type GroupID uint16

// GetClass returns the class of the group's keys.
func (g GroupID) GetClass() backend.Class { return backend.Class(g / slotCount) }

// Replicas holds indexes into Placement.Servers.
type Replicas [backendrpc.ReplicaCount]int

// Placement is immutable.
type Placement struct {
	Model Model
	// Servers is sorted by name.
	Servers []backend.Server
	// Fingerprint is equal for two Placements if they store every key on the same servers.
	Fingerprint uint64
	slots       [slotCount]Replicas
}

// New validates topology and returns its Placement.
func New(topology backend.Topology) (*Placement, error) {
	p := &Placement{Servers: slices.Clone(topology.Servers)}
	switch topology.Model {
	case backend.ModelOrdered:
		p.Model = ordered.NewModel()
	case backend.ModelWideColumn:
		p.Model = widecolumn.Model{}
	default:
		return nil, fmt.Errorf("backend model is %q, expected %q or %q", topology.Model, backend.ModelOrdered, backend.ModelWideColumn)
	}
	if len(p.Servers) > MaxServerCount {
		return nil, fmt.Errorf("backend has %d servers, limit is %d", len(p.Servers), MaxServerCount)
	}
	slices.SortFunc(p.Servers, func(left, right backend.Server) int { return strings.Compare(left.Name, right.Name) })
	description := fmt.Appendf(nil, "%q", topology.Model)
	for index, server := range p.Servers {
		if server.Name == "" || server.Address == "" {
			return nil, fmt.Errorf("backend server name=%q address=%q: both are required", server.Name, server.Address)
		}
		if index > 0 && server.Name == p.Servers[index-1].Name {
			return nil, fmt.Errorf("two backend servers are named %q", server.Name)
		}
		description = fmt.Appendf(description, "%q", server.Name)
	}
	if err := p.assignSlots(); err != nil {
		return nil, err
	}
	p.Fingerprint = xxh3.Hash(fmt.Append(description, p.slots))
	return p, nil
}

// assignSlots breaks ties by server index, which yields few distinct replica
// sets: two simultaneous failures then rarely share a group.
func (p *Placement) assignSlots() error {
	replicaCounts := make([]int, len(p.Servers))
	for slot := range p.slots {
		chosen := p.slots[slot][:0]
		for range backendrpc.ReplicaCount {
			best := p.chooseServer(chosen, replicaCounts)
			if best < 0 {
				return fmt.Errorf("backend servers are on %d distinct hosts, at least %d are required", len(chosen), backendrpc.ReplicaCount)
			}
			chosen = append(chosen, best)
			replicaCounts[best]++
		}
	}
	return nil
}

// chooseServer returns the least loaded server in the least used zone that
// shares no host with chosen, or -1.
func (p *Placement) chooseServer(chosen, replicaCounts []int) int {
	best, bestZoneCount := -1, 0
	for index, server := range p.Servers {
		zoneCount, sharesHost := 0, false
		for _, other := range chosen {
			sharesHost = sharesHost || other == index || (server.Host != "" && server.Host == p.Servers[other].Host)
			if server.Zone == p.Servers[other].Zone {
				zoneCount++
			}
		}
		if !sharesHost && (best < 0 || cmp.Or(zoneCount-bestZoneCount, replicaCounts[index]-replicaCounts[best]) < 0) {
			best, bestZoneCount = index, zoneCount
		}
	}
	return best
}

// LocateGroup returns the group of key, which must pass backendrpc.ValidateKey.
func (p *Placement) LocateGroup(key string) GroupID {
	return GroupID(key[0])*slotCount + GroupID(p.Model.LocateSlot(key))
}

// GetReplicas returns the servers of group.
func (p *Placement) GetReplicas(group GroupID) Replicas { return p.slots[group%slotCount] }

// FindServer returns the index of the server with name.
func (p *Placement) FindServer(name string) (int, error) {
	index := slices.IndexFunc(p.Servers, func(server backend.Server) bool { return server.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("the backend topology has no server named %q", name)
	}
	return index, nil
}

// GetRoute returns the Route of a request to the server at serverIndex.
func (p *Placement) GetRoute(serverIndex int) backendrpc.Route {
	return backendrpc.Route{Fingerprint: p.Fingerprint, ServerIndex: serverIndex}
}
