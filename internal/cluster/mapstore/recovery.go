package mapstore

import (
	"fmt"
	"path"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// recoveryPrefix starts the keys of the Recovery records. The latest sorts first, and none is deleted.
const recoveryPrefix = "recovery/"

// GetPartition returns the partition of the maps and of the Recovery records.
func GetPartition() backend.Partition { return getPartition() }

// FindHighestVersion returns the highest version of a proposed or published map among keys of GetPartition, or 0.
func FindHighestVersion(keys []string) (highest clustermap.Version, err error) {
	for _, key := range keys {
		if strings.HasPrefix(key, proposalPrefix) || strings.HasPrefix(key, mapPrefix) {
			version, err := parseVersion(path.Base(key))
			if err != nil {
				return 0, fmt.Errorf("parse key=%q: %w", key, err)
			}
			highest = max(highest, version)
		}
	}
	return highest, nil
}

// EncodeRecovery returns the key and the value of recovery in GetPartition. number exceeds that of every earlier one.
func EncodeRecovery(recovery *Recovery, number uint64) (key string, value []byte, err error) {
	value, err = encodeValue(recovery)
	return recoveryPrefix + backend.EncodeDescending(number), value, err
}

// FindPendingRecovery returns the latest Recovery if no published map has accepted its loss, and otherwise nil.
func FindPendingRecovery(runtime sched.Runtime, store backend.Backend) (*Recovery, error) {
	key, err := listFirstKey(store, recoveryPrefix)
	if key == "" {
		return nil, err
	}
	recovery := new(Recovery)
	if err := readValue(store, recoveryPrefix+key, recovery); err != nil {
		return nil, err
	}
	published, err := LoadMap(runtime, store, nil)
	if err != nil || published.HasAcceptedLoss(recovery.Abandoned) {
		return nil, err
	}
	return recovery, nil
}

// CommitLoss wins an election under a random candidate ID, and commits the map that gives up the history which has reached recovery.Abandoned (R32).
// If another candidate has proposed that map, it only publishes a successor.
func CommitLoss(runtime sched.Runtime, store backend.Backend, recovery *Recovery, holders clustermap.VolumeHolders) error {
	writer, err := Elect(runtime, store, clustermap.IncarnationID(max(1, runtime.Random())), nil)
	if err != nil {
		return err
	} else if writer.GetBase().Version == 0 {
		return ErrNoMap
	}
	draft := clustermap.NewDraft(writer.GetBase())
	if !writer.GetBase().HasAcceptedLoss(recovery.Abandoned) {
		draft.AcceptLoss(recovery.Abandoned)
		if len(recovery.StorageServers) > 0 {
			draft.AdoptStorageServers(recovery.StorageServers, recovery.StorageNames)
		}
		draft.AdoptMovedReplicas(holders, recovery.StorageNames)
		draft.AdoptVolumes(holders)
	}
	return writer.Commit(&draft.Map)
}
