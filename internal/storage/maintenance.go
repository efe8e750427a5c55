package storage

import (
	"log/slog"
	"slices"
	"time"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	minTaskRetryDelay   = 100 * time.Millisecond
	maxTaskRetryDelay   = 3 * time.Second
	tasksPerPool        = 4
	failuresPerWarning  = 20
)

// taskPool is a class of tasks with its own concurrency limit, so that a task
// that waits for a dead partner or a long scan delays no other class.
type taskPool uint8

const (
	manifestPool taskPool = iota
	scanPool
	catchUpPool
	repairPool
	copyPool
	handoverPool
	taskPoolCount
)

type task struct {
	name string
	pool taskPool
	run  func(*Server, *volume) error
}

// startTasks starts the next step of each replica that has not reached the state that the map asks for.
func (s *Server) startTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Now()
	// The newest volumes come first, since they are the likeliest to lack records.
	for _, v := range slices.Backward(s.volumes) {
		if !v.sealed && !v.isOpenInMap() && now-v.openAt >= s.options.SealDelay {
			v.sealed = true
		}
		if !v.removed && s.isObsolete(v) {
			v.removed, v.retryAt = true, now
		}
		if v.taskRunning || now < v.retryAt {
			continue
		}
		if next := s.selectTask(v); next.run != nil && s.taskCounts[next.pool] < tasksPerPool {
			s.startTask(v, next)
		}
	}
}

// selectTask requires s.mutex.
func (s *Server) selectTask(v *volume) task {
	switch {
	case v.removed && v.userCount == 0:
		return task{"delete", manifestPool, (*Server).deleteVolume}
	case v.removed:
		return task{}
	case v.loadState == manifestUnread:
		return task{"load the manifest", manifestPool, (*Server).loadManifest}
	case v.loadState == scanRequired:
		return task{"scan", scanPool, (*Server).scanVolume}
	case s.isMoved(v):
		return task{"hand over", handoverPool, (*Server).handOverVolume}
	case v.listed && !v.caughtUp:
		return task{"catch up", catchUpPool, (*Server).catchUpVolume}
	case v.entry != nil && len(v.damaged) > 0:
		return task{"repair", repairPool, (*Server).repairVolume}
	case v.sealed && v.caughtUp && !v.manifestSaved && v.pendingAppendCount == 0:
		return task{"save the manifest", manifestPool, (*Server).saveManifest}
	}
	return task{}
}

// startTask requires s.mutex.
func (s *Server) startTask(v *volume, started task) {
	v.taskRunning = true
	s.taskCounts[started.pool]++
	s.runtime.Go(func() {
		err := started.run(s, v)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.taskRunning = false
		s.taskCounts[started.pool]--
		if err == nil {
			v.failureCount = 0
		} else {
			v.retryAt = s.runtime.Now() + min(minTaskRetryDelay<<min(v.failureCount, 16), maxTaskRetryDelay)
			v.failureCount++
			level := slog.LevelDebug
			if v.failureCount%failuresPerWarning == 0 {
				level = slog.LevelWarn
			}
			s.dependencies.Logger.Log(s.ctx, level, "volume task failed", "task", started.name, "volume", v.id, "failure_count", v.failureCount, "error", err)
		}
		s.volumeChanged.Broadcast()
		s.maintenanceWake.Notify()
	})
}

func (s *Server) deleteVolume(v *volume) error {
	s.files.closeFiles(func(file *cachedFile) bool { return file.key.volume == v.id }, false)
	if err := s.dependencies.Disk.RemoveVolume(v.id); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := s.searchVolumes(v.id)
	s.volumes = slices.Delete(s.volumes, index, index+1)
	if v.listed { // A later map lists this server again, so an empty replica catches up.
		s.updateVolumes(s.clusterMap)
	}
	return nil
}
