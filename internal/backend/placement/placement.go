// Package placement maps keys to groups, and groups to servers.
//
// A group is the unit of replication and catch-up: the keys of one class in one
// slot. A partition never spans groups. The first layout depends only on the model,
// the order of the server names, and which servers share a host or a zone.
package placement

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/ordered"
	"tenure/internal/backend/widecolumn"
)

const slotCount = backendrpc.SlotCount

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

// GetSlot returns the index of the group's slot.
func (g GroupID) GetSlot() int { return int(g % slotCount) }

// GetGroupID returns the group of class in slot.
func GetGroupID(class backend.Class, slot int) GroupID { return GroupID(int(class)*slotCount + slot) }

// Placement is a valid Layout with its Model. It is immutable.
type Placement struct {
	*backendrpc.Layout
	Model Model
}

// New validates topology, and returns the Placement of a backend that is created with it.
func New(topology backend.Topology) (*Placement, error) {
	layout := &backendrpc.Layout{Version: 1, Model: string(topology.Model)}
	for _, server := range topology.Servers {
		layout.Servers = append(layout.Servers, NewLayoutServer(server))
	}
	slices.SortFunc(layout.Servers, func(left, right backendrpc.LayoutServer) int { return strings.Compare(left.Name, right.Name) })
	if err := validateServers(layout.Servers); err != nil {
		return nil, err
	}
	sets, err := assignSlots(layout.Servers)
	if err != nil {
		return nil, err
	}
	description := fmt.Appendf(nil, "%q", topology.Model)
	for _, server := range layout.Servers {
		description = fmt.Appendf(description, "%q", server.Name)
	}
	layout.Fingerprint = xxh3.Hash(fmt.Append(description, sets))
	for slot, set := range sets {
		layout.Slots[slot] = backendrpc.Slot{Replicas: sortSet(set), Epoch: layout.Version, PhaseVersion: layout.Version}
	}
	return Load(layout)
}

// NewLayoutServer returns the entry of server in a Layout.
func NewLayoutServer(server backend.Server) backendrpc.LayoutServer {
	return backendrpc.LayoutServer{Name: server.Name, Address: server.Address, Host: server.Host, Zone: server.Zone}
}

// Load validates layout and returns its Placement, which retains it.
func Load(layout *backendrpc.Layout) (*Placement, error) {
	if err := validateServers(layout.Servers); err != nil {
		return nil, err
	}
	isInvalid := func(set backendrpc.ReplicaSet) bool {
		return set[0] < 0 || set[0] >= set[1] || set[1] >= set[2] || set[2] >= len(layout.Servers)
	}
	if len(layout.Targets) != 0 && len(layout.Targets) != slotCount || slices.ContainsFunc(layout.Targets, isInvalid) {
		return nil, fmt.Errorf("the %d targets of backend layout %d are invalid", len(layout.Targets), layout.Version)
	}
	for index, slot := range layout.Slots {
		if slot.Phase > backendrpc.PhaseSwitching || slices.ContainsFunc(slot.ListSets(), isInvalid) {
			return nil, fmt.Errorf("slot %d of backend layout %d is invalid: %+v", index, layout.Version, slot)
		}
	}
	switch backend.Model(layout.Model) {
	case backend.ModelOrdered:
		return &Placement{Layout: layout, Model: getOrderedModel()}, nil
	case backend.ModelWideColumn:
		return &Placement{Layout: layout, Model: widecolumn.Model{}}, nil
	default:
		return nil, fmt.Errorf("backend model is %q, expected %q or %q", layout.Model, backend.ModelOrdered, backend.ModelWideColumn)
	}
}

var getOrderedModel = sync.OnceValue(ordered.NewModel)

func validateServers(servers []backendrpc.LayoutServer) error {
	if len(servers) > MaxServerCount {
		return fmt.Errorf("backend has %d servers, drained ones included; limit is %d", len(servers), MaxServerCount)
	}
	names := map[string]bool{}
	for _, server := range servers {
		if server.Name == "" || server.Address == "" {
			return fmt.Errorf("backend server name=%q address=%q: both are required", server.Name, server.Address)
		}
		if names[server.Name] {
			return fmt.Errorf("two backend servers are named %q", server.Name)
		}
		names[server.Name] = true
	}
	return nil
}

// LocateGroup returns the group of key, which must pass backendrpc.ValidateKey.
func (p *Placement) LocateGroup(key string) GroupID {
	return GetGroupID(backend.Class(key[0]), int(p.Model.LocateSlot(key)))
}

// GetReplicas returns the servers that serve group.
func (p *Placement) GetReplicas(group GroupID) backendrpc.ReplicaSet {
	return p.Slots[group.GetSlot()].Replicas
}

// GetRoute returns the Route of a request to a replica of group.
func (p *Placement) GetRoute(group GroupID) backendrpc.Route {
	return backendrpc.Route{Fingerprint: p.Fingerprint, Epoch: p.Slots[group.GetSlot()].Epoch}
}

// IsInSlot reports whether partition is in the slot with the given ordinal, modulo the number of slots. Every
// layout spreads the first slots evenly, so partitions that are chosen for the ordinals 0 to n are spread evenly too.
func (p *Placement) IsInSlot(partition backend.Partition, ordinal int) bool {
	key, err := backendrpc.EncodeKey(partition, "")
	return err == nil && p.LocateGroup(key).GetSlot() == ordinal%slotCount
}
