package storage

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	tasksPerPool        = 4
	// maxDeletionCount is higher, since the disk frees each volume slowly.
	maxDeletionCount = 16
)

// maintainer decides the next task of each replica. One goroutine runs its rounds.
type maintainer struct {
	runtime    sched.Runtime
	options    *Options
	disk       Disk
	files      *fileCache
	table      *replicaTable
	loader     *replicaLoader
	tasks      *taskRunner
	replicator *replicator
	// lastRoundAt is when startTasks last ran.
	lastRoundAt time.Duration
}

// startTasks starts the next step of each replica that has not reached the state that the map asks for.
func (m *maintainer) startTasks() {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	now := m.runtime.Now()
	elapsed := min(now-m.lastRoundAt, maintenanceInterval) // A pause of the process is no time in which a replica could have caught up.
	m.lastRoundAt = now
	var pending []*volume
	for _, v := range slices.Backward(m.table.volumes) {
		if v.acceptsAppends() && !v.isOpenInMap() && now-v.openAt >= m.options.SealDelay {
			v.stopAppends()
		}
		if v.incompleteFor += elapsed; !v.listed || v.isCaughtUp() && !v.isDamaged() {
			v.incompleteFor = 0
		}
		if !v.removed && m.table.isObsolete(v) {
			v.removed, v.retryAt = true, now
		}
		if !v.taskRunning && (v.hasUnsavedDamage() || now >= v.retryAt && m.selectTask(v).run != nil) {
			pending = append(pending, v)
		}
	}
	// Replicas whose tasks fail take turns, behind the others. Of those the newest come first, since they are the likeliest to lack records.
	slices.SortStableFunc(pending, func(left, right *volume) int { return cmp.Compare(left.retryAt, right.retryAt) })
	for _, v := range pending {
		next := m.selectTask(v)
		if next.pool.callsPeers() && m.hasUnreachablePeer(v) {
			next.pool = unreachablePeerPool
		}
		isDue := now >= v.retryAt && m.canStart(next)
		// Saves alternate with other tasks, since reads may find more damage during each one.
		save := task{"save the catalog", catalogPool, m.loader.saveCatalog}
		if v.hasUnsavedDamage() && m.canStart(save) && (!isDue || !v.hasJustSavedDamage) {
			v.hasJustSavedDamage = true
			m.tasks.startTask(v, save)
		} else if isDue {
			v.hasJustSavedDamage = false
			m.tasks.startTask(v, next)
		}
	}
	m.table.reserveRefillSpace()
}

func (m *maintainer) canStart(next task) bool {
	return next.run != nil && m.tasks.taskCounts[next.pool] < next.pool.getTaskLimit()
}

func (m *maintainer) hasUnreachablePeer(v *volume) bool {
	return slices.ContainsFunc(m.table.listPeers(v), func(peer rpc.Peer) bool { return !m.replicator.endpoint.GetHealth(peer).IsReachable() })
}

func (p taskPool) callsPeers() bool {
	return p == catchUpPool || p == measurePool || p == repairPool || p == handoverPool
}

func (p taskPool) getTaskLimit() int {
	if p == deletePool {
		return maxDeletionCount
	}
	return tasksPerPool
}

// selectTask requires m.table.mutex.
func (m *maintainer) selectTask(v *volume) task {
	switch {
	case v.removed && v.userCount == 0:
		return task{"delete", deletePool, m.deleteVolume}
	case v.removed:
		return task{}
	case v.loadState == catalogUnread:
		return task{"load the catalog", catalogPool, m.loader.loadCatalog}
	case v.loadState == scanRequired:
		return task{"scan", scanPool, m.loader.scanVolume}
	case len(v.unlinkedFiles) > 0:
		return task{"rewrite the deleted files", repairPool, m.replicator.rewriteUnlinkedFiles}
	case m.table.isMoved(v) || !v.listed && m.table.awaitsHandover(v):
		return task{"hand over", handoverPool, m.replicator.handOverVolume}
	case m.table.isUnmeasured(v) && m.tasks.taskCounts[catchUpPool] >= catchUpPool.getTaskLimit():
		return task{"measure", measurePool, m.replicator.measureVolume}
	case v.listed && !v.isCaughtUp():
		return task{"catch up", catchUpPool, m.replicator.catchUpVolume}
	case v.entry != nil && (v.awaitsRepair() || len(v.lost) > 0 && m.runtime.Now() >= v.lostRetryAt):
		return task{"repair", repairPool, m.replicator.repairVolume}
	case v.needsCatalog():
		return task{"save the catalog", catalogPool, m.loader.saveCatalog}
	case m.table.awaitsHandover(v):
		return task{"hand over", handoverPool, m.replicator.handOverVolume}
	}
	return task{}
}

func (m *maintainer) deleteVolume(v *volume) error {
	m.table.mutex.Lock()
	unlinked := v.unlinkedFiles
	v.unlinkedFiles = nil
	m.table.mutex.Unlock()
	m.files.closeDetachedFiles(unlinked...)
	m.files.closeFiles(func(file *cachedFile) bool { return file.key.volume == v.id }, false)
	if err := m.disk.RemoveVolume(v.id); err != nil {
		return err
	}
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	index, _ := m.table.searchVolumes(v.id)
	m.table.volumes = slices.Delete(m.table.volumes, index, index+1)
	if v.listed { // A later map lists this server again, so an empty replica catches up.
		m.table.updateVolumes(m.table.clusterMap)
	}
	return nil
}
