package clusterversion

import (
	"fmt"
	"sync/atomic"

	"tenure/internal/platform/sched"
)

// Offer is what each end of a new connection says of itself.
type Offer struct {
	Supported Range
	Active    Version
}

// Options describes the process of a Tracker.
type Options struct {
	Supported Range
	// Active is the version that the process's disk records, or 0.
	Active Version
	// Save durably records a version, and may block. It is nil for a process without a disk. Calls may overlap, and a lower version must change nothing.
	Save func(Version) error
	// Exit, if set, is called when the cluster has activated a version above Supported. It does not block.
	Exit func(reason error)
}

// Tracker holds the active version of one process, which only increases. Every frame carries the sender's, and the receiver
// activates that before it handles the frame. So data of a version reaches only processes and disks that have activated it (R45).
type Tracker struct {
	runtime sched.Runtime
	options Options
	active  atomic.Uint32
	refusal atomic.Pointer[MismatchError]
}

// NewTracker returns the Tracker of a process that has just started.
func NewTracker(runtime sched.Runtime, options Options) *Tracker {
	tracker := &Tracker{runtime: runtime, options: options}
	tracker.active.Store(uint32(options.Active))
	return tracker
}

// GetSupported returns the versions that the process supports.
func (t *Tracker) GetSupported() Range { return t.options.Supported }

// GetActive returns the active version, or 0 if the process has not learned it yet.
func (t *Tracker) GetActive() Version { return Version(t.active.Load()) }

// IsActive reports whether the process may send and store the formats of version. The result can only change to true.
func (t *Tracker) IsActive(version Version) bool {
	return version <= max(t.GetActive(), t.options.Supported.Min)
}

// CheckFields is the function CheckFields for the formats that the process may use.
func (t *Tracker) CheckFields(value any) error {
	return CheckFields(value, max(t.GetActive(), t.options.Supported.Min))
}

// GetOffer returns the process's part of a handshake.
func (t *Tracker) GetOffer() Offer {
	return Offer{Supported: t.options.Supported, Active: t.GetActive()}
}

// GetRefusal returns why the process cannot take part in the cluster, or nil.
func (t *Tracker) GetRefusal() error {
	if refusal := t.refusal.Load(); refusal != nil && (refusal.Active > refusal.Local.Max || t.GetActive() == 0) {
		return refusal
	}
	return nil
}

// Activate raises the active version to at least version, which another process has activated or an operator has finalized.
// It waits for the disk only if version is above GetActive, and may be called on an event loop.
func (t *Tracker) Activate(version Version) error {
	if version <= t.GetActive() {
		return nil
	}
	if !t.options.Supported.Contains(version) {
		return t.refuseCluster(&MismatchError{Local: t.options.Supported, Active: version})
	}
	if err := t.saveVersion(version); err != nil {
		return fmt.Errorf("record cluster version %d in the data directory: %w", version, err)
	}
	for current := t.active.Load(); current < uint32(version) && !t.active.CompareAndSwap(current, uint32(version)); {
		current = t.active.Load()
	}
	return nil
}

// AcceptOffer is Activate for the Offer of an authenticated peer. Both must support the higher of their active versions.
func (t *Tracker) AcceptOffer(peer Offer) error {
	local, active := t.options.Supported, max(t.GetActive(), peer.Active)
	mismatch := &MismatchError{Local: local, Peer: peer.Supported, Active: active}
	switch {
	case active != 0 && !local.Contains(active):
		return t.refuseCluster(mismatch)
	case active != 0 && !peer.Supported.Contains(active), max(local.Min, peer.Supported.Min) > min(local.Max, peer.Supported.Max):
		return mismatch
	}
	return t.Activate(active)
}

// refuseCluster ends only a process that is too old. One that seems too new may have met a node that was down during the last upgrade.
func (t *Tracker) refuseCluster(mismatch *MismatchError) error {
	if t.refusal.Store(mismatch); mismatch.Active > mismatch.Local.Max && t.options.Exit != nil {
		t.options.Exit(mismatch)
	}
	return mismatch
}

func (t *Tracker) saveVersion(version Version) (err error) {
	if t.options.Save == nil {
		return nil
	}
	saved := t.runtime.NewSignal()
	t.runtime.Go(func() {
		err = t.options.Save(version)
		saved.Notify()
	})
	saved.Wait(sched.Forever)
	return err
}
