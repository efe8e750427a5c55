package archiver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// archiveCallTimeout limits a call in which a metadata server reads or writes a few small files.
const archiveCallTimeout = 30 * time.Second

// PrepareArchive checks that all members of current can write to one and the same store at the location in settings, and
// makes that an archive of the cluster unless it is one. It returns the archive's ID.
// For an earlier archive with restore points, it also returns their policy, which is empty if they record none.
func PrepareArchive(endpoint rpc.Endpoint, current *clustermap.Map, settings clustermap.BackupSettings) (uint64, *archive.Policy, error) {
	if len(current.Members) == 0 {
		return 0, nil, errors.New("no metadata server is running")
	}
	nonce, first := endpoint.Runtime.Random()|1, &current.Members[0]
	callMember := func(member *clustermap.Member, step probeStep) (*probeReply, error) {
		reply, err := probeArchive.Call(endpoint, member.GetPeer(), archiveCallTimeout, &probeRequest{Settings: settings, Step: step, Nonce: nonce})
		if err != nil {
			return nil, fmt.Errorf("metadata server %s on host %s cannot use %s: %w", member.Name, member.Host, settings.URL, err)
		}
		return reply, nil
	}
	if _, err := callMember(first, stepCreate); err != nil {
		return 0, nil, err
	}
	err := sched.RunParallel(endpoint.Runtime, len(current.Members), len(current.Members), func(index int) error {
		_, err := callMember(&current.Members[index], stepVerify)
		return err
	})
	if err != nil {
		_, _ = callMember(first, stepAbort)
		return 0, nil, err
	}
	reply, err := callMember(first, stepClaim)
	if err != nil {
		return 0, nil, err
	}
	// Before ClaimVersion no reply has a policy. A new archive has the nonce as its ID.
	isEarlier := reply.ArchiveID != nonce && (current.Backup == nil || current.Backup.Settings.ArchiveID != reply.ArchiveID)
	if isEarlier && current.ClusterVersion < archive.ClaimVersion {
		return reply.ArchiveID, &archive.Policy{}, nil
	}
	return reply.ArchiveID, reply.Policy, nil
}

func (e *environment) handleProbe(request *probeRequest) (*probeReply, error) {
	target, err := e.openStore(&request.Settings, request.Step == stepCreate)
	if err != nil {
		return nil, err
	}
	name, content := fmt.Sprintf("probe-%016x", request.Nonce), []byte("tenure")
	switch request.Step {
	case stepCreate:
		return &probeReply{}, target.Put(name, content)
	case stepVerify:
		if _, err := target.Get(name, 0, 0); err != nil {
			return nil, fmt.Errorf("it does not find a file that another metadata server has stored there; "+
				"a directory must be one file system that all their hosts mount at that path: %w", err)
		}
		return &probeReply{}, target.Put(name, content)
	}
	if err := target.Delete(name); err != nil || request.Step != stepClaim {
		return &probeReply{}, err
	}
	reply := &probeReply{}
	reply.ArchiveID, err = e.claimArchive(target, request.Nonce)
	if backup := e.Watcher.GetMap().Backup; err == nil && e.usesClaims() && (backup == nil || backup.Settings.ArchiveID != reply.ArchiveID) {
		reply.Policy, err = readPolicy(target)
	}
	return reply, err
}

// readPolicy returns probeReply.Policy.
func readPolicy(source store.Store) (*archive.Policy, error) {
	ids, err := archive.ListPoints(source)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	newest, _, err := archive.ReadPoint(source, ids[len(ids)-1])
	if archive.IsDamage(err) || err == nil && newest.Policy == nil {
		return &archive.Policy{}, nil
	} else if err != nil {
		return nil, err
	}
	return newest.Policy, nil
}

// claimArchive returns the ID of this cluster's archive in target. That is newID if target has had none.
func (e *environment) claimArchive(target store.Store, newID uint64) (uint64, error) {
	current, err := e.Watcher.Refresh()
	if err != nil {
		return 0, err
	}
	if err := e.repairHeader(target, current); err != nil {
		return 0, err
	}
	header, err := archive.ReadHeader(target)
	switch {
	case err == nil && (header.ClusterID != e.ClusterID || !bytes.Equal(header.SecretCheck, e.SecretCheck)):
		return 0, fmt.Errorf("it is the archive of cluster.id %q, or of another cluster.secret; choose an empty directory or prefix", header.ClusterID)
	case err == nil && header.CreationID != current.CreationID: // Pruning requires rounds that only increase (R49).
		return 0, errors.New("it is the archive of an earlier cluster with this cluster.id; choose an empty directory or prefix")
	case err == nil:
		return header.ID, nil
	case !errors.Is(err, store.ErrNotFound):
		return 0, err
	}
	// Pruning would delete the restore points of whichever cluster has written them.
	points, err := archive.ListPoints(target)
	if err != nil {
		return 0, err
	}
	if len(points) > 0 {
		return 0, fmt.Errorf("it has %d restore points, and lacks the file %q; choose an empty directory or prefix", len(points), archive.HeaderName)
	}
	header = &archive.Header{ID: newID, ClusterID: e.ClusterID, CreationID: current.CreationID, SecretCheck: e.SecretCheck}
	if e.usesClaims() {
		if err := archive.ClaimOwnership(target, e.getClusterVersion(), header); err != nil {
			return 0, err
		}
	}
	return newID, archive.WriteHeader(target, e.getClusterVersion(), header)
}

// repairHeader replaces a damaged or absent header, if target has restore points that are known to be this cluster's. An empty mount point has none.
func (e *environment) repairHeader(target store.Store, current *clustermap.Map) error {
	if _, err := archive.ReadHeader(target); !archive.IsDamage(err) {
		return err
	}
	ids, err := archive.ListPoints(target)
	if err != nil || len(ids) == 0 {
		return err
	}
	header, err := archive.ReadHeaderCopy(target)
	if backup := current.Backup; err == nil && header == nil && backup != nil && slices.ContainsFunc(ids, func(id archive.PointID) bool {
		return id.Round == backup.Progress.PointRound && id.Time == backup.Progress.PointTime
	}) {
		header = &archive.Header{ID: backup.Settings.ArchiveID, ClusterID: backup.Settings.ClusterID, CreationID: current.CreationID, SecretCheck: e.SecretCheck}
	}
	if err != nil || header == nil || header.ClusterID != e.ClusterID || header.CreationID != current.CreationID {
		return err
	}
	e.Logger.Warn("the archive's header is damaged or absent; storing it again")
	if err := archive.WriteHeader(target, e.getClusterVersion(), header); err != nil {
		return err
	}
	if _, err = target.Get(ids[len(ids)-1].GetName(), 0, 1); errors.Is(err, store.ErrNotFound) { // The mount has ended meanwhile.
		err = errors.Join(err, target.Delete(archive.HeaderName))
	}
	return err
}
