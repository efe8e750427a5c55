package node

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"tenure/internal/cluster/identity"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

const copyPollInterval = 250 * time.Millisecond

// startOnDirectory starts the role, unless its data_dir may have been unpacked from a backup without `tenure restore` (R32).
// Until the role starts, the directory's data stays unchanged, and the node reports no disk to others.
func (p *process) startOnDirectory(ctx context.Context) (service, error) {
	if p.directory == nil {
		return p.startService(ctx)
	}
	start := func() (service, error) {
		if err := p.directory.Activate(); err != nil {
			return nil, err
		}
		return p.startService(ctx)
	}
	if isCopy, err := datadir.IsCopy(p.self.DataDirectory); err != nil {
		return nil, err
	} else if !isCopy || !p.directory.GetDisk().Joined {
		return start()
	}
	return p.startAfterAdmission(func(reportDelay func(error)) error {
		for ; ctx.Err() == nil; time.Sleep(copyPollInterval) {
			err := p.checkCopyWasMoved()
			if err == nil {
				break
			}
			reportDelay(err)
		}
		return ctx.Err()
	}, start), nil
}

// checkCopyWasMoved returns nil if the copied data_dir is not from a marked backup, and at least half of the other disks are in use.
// A backend server needs another one among those.
func (p *process) checkCopyWasMoved() error {
	const restoreAdvice = "to restore a backup, stop every node, and run 'tenure restore'"
	if backupID, err := datadir.ReadBackupID(p.self.DataDirectory); err != nil {
		return err
	} else if backupID != "" {
		return fmt.Errorf("data_dir was unpacked from the backup %q; %s. To replace only this disk, start on an empty directory. "+
			"If the directory was only moved, delete %s", backupID, restoreAdvice, filepath.Join(p.self.DataDirectory, datadir.BackupIDFileName))
	}
	backendServers, storageServers := p.listOtherNodes(config.RoleBackend), p.listOtherNodes(config.RoleStorage)
	backendCount, storageCount := identity.CountUsedDisks(p.Endpoint, backendServers), identity.CountUsedDisks(p.Endpoint, storageServers)
	if 2*(backendCount+storageCount) < len(backendServers)+len(storageServers) || p.self.Role == config.RoleBackend && backendCount == 0 {
		return fmt.Errorf("data_dir is a copy, and only %d of %d other backend servers and %d of %d other storage servers run on their own disks; %s. "+
			"Do the same if most directories were moved. If only a few were, start the other servers",
			backendCount, len(backendServers), storageCount, len(storageServers), restoreAdvice)
	}
	return nil
}

// isCreatedEmpty reports whether the backend is known to be that of `tenure create`. The first map of a restore comes from `tenure restore --from` (R51).
func (p *process) isCreatedEmpty() bool {
	restorePoint, err := identity.ReadRestorePoint(p.Endpoint, p.listOtherNodes(config.RoleBackend))
	return err == nil && restorePoint == ""
}

// getStartedService returns the role that running has admitted, or else running.
func getStartedService(running service) service {
	if waiting, ok := running.(*admissionService); ok && waiting.running.Load() != nil {
		return *waiting.running.Load()
	}
	return running
}
