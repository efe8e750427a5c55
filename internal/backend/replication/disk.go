package replication

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// readErrorLifetime is how long the status shows a read error.
const readErrorLifetime = 15 * time.Second

// ErrDiskFailed is the reason of an exit after a failed write.
var ErrDiskFailed = errors.New("the backend disk failed a write, so its contents are unknown")

var errDiskStalled = errors.New("the disk does not complete writes")

// monitoredStore notices the failures of a Store.
type monitoredStore struct {
	localstore.Store
	runtime      sched.Runtime
	stallTimeout time.Duration
	onWriteError func(error)

	// probeTime is 1 + the Runtime.Now at which the test write in progress started, or 0.
	probeTime atomic.Int64
	readError atomic.Pointer[readError]
}

type readError struct {
	err  error
	time time.Duration
}

// Read implements localstore.Store. Corrupt values are counted by their groups.
func (m *monitoredStore) Read(class backend.Class, key []byte) (*buffer.Buffer, error) {
	value, err := m.Store.Read(class, key)
	return value, m.recordReadError(err)
}

// ReadUncached implements localstore.Store.
func (m *monitoredStore) ReadUncached(class backend.Class, key []byte) (*buffer.Buffer, error) {
	value, err := m.Store.ReadUncached(class, key)
	return value, m.recordReadError(err)
}

func (m *monitoredStore) recordReadError(err error) error {
	if err != nil && diskio.ClassifyError(err) != diskio.ClassTransient && !errors.Is(err, localstore.ErrNotFound) && !errors.Is(err, localstore.ErrClosed) && !errors.Is(err, backendrpc.ErrCorrupt) {
		m.readError.Store(&readError{err: err, time: m.runtime.Now()})
	}
	return err
}

// Commit implements localstore.Store. A failed commit may have been applied, so the keys in memory can no longer be trusted.
func (m *monitoredStore) Commit(class backend.Class, mutations []localstore.Mutation) error {
	err := m.Store.Commit(class, mutations)
	if err != nil && !errors.Is(err, localstore.ErrClosed) {
		m.onWriteError(fmt.Errorf("%w: %w", ErrDiskFailed, err))
	}
	return err
}

// probeDisk finds a failed or stalled disk even if no client writes to it.
func (m *monitoredStore) probeDisk() {
	m.probeTime.Store(1 + int64(m.runtime.Now()))
	defer m.probeTime.Store(0)
	_ = m.writeProbe() // Commit reports the error.
}

func (m *monitoredStore) handleProbeDisk(request *rpc.Empty) (*rpc.Empty, error) {
	if m.isStalled() { // Otherwise each call would leave a goroutine waiting.
		return nil, errDiskStalled
	}
	return request, m.writeProbe()
}

func (m *monitoredStore) writeProbe() error {
	return m.Commit(backend.ClassControl, []localstore.Mutation{{Key: []byte(probeKey)}})
}

func (m *monitoredStore) isStalled() bool {
	probeTime := m.probeTime.Load()
	return probeTime != 0 && m.runtime.Now()-time.Duration(probeTime) >= m.stallTimeout
}

func (m *monitoredStore) describeError() string {
	if m.isStalled() {
		return fmt.Sprintf("a write has not completed within %s", m.stallTimeout)
	}
	if last := m.readError.Load(); last != nil && m.runtime.Now()-last.time < readErrorLifetime {
		return fmt.Sprintf("a read failed: %v", last.err)
	}
	return m.GetUsage().BackgroundError
}
