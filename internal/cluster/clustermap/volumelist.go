package clustermap

import (
	"fmt"
	"iter"

	"github.com/tinylib/msgp/msgp"
)

const (
	// Each level of a VolumeList is indexed by digitBitCount bits of the ID, from the highest.
	digitBitCount = 4
	digitCount    = 1 << digitBitCount
	rootShift     = 32 - digitBitCount

	volumeStateCount = VolumeCondemned + 1
	// maxDecodedVolumeCount equals the limit of the other arrays of a Map.
	maxDecodedVolumeCount = 1 << 20
)

// VolumeList is an immutable set of volumes in the order of their IDs. The zero value is empty.
//
// It is a radix tree, and a changed list shares all other paths with its source. So a change, the comparison of related lists and the iteration
// over one state take time only for the volumes that they concern. Equal sets have equal trees. Callers must not change a volume through its pointer.
type VolumeList struct {
	root *volumeNode
	// servers is nil if root is.
	servers *serverCounts
}

// volumeNode is never empty. One at shift 0 has only volumes, and any other only children.
type volumeNode struct {
	// counts has the number of volumes under the node, by state.
	counts   [volumeStateCount]int32
	children [digitCount]*volumeNode
	volumes  [digitCount]*Volume
}

// stateSet has the bit 1<<state for each of its states.
type stateSet uint8

// newStateSet returns the set of all states if states is empty.
func newStateSet(states []VolumeState) (set stateSet) {
	if len(states) == 0 {
		return 1<<volumeStateCount - 1
	}
	for _, state := range states {
		set |= 1 << state
	}
	return set
}

// selectVolume returns volume, or nil unless it is in one of the states.
func (s stateSet) selectVolume(volume *Volume) *Volume {
	if volume == nil || s&(1<<volume.State) == 0 {
		return nil
	}
	return volume
}

// countVolumes returns 0 if n is nil.
func (n *volumeNode) countVolumes(states stateSet) (count int) {
	for state := range volumeStateCount {
		if n != nil && states&(1<<state) != 0 {
			count += int(n.counts[state])
		}
	}
	return count
}

// NewVolumeList returns a list of volumes. Of several with one ID it keeps the last.
func NewVolumeList(volumes ...Volume) VolumeList { return VolumeList{}.applyChanges(nil, volumes) }

// applyChanges returns l without removed, and then with volumes. It copies each path of l at most once.
func (l VolumeList) applyChanges(removed []VolumeID, volumes []Volume) VolumeList {
	changed := l
	for _, id := range removed {
		if previous := changed.FindVolume(id); previous != nil {
			changed = changed.replaceVolume(previous, nil, l)
		}
	}
	for _, volume := range volumes {
		changed = changed.replaceVolume(changed.FindVolume(volume.ID), &volume, l)
	}
	return changed
}

// FindVolume returns the volume with the given ID, or nil.
func (l VolumeList) FindVolume(id VolumeID) *Volume {
	node := l.root
	for shift := rootShift; shift > 0 && node != nil; shift -= digitBitCount {
		node = node.children[id>>shift%digitCount]
	}
	if node == nil {
		return nil
	}
	return node.volumes[id%digitCount]
}

// CountVolumes returns the number of volumes in states, or of all if states is empty.
func (l VolumeList) CountVolumes(states ...VolumeState) int {
	return l.root.countVolumes(newStateSet(states))
}

// PutVolume returns l with volume added, or in place of the one with its ID.
func (l VolumeList) PutVolume(volume Volume) VolumeList {
	return l.replaceVolume(l.FindVolume(volume.ID), &volume, l)
}

// RemoveVolume returns l without the volume with the given ID.
func (l VolumeList) RemoveVolume(id VolumeID) VolumeList {
	return l.applyChanges([]VolumeID{id}, nil)
}

// replaceVolume returns l with next in place of previous. One of those may be nil. It changes the parts of l that shared, its source, lacks.
func (l VolumeList) replaceVolume(previous, next *Volume, shared VolumeList) VolumeList {
	root := l.root.replaceVolume(rootShift, previous, next, shared.root)
	if root == nil {
		return VolumeList{}
	}
	return VolumeList{root: root, servers: l.servers.replaceVolume(previous, next, shared.servers)}
}

// replaceVolume is VolumeList.replaceVolume for the subtree n, which may be nil.
func (n *volumeNode) replaceVolume(shift int, previous, next *Volume, shared *volumeNode) *volumeNode {
	if n == nil {
		n = &volumeNode{}
	} else if n == shared {
		n = new(*n)
	}
	var id VolumeID
	if previous != nil {
		id, n.counts[previous.State] = previous.ID, n.counts[previous.State]-1
	}
	if next != nil {
		id, n.counts[next.State] = next.ID, n.counts[next.State]+1
	}
	if n.counts == [volumeStateCount]int32{} {
		return nil
	}
	if digit := id >> shift % digitCount; shift == 0 {
		n.volumes[digit] = next
	} else {
		if shared != nil {
			shared = shared.children[digit]
		}
		n.children[digit] = n.children[digit].replaceVolume(shift-digitBitCount, previous, next, shared)
	}
	return n
}

