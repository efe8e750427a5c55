// Package usage counts the objects of a shard by age and by volume. It performs no I/O.
//
// A Table is additive: the table of a shard is the sum of the tables of its
// changes, in any order. Its counts only steer. Its maxima are part of a proof,
// so no change lowers them (R22).
package usage

import (
	"cmp"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Table Key Group VolumeRow BucketSize
//msgp:replace clustermap.BucketID with:uint32
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.ClusterTime with:int64
//msgp:limit arrays:4194304

// Table holds the counts of some objects and parts. Its zero value is empty. It is not safe for concurrent use.
type Table struct {
	Groups []Group // Sorted by Key.
}

// Key identifies the entries that are counted together.
type Key struct {
	Bucket clustermap.BucketID
	// IsUpload selects the bucket's unfinished uploads and their parts, which no cutoff covers.
	IsUpload bool
	// Prefix is a prefix of every entry's key.
	Prefix string
}

// Group holds the counts of one Key.
type Group struct {
	Key     Key
	Slots   Histogram
	Volumes []VolumeRow // Sorted by ID.
}

// VolumeRow describes a group's pointers into one volume.
type VolumeRow struct {
	ID        clustermap.VolumeID
	LiveBytes int64
	// Newest is the highest write time of any pointer that was ever counted.
	Newest clustermap.ClusterTime
}

// BucketSize is the size of a bucket's objects and parts, or of some of them.
type BucketSize struct {
	Bucket    clustermap.BucketID
	ByteCount int64
}

func compareKeys(left, right Key) int {
	if left.Bucket != right.Bucket {
		return cmp.Compare(left.Bucket, right.Bucket)
	}
	if left.IsUpload == right.IsUpload {
		return strings.Compare(left.Prefix, right.Prefix)
	}
	if left.IsUpload {
		return 1
	}
	return -1
}

// GetCutoff returns the write time below which current covers every entry of the group.
func (k Key) GetCutoff(current *clustermap.Map) clustermap.ClusterTime {
	if k.IsUpload {
		return 0
	}
	cutoff, _ := clustermap.GetCutoff(current, k.Bucket, k.Prefix)
	return cutoff
}

// GetGroup returns the group of key, which it adds if it is absent. The result is valid until the next call.
func (t *Table) GetGroup(key Key) *Group {
	index, found := slices.BinarySearchFunc(t.Groups, key, func(group Group, key Key) int { return compareKeys(group.Key, key) })
	if !found {
		t.Groups = slices.Insert(t.Groups, index, Group{Key: key})
	}
	return &t.Groups[index]
}

// AddRow adds row to the group's row of the same volume.
func (g *Group) AddRow(row VolumeRow) {
	g.Volumes = addItem(g.Volumes, row, getVolumeID, sumRows)
}

// AppendUncovered appends those of volumes of which the group has a row that current does not cover.
func (g *Group) AppendUncovered(uncovered []clustermap.VolumeID, current *clustermap.Map, volumes []clustermap.VolumeID) []clustermap.VolumeID {
	cutoff := g.Key.GetCutoff(current)
	for _, id := range volumes {
		if index, found := findItem(g.Volumes, id, getVolumeID); found && g.Volumes[index].Newest >= cutoff {
			uncovered = append(uncovered, id)
		}
	}
	return uncovered
}

func getVolumeID(row VolumeRow) clustermap.VolumeID { return row.ID }

func sumRows(left, right VolumeRow) VolumeRow {
	return VolumeRow{left.ID, left.LiveBytes + right.LiveBytes, max(left.Newest, right.Newest)}
}

// AddTable adds other, with which t shares no memory afterwards.
func (t *Table) AddTable(other *Table) {
	for index := range other.Groups {
		if source := &other.Groups[index]; !source.isEmpty() {
			target := t.GetGroup(source.Key)
			target.Slots.AddHistogram(source.Slots)
			target.Volumes = AddItems(target.Volumes, source.Volumes, getVolumeID, sumRows)
		}
	}
}

func (g *Group) isEmpty() bool { return len(g.Slots) == 0 && len(g.Volumes) == 0 }

// IsEmpty reports whether the table has no row.
func (t *Table) IsEmpty() bool {
	return !slices.ContainsFunc(t.Groups, func(group Group) bool { return !group.isEmpty() })
}

// Reset empties the table, and keeps the memory of the groups that had rows.
func (t *Table) Reset() {
	t.Groups = slices.DeleteFunc(t.Groups, func(group Group) bool { return group.isEmpty() })
	for index := range t.Groups {
		group := &t.Groups[index]
		group.Slots, group.Volumes = group.Slots[:0], group.Volumes[:0]
	}
}

// RemoveGroups removes the groups that isRemoved selects.
func (t *Table) RemoveGroups(isRemoved func(Key) bool) {
	t.Groups = slices.DeleteFunc(t.Groups, func(group Group) bool { return isRemoved(group.Key) })
}

// RemoveVolumes removes the rows of the volumes that isRemoved selects.
func (t *Table) RemoveVolumes(isRemoved func(clustermap.VolumeID) bool) {
	for index := range t.Groups {
		group := &t.Groups[index]
		group.Volumes = slices.DeleteFunc(group.Volumes, func(row VolumeRow) bool { return isRemoved(row.ID) })
	}
}

// PruneSlots removes the slots that current covers, and widens the others for their age.
func (t *Table) PruneSlots(current *clustermap.Map) {
	for index := range t.Groups {
		group := &t.Groups[index]
		group.Slots.Prune(group.Key.GetCutoff(current), current.ClusterTime)
	}
}

// PruneRows removes each row that can have no live pointer under current: its volume
// is deleted, or a cutoff over the group's whole prefix exceeds its maximum (R22).
func (t *Table) PruneRows(current *clustermap.Map) {
	for index := range t.Groups {
		group := &t.Groups[index]
		cutoff := group.Key.GetCutoff(current)
		group.Volumes = slices.DeleteFunc(group.Volumes, func(row VolumeRow) bool {
			if current.FindVolume(row.ID) == nil {
				return row.ID < current.NextVolumeID
			}
			return row.Newest < cutoff
		})
	}
	t.Groups = slices.DeleteFunc(t.Groups, func(group Group) bool { return group.isEmpty() })
}

// SplitTable returns tables of at most rowCount slots and rows each, whose sum is t. They share memory with t.
func (t *Table) SplitTable(rowCount int) (parts []Table) {
	available := 0
	for _, group := range t.Groups {
		for !group.isEmpty() {
			if available == 0 {
				parts, available = append(parts, Table{}), rowCount
			}
			slotCount := min(len(group.Slots), available)
			volumeCount := min(len(group.Volumes), available-slotCount)
			last := &parts[len(parts)-1]
			last.Groups = append(last.Groups, Group{group.Key, group.Slots[:slotCount], group.Volumes[:volumeCount]})
			group.Slots, group.Volumes, available = group.Slots[slotCount:], group.Volumes[volumeCount:], available-slotCount-volumeCount
		}
	}
	return parts
}

func findItem[Item any, ID cmp.Ordered](items []Item, id ID, getID func(Item) ID) (int, bool) {
	return slices.BinarySearchFunc(items, id, func(item Item, id ID) int { return cmp.Compare(getID(item), id) })
}

// addItem adds item to the sorted list items.
func addItem[Item any, ID cmp.Ordered](items []Item, item Item, getID func(Item) ID, sum func(left, right Item) Item) []Item {
	index, found := findItem(items, getID(item), getID)
	if !found {
		return slices.Insert(items, index, item)
	}
	items[index] = sum(items[index], item)
	return items
}

// AddItems adds the sorted list added to the sorted list items. It moves each element of items at most once.
func AddItems[Item any, ID cmp.Ordered](items, added []Item, getID func(Item) ID, sum func(left, right Item) Item) []Item {
	var absent []Item
	start := 0
	for _, item := range added {
		found := start < len(items) && getID(items[start]) == getID(item)
		if !found {
			var offset int
			offset, found = findItem(items[start:], getID(item), getID)
			start += offset
		}
		if found {
			items[start] = sum(items[start], item)
			start++
		} else {
			absent = append(absent, item)
		}
	}
	end := len(items)
	items = append(items, absent...)
	for remaining := len(absent); remaining > 0; remaining-- {
		item := absent[remaining-1]
		index, _ := findItem(items[:end], getID(item), getID)
		copy(items[index+remaining:], items[index:end])
		items[index+remaining-1], end = item, index
	}
	return items
}
