package simulator

import (
	"fmt"
	"math"
	"time"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// wallTimeOrigin is the Unix time, in seconds, at which every run starts.
const wallTimeOrigin = 1_800_000_000

// Process is one run of a program. It implements sched.Runtime and
// rpc.Transport. Its name is its network address.
type Process struct {
	*rpc.HealthTable
	simulator *Simulator
	name      string
	// nodeName is the name that calls to the process must carry.
	nodeName string
	id       uint64

	tasks       []*task
	parkedSteps []step
	isPaused    bool
	isCrashed   bool
	isPowerLost bool

	// The monotonic clock read clockBase at virtual time clockBaseTime, and advances at clockRate.
	clockBase, clockBaseTime time.Duration
	clockRate                float64
	wallClockOffset          time.Duration

	versions *clusterversion.Tracker
	handlers map[rpc.MethodID]rpc.Handler
	channels map[channelKey]*channel
	// openRequests holds the received requests that have no response yet.
	openRequests []*callInFlight
}

// GetDefaultPeer returns the destination of calls to the process that StartProcess(name) returns.
func GetDefaultPeer(name string) rpc.Peer { return rpc.Peer{Name: name, Address: name} }

// StartProcess returns a process whose node name and address are both name.
func (s *Simulator) StartProcess(name string) *Process { return s.StartPeer(GetDefaultPeer(name)) }

// StartPeer returns a process that answers the calls to peer. It panics if the
// previous process at peer.Address has not crashed.
func (s *Simulator) StartPeer(peer rpc.Peer) *Process {
	name := peer.Address
	if previous := s.network.listeners[name]; previous != nil && !previous.isCrashed {
		panic(fmt.Sprintf("simulator: process %q is already running", name))
	}
	process := &Process{
		simulator: s, name: name, nodeName: peer.Name, id: uint64(len(s.processes)),
		clockBaseTime: s.now, clockRate: 1, handlers: map[rpc.MethodID]rpc.Handler{}, channels: map[channelKey]*channel{},
	}
	process.HealthTable = rpc.NewHealthTable(process, process)
	process.SetVersionOptions(clusterversion.Options{Supported: clusterversion.GetSupported(), Active: clusterversion.Latest})
	s.processes = append(s.processes, process)
	s.network.listeners[name] = process
	return process
}

// SetVersionOptions replaces the default, with which clusterversion.Latest is active. It must precede the process's first call.
func (p *Process) SetVersionOptions(options clusterversion.Options) {
	p.versions = clusterversion.NewTracker(p, options)
}

// GetClusterVersion implements rpc.Transport.
func (p *Process) GetClusterVersion() *clusterversion.Tracker { return p.versions }

// GetName returns the process's name, or "" for a nil Process.
func (p *Process) GetName() string {
	if p == nil {
		return ""
	}
	return p.name
}

// GetPeer returns the destination of calls to the process.
func (p *Process) GetPeer() rpc.Peer { return rpc.Peer{Name: p.nodeName, Address: p.name} }

// GetEndpoint returns the process's runtime and transport.
func (p *Process) GetEndpoint() rpc.Endpoint { return rpc.Endpoint{Runtime: p, Transport: p} }

// Now implements sched.Runtime.
func (p *Process) Now() time.Duration {
	return p.clockBase + time.Duration(float64(p.simulator.now-p.clockBaseTime)*p.clockRate)
}

// GetWallTime implements sched.Runtime.
func (p *Process) GetWallTime() time.Time {
	return time.Unix(wallTimeOrigin, 0).UTC().Add(p.simulator.now + p.wallClockOffset)
}

// Go implements sched.Runtime.
func (p *Process) Go(function func()) {
	if !p.isCrashed {
		p.simulator.startTask(p, function)
	}
}

// GoOnLoop implements sched.Runtime. Every simulated task runs to its next wait, as on an event loop.
func (p *Process) GoOnLoop(function func()) { p.Go(function) }

// GetLoopIndex implements sched.Runtime.
func (*Process) GetLoopIndex() int { return 0 }

// Sleep implements sched.Runtime.
func (p *Process) Sleep(duration time.Duration) {
	p.simulator.suspend(p.simulator.getBlockingTask(), p.convertToVirtual(duration))
}

// NewSignal implements sched.Runtime.
func (p *Process) NewSignal() sched.Signal { return &signal{process: p} }

// Random implements sched.Runtime.
func (p *Process) Random() uint64 { return p.simulator.random.Uint64() }

// convertToVirtual returns the virtual time in which the process's clock advances by duration.
func (p *Process) convertToVirtual(duration time.Duration) time.Duration {
	if p.clockRate == 1 {
		return duration
	}
	return time.Duration(math.Ceil(float64(min(duration, p.simulator.options.TimeLimit*4))/p.clockRate)) + 1
}

// SetClockRate makes the monotonic clock advance rate times as fast as virtual time.
func (p *Process) SetClockRate(rate float64) {
	p.clockBase, p.clockBaseTime, p.clockRate = p.Now(), p.simulator.now, rate
}

// SetWallClockOffset steps the calendar clock to the true time plus offset.
func (p *Process) SetWallClockOffset(offset time.Duration) { p.wallClockOffset = offset }

// Pause suspends every task and callback of the process, like SIGSTOP. Its clocks keep advancing.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.simulator.runnable = append(p.simulator.runnable, p.parkedSteps...)
	p.isPaused, p.parkedSteps = false, nil
}

// Crash ends the process, like SIGKILL: its open requests fail with
// rpc.ErrDisconnected, and later ones with rpc.ErrRefused.
func (p *Process) Crash() {
	if p.isCrashed {
		return
	}
	p.isCrashed, p.parkedSteps, p.handlers = true, nil, nil
	for _, request := range p.openRequests {
		request.sendFailure(rpc.ErrDisconnected)
	}
	p.openRequests = nil
	s := p.simulator
	s.runnable = append(s.runnable, step{callback: func() { s.unwindTasks(p) }})
}

// LosePower ends the process without closing its connections: calls to it time out.
func (p *Process) LosePower() {
	p.isPowerLost, p.openRequests = true, nil
	p.Crash()
}

// IsCrashed reports whether Crash or LosePower was called.
func (p *Process) IsCrashed() bool { return p.isCrashed }

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.isPaused }