// IterateVolumes yields the volumes in states, or all if states is empty, in ascending order of ID.
func (l VolumeList) IterateVolumes(states ...VolumeState) iter.Seq[*Volume] {
	selected := newStateSet(states)
	return func(yield func(*Volume) bool) { l.root.visitVolumes(selected, 0, yield) }
}

// IterateNewestFirst is IterateVolumes in descending order.
func (l VolumeList) IterateNewestFirst(states ...VolumeState) iter.Seq[*Volume] {
	selected := newStateSet(states)
	return func(yield func(*Volume) bool) { l.root.visitVolumes(selected, digitCount-1, yield) }
}

// visitVolumes returns false once yield has. It visits the digits in the order of digit^digitMask.
func (n *volumeNode) visitVolumes(states stateSet, digitMask int, yield func(*Volume) bool) bool {
	if n.countVolumes(states) == 0 {
		return true
	}
	for index := range digitCount {
		child, volume := n.children[index^digitMask], states.selectVolume(n.volumes[index^digitMask])
		if child != nil && !child.visitVolumes(states, digitMask, yield) || volume != nil && !yield(volume) {
			return false
		}
	}
	return true
}

// HasVolume reports whether some volume satisfies predicate.
func (l VolumeList) HasVolume(predicate func(Volume) bool) bool {
	for volume := range l.IterateVolumes() {
		if predicate(*volume) {
			return true
		}
	}
	return false
}

// ListVolumes returns a copy of each volume, in ascending order of ID.
func (l VolumeList) ListVolumes() []Volume {
	volumes := make([]Volume, 0, l.CountVolumes())
	for volume := range l.IterateVolumes() {
		volumes = append(volumes, *volume)
	}
	return volumes
}

// IterateChanges yields each volume that differs between previous and l, as it is in each, in ascending order of ID.
// It yields nil for a volume that one of the lists lacks, or has outside states. If states is empty, all count.
func (l VolumeList) IterateChanges(previous VolumeList, states ...VolumeState) iter.Seq2[*Volume, *Volume] {
	selected := newStateSet(states)
	return func(yield func(before, after *Volume) bool) { visitChanges(previous.root, l.root, selected, yield) }
}

func visitChanges(previous, next *volumeNode, states stateSet, yield func(before, after *Volume) bool) bool {
	switch {
	case previous == next:
		return true
	case previous.countVolumes(states) == 0:
		return next.visitVolumes(states, 0, func(added *Volume) bool { return yield(nil, added) })
	case next.countVolumes(states) == 0:
		return previous.visitVolumes(states, 0, func(removed *Volume) bool { return yield(removed, nil) })
	}
	for digit := range digitCount {
		before, after := states.selectVolume(previous.volumes[digit]), states.selectVolume(next.volumes[digit])
		isEqual := before == after || before != nil && after != nil && before.Equal(after)
		if !isEqual && !yield(before, after) || !visitChanges(previous.children[digit], next.children[digit], states, yield) {
			return false
		}
	}
	return true
}

// MarshalMsg implements msgp.Marshaler. The encoding is an array of the volumes in ascending order of ID.
func (l *VolumeList) MarshalMsg(output []byte) (_ []byte, err error) {
	output = msgp.AppendArrayHeader(output, uint32(l.CountVolumes()))
	for volume := range l.IterateVolumes() {
		if output, err = volume.MarshalMsg(output); err != nil {
			return nil, err
		}
	}
	return output, nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (l *VolumeList) UnmarshalMsg(input []byte) ([]byte, error) {
	count, input, err := msgp.ReadArrayHeaderBytes(input)
	if err != nil {
		return nil, err
	} else if count > maxDecodedVolumeCount {
		return nil, msgp.ErrLimitExceeded
	}
	var decoded VolumeList
	for previousID := int64(-1); count > 0; count-- {
		volume := new(Volume)
		if input, err = volume.UnmarshalMsg(input); err != nil {
			return nil, err
		}
		if int64(volume.ID) <= previousID {
			return nil, fmt.Errorf("volume %d follows volume %d, expected a higher ID", volume.ID, previousID)
		}
		decoded, previousID = decoded.replaceVolume(nil, volume, VolumeList{}), int64(volume.ID)
	}
	*l = decoded
	return input, nil
}

// Msgsize returns an upper bound of the encoded size of l.
func (l *VolumeList) Msgsize() int {
	size := msgp.ArrayHeaderSize
	for volume := range l.IterateVolumes() {
		size += volume.Msgsize()
	}
	return size
}
