package controller

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

func applyBackupChange(draft *clustermap.Draft, change *controllerrpc.Change, wallTime time.Time) *rpc.Error {
	switch {
	case change.Kind == controllerrpc.StartBackup:
		// The backup of a restored cluster's origin does not run here.
		if running := draft.Backup; draft.IsBackupRunning() && running.Settings.ClusterID == change.Backup.ClusterID &&
			running.Settings.ArchiveID != change.Backup.ArchiveID {
			return controllerrpc.ErrBackupRunning
		}
		draft.StartBackup(*change.Backup, wallTime)
	case !draft.IsBackupRunning():
		return controllerrpc.ErrNoBackup
	case change.Kind == controllerrpc.StopBackup:
		draft.StopBackup()
	default:
		draft.RequestRestorePoint()
	}
	return nil
}

func (t *term) handleBackupUpdate(update *controllerrpc.BackupUpdate) (*controllerrpc.Reply, error) {
	isApplied := false
	base := &clustermap.Backup{ChosenAt: update.ChosenAt, Progress: update.Base}
	published, err := t.submitTransition(func(draft *clustermap.Draft) { isApplied = draft.UpdateBackupProgress(base, update.Next) })
	if err == nil {
		// A rollback of this map would let a second round continue the same base.
		err = t.protectChange()
	}
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version, IsPlanStale: !isApplied}, nil
}

// SubmitBackupProgress makes one attempt of Draft.UpdateBackupProgress, and returns the version of a published map that reflects it.
func (c *Controller) SubmitBackupProgress(base *clustermap.Backup, next clustermap.BackupProgress) (version clustermap.Version, isApplied bool, err error) {
	update := &controllerrpc.BackupUpdate{ChosenAt: base.ChosenAt, Base: base.Progress, Next: next}
	reply, err := c.callController(controllerrpc.Request{Backup: update}, barrierTimeout)
	if err != nil {
		return 0, false, err
	}
	return reply.MapVersion, !reply.IsPlanStale, nil
}
