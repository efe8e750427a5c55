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
	// lastScanAt is when scanVolumes last ran.
	lastScanAt time.Duration
	// waiting holds, for each pool, the replicas that have found it full since the last scan, in their order.
	waiting [taskPoolCount][]*volume
}

// startTasks starts the next step of each replica that has not reached the state that the map asks for, and returns the time until the next scan.
// Between scans it looks only at the replicas that have changed, and at one waiting replica for each task that has ended.
func (m *maintainer) startTasks() time.Duration {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	now, scheduled := m.runtime.Now(), m.table.scheduled
	m.table.scheduled = nil
	if now >= m.table.nextScanAt {
		m.table.nextScanAt = now + maintenanceInterval
		m.scanVolumes(now)
		return maintenanceInterval
	}
	for pool := range taskPoolCount {
		for len(m.waiting[pool]) > 0 && m.hasFreeSlot(pool) {
			v := m.waiting[pool][0]
			m.waiting[pool] = m.waiting[pool][1:]
			m.startNextTask(v, now)
		}
	}
	for _, v := range scheduled {
		m.updateState(v, now)
		m.startNextTask(v, now)
	}
	return m.table.nextScanAt - now
}

// scanVolumes handles what depends on time, such as retries and delays, and orders the waiting replicas anew.
func (m *maintainer) scanVolumes(now time.Duration) {
	elapsed := min(now-m.lastScanAt, maintenanceInterval) // A pause of the process is no time in which a replica could have caught up.
	m.lastScanAt, m.waiting = now, [taskPoolCount][]*volume{}
	var pending []*volume
	for _, v := range slices.Backward(m.table.volumes) {
		v.incompleteFor += elapsed
		if m.updateState(v, now); m.isTaskDue(v, now) {
			pending = append(pending, v)
		}
	}
	// Replicas whose tasks fail take turns, behind the others. Of those the newest come first, since they are the likeliest to lack records.
	slices.SortStableFunc(pending, func(left, right *volume) int { return cmp.Compare(left.retryAt, right.retryAt) })
	for _, v := range pending {
		m.startNextTask(v, now)
	}
	m.table.reserveRefillSpace()
}

// updateState makes the changes of v that need no task.
func (m *maintainer) updateState(v *volume, now time.Duration) {
	if v.acceptsAppends() && !v.isOpenInMap() && now-v.openAt >= m.options.SealDelay {
		v.stopAppends()
	}
	if !v.listed || v.isCaughtUp() && !v.isDamaged() {
		v.incompleteFor = 0
	}
	if !v.removed && m.table.isObsolete(v) {
		v.removed, v.retryAt = true, now
	}
}

func (m *maintainer) isTaskDue(v *volume, now time.Duration) bool {
	return !v.taskRunning && !v.isDeleted && (v.hasUnsavedDamage() || now >= v.retryAt && m.selectTask(v).run != nil)
}

// startNextTask starts the task that is due for v, if any, or makes v wait for its pool.
func (m *maintainer) startNextTask(v *volume, now time.Duration) {
	if !m.isTaskDue(v, now) {
		return
	}
	next := m.selectTask(v)
	if next.pool.callsPeers() && m.hasUnreachablePeer(v) {
		next.pool = unreachablePeerPool
	}
	canStart := now >= v.retryAt && next.run != nil && m.hasFreeSlot(next.pool)
	switch {
	// Saves alternate with other tasks, since reads may find more damage during each one.
	case v.hasUnsavedDamage() && m.hasFreeSlot(catalogPool) && (!canStart || !v.hasJustSavedDamage):
		v.hasJustSavedDamage = true
		m.tasks.startTask(v, task{"save the catalog", catalogPool, m.loader.saveCatalog})
	case canStart:
		v.hasJustSavedDamage = false
		m.tasks.startTask(v, next)
	case v.hasUnsavedDamage():
		m.waiting[catalogPool] = append(m.waiting[catalogPool], v)
	default:
		m.waiting[next.pool] = append(m.waiting[next.pool], v)
	}
}

func (m *maintainer) hasFreeSlot(pool taskPool) bool {
	return m.tasks.taskCounts[pool] < pool.getTaskLimit()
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
	m.table.volumes, v.isDeleted = slices.Delete(m.table.volumes, index, index+1), true
	if v.listed { // A later map lists this server again, so an empty replica catches up.
		m.table.applyEntry(v.id, v.entry)
	}
	return nil
}
