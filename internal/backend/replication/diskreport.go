package replication

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/envelope"
)

// DiskReport describes the disk of a stopped server. The zero value with a Name describes an empty disk.
type DiskReport struct {
	Name         string
	CommitCounts backendrpc.CommitCounts
	// Layout is nil if the disk has none.
	Layout *backendrpc.Layout
	// Sets has each replica set of Layout that includes the server.
	Sets []SetReport
}

// SetReport is what a disk stores about one replica set.
type SetReport struct {
	Set backendrpc.ReplicaSet
	// Position is the disk's in Set.
	Position   int
	Membership backendrpc.Membership
	// Lineage includes the last boot on the disk.
	Lineage backendrpc.Lineage
}

// ReadDiskReport describes store, which belongs to the stopped server with name.
func ReadDiskReport(store localstore.Reader, name string) (*DiskReport, error) {
	if stored, err := store.Read(backend.ClassControl, []byte(identityKey)); err == nil {
		defer stored.Release()
		if _, err := envelope.Unwrap(1, stored.Bytes); err == nil {
			return nil, errors.New("the disk has format 1; start its server once, which converts it")
		}
	}
	report := &DiskReport{Name: name, CommitCounts: getCommitCounts(store), Layout: &backendrpc.Layout{}}
	if err := loadRecord(store, layoutKey, report.Layout); err != nil || report.Layout.Version == 0 {
		return &DiskReport{Name: name}, err
	}
	selfIndex := report.Layout.FindServer(name)
	for _, members := range listSets(report.Layout, selfIndex) {
		set := SetReport{Set: members, Position: members.FindPosition(selfIndex)}
		if err := loadRecord(store, getMembershipKey(members), &set.Membership); err != nil {
			return nil, err
		}
		set.Lineage = *inferLineage(&set.Membership, set.Position)
		if err := loadRecord(store, getLineageKey(members), &set.Lineage); err != nil {
			return nil, err
		}
		if bootID := set.Membership.OwnBootID; bootID != 0 && bootID != set.Lineage.EndedBootID {
			set.Lineage.AddBoot(set.Position, backendrpc.BootProgress{BootID: bootID, CommitCounts: report.CommitCounts})
		}
		report.Sets = append(report.Sets, set)
	}
	return report, nil
}

// FindSet returns the report of set, or nil.
func (d *DiskReport) FindSet(set backendrpc.ReplicaSet) *SetReport {
	if index := slices.IndexFunc(d.Sets, func(report SetReport) bool { return report.Set == set }); index >= 0 {
		return &d.Sets[index]
	}
	return nil
}

// HasDivergedFrom reports whether no merge may include both disks of one replica set (R32).
func (s *SetReport) HasDivergedFrom(other *SetReport) bool {
	return hasDiverged(diskHistory{position: s.Position, lineage: &s.Lineage}, diskHistory{position: other.Position, lineage: &other.Lineage})
}

// ListStoredKeys returns the keys of partition that have a value in store, in no particular order.
func ListStoredKeys(store localstore.Reader, partition backend.Partition) (keys []string, err error) {
	prefix, err := backendrpc.EncodeKey(partition, "")
	if err != nil {
		return nil, err
	}
	err = store.ScanKeys(partition.Class, func(stored string) error {
		if !strings.HasPrefix(stored, prefix) {
			return nil
		}
		entry, err := decodeStoredKey(stored)
		if entry.Stamp.HasValue() {
			keys = append(keys, entry.Key[len(prefix):])
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list partition %q: %w", partition.Name, err)
	}
	return keys, nil
}
