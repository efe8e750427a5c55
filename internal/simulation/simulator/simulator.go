// Package simulator runs protocol code deterministically. It implements
// sched.Runtime with coroutines on virtual time, and rpc.Transport with an
// in-memory network. Exactly one task runs at a time, and a seed decides every
// choice, so a run with the same seed and the same code replays exactly.
//
//	err := simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
//		server, client := s.StartProcess("server"), s.StartProcess("client")
//		method.Handle(server.GetEndpoint(), handler)
//		reply, err := method.Call(client.GetEndpoint(), server.GetPeer(), time.Second, request)
//	})
package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"tenure/internal/platform/sched"
)

// Options bounds a run and sets its initial conditions.
type Options struct {
	// TimeLimit is the virtual time after which Run fails.
	TimeLimit time.Duration
	// StepsPerInstantLimit is the number of steps without an advance of virtual
	// time after which Run reports a livelock.
	StepsPerInstantLimit int
	// Conditions are the initial conditions. See Simulator.SetConditions.
	Conditions Conditions
}

// Conditions are the probabilistic faults of the network and the scheduler.
type Conditions struct {
	// MinLatency and MaxLatency bound a message's one-way delay. Messages are
	// delayed independently, so they are reordered.
	MinLatency, MaxLatency time.Duration
	// LossProbability is the probability that a message is dropped.
	LossProbability float64
	// DelayProbability is the probability that a message is delayed by up to MaxDelay more.
	DelayProbability float64
	MaxDelay         time.Duration
	// StallProbability is the probability that a runnable task is descheduled for up to MaxStall.
	StallProbability float64
	MaxStall         time.Duration
}

// GetDefaultOptions returns the options of a fault-free local network.
func GetDefaultOptions() Options {
	return Options{
		TimeLimit:            24 * time.Hour,
		StepsPerInstantLimit: 5_000_000,
		Conditions:           Conditions{MinLatency: 50 * time.Microsecond, MaxLatency: 500 * time.Microsecond},
	}
}

// Errors that Run returns.
var (
	ErrDeadlock  = errors.New("deadlock: every task waits without a timeout")
	ErrLivelock  = errors.New("livelock: virtual time does not advance")
	ErrTimeLimit = errors.New("virtual time exceeded Options.TimeLimit")
)

// Simulator is one run. Its methods may be called only from the run's tasks and callbacks.
type Simulator struct {
	options  Options
	random   *rand.Rand
	now      time.Duration
	timers   timerHeap
	runnable []step

	currentTask *task
	idleTasks   []*task
	processes   []*Process
	network     network

	stepCount   uint64
	traceHash   uint64
	faultCounts map[string]int64
	failure     error
	isFinished  bool
}

// step resumes task, or else calls callback, on behalf of process. A step with
// no process belongs to the simulator, and is never paused or dropped.
type step struct {
	process  *Process
	task     *task
	callback func()
}

// runSemaphore limits concurrent runs to the number of cores. A run uses one core, so more of them would only use more memory.
var runSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// Run calls main as a task and simulates until it returns. It then unwinds all
// remaining tasks. It returns the first panic of any task, the argument of
// Fail, or one of this package's errors. main may block through any process's
// runtime, and may call testing.T.FailNow.
func Run(seed uint64, options Options, main func(*Simulator)) error {
	runSemaphore <- struct{}{}
	defer func() { <-runSemaphore }()
	s := &Simulator{
		options:     options,
		random:      rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)),
		faultCounts: map[string]int64{},
		network:     network{listeners: map[string]*Process{}, blockedLinks: map[link]*blockedLink{}},
	}
	defer s.releaseState()
	defer s.unwindAllTasks()
	s.StartProcess("simulator").Go(func() {
		main(s)
		s.isFinished = true
	})
	s.runSteps()
	return s.failure
}

func (s *Simulator) runSteps() {
	defer func() {
		if value := recover(); value != nil {
			s.recordPanic("a callback", value)
		}
	}()
	stepsAtInstant := 0
	for !s.isFinished && s.failure == nil {
		if len(s.runnable) == 0 {
			previous := s.now
			s.fireNextTimer()
			if s.now != previous {
				stepsAtInstant = 0
			}
			continue
		}
		index, last := s.random.IntN(len(s.runnable)), len(s.runnable)-1
		next := s.runnable[index]
		s.runnable[index], s.runnable[last] = s.runnable[last], step{}
		s.runnable = s.runnable[:last]
		s.runStep(next)
		if stepsAtInstant++; stepsAtInstant > s.options.StepsPerInstantLimit {
			s.Fail(fmt.Errorf("%w: the last step ran in process %q", ErrLivelock, next.process.GetName()))
		}
	}
}

func (s *Simulator) fireNextTimer() {
	if len(s.timers.entries) == 0 {
		s.Fail(ErrDeadlock)
		return
	}
	next := s.timers.entries[0]
	if next.deadline > s.options.TimeLimit {
		s.Fail(ErrTimeLimit)
		return
	}
	s.timers.remove(next)
	s.now = next.deadline
	s.runnable = append(s.runnable, next.step)
}

func (s *Simulator) runStep(next step) {
	if process := next.process; process != nil {
		if process.isCrashed {
			return
		}
		if process.isPaused {
			process.parkedSteps = append(process.parkedSteps, next)
			return
		}
		s.MixTrace(uint64(s.now)<<16 ^ process.id)
	}
	s.stepCount++
	if next.task == nil {
		next.callback()
		return
	}
	if conditions := &s.options.Conditions; s.DrawChance(conditions.StallProbability) {
		s.CountFault("task stalled")
		s.startTimer(&timer{step: next}, s.DrawSkewedDuration(conditions.MaxStall))
		return
	}
	s.resumeTask(next.task)
}

// Now returns the virtual time since the start of the run.
func (s *Simulator) Now() time.Duration { return s.now }

// Sleep blocks the calling task for duration of virtual time.
func (s *Simulator) Sleep(duration time.Duration) { s.processes[0].Sleep(duration) }

// Go runs function in a task that belongs to no process under test.
func (s *Simulator) Go(function func()) { s.processes[0].Go(function) }

// NewSignal returns a Signal whose timeouts are in virtual time.
func (s *Simulator) NewSignal() sched.Signal { return s.processes[0].NewSignal() }

// Schedule calls callback, which must not block, after delay.
func (s *Simulator) Schedule(delay time.Duration, callback func()) {
	s.startTimer(&timer{step: step{callback: callback}}, delay)
}

// WaitUntil polls predicate until it returns true, or returns false after timeout.
func (s *Simulator) WaitUntil(timeout time.Duration, predicate func() bool) bool {
	const maxInterval = 20 * time.Millisecond
	start := s.now
	for interval := time.Millisecond; !predicate(); interval = min(2*interval, maxInterval) {
		if s.now-start >= timeout {
			return false
		}
		s.Sleep(interval)
	}
	return true
}

// Fail ends the run after the current step. Run returns the first err.
func (s *Simulator) Fail(err error) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at virtual time %v: %w", s.now, err)
	}
}

// SetConditions replaces the probabilistic faults.
func (s *Simulator) SetConditions(conditions Conditions) { s.options.Conditions = conditions }

// GetRandom returns the run's seeded generator.
func (s *Simulator) GetRandom() *rand.Rand { return s.random }

// DrawChance returns true with the given probability.
func (s *Simulator) DrawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// DrawDuration returns a uniformly distributed duration in [low, high].
func (s *Simulator) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// DrawSkewedDuration returns a duration in [0, limit]. Each of the ten binary
// orders of magnitude below limit is about equally likely.
func (s *Simulator) DrawSkewedDuration(limit time.Duration) time.Duration {
	return s.DrawDuration(0, limit>>s.random.IntN(10))
}

// CountFault records that the run reached one fault of the given kind.
func (s *Simulator) CountFault(kind string) { s.faultCounts[kind]++ }

// GetFaultCounts returns the live counts by kind.
func (s *Simulator) GetFaultCounts() map[string]int64 { return s.faultCounts }

// GetStepCount returns the number of steps run so far.
func (s *Simulator) GetStepCount() uint64 { return s.stepCount }

// MixTrace adds value to the trace hash.
func (s *Simulator) MixTrace(value uint64) {
	s.traceHash = (s.traceHash<<5 | s.traceHash>>59 ^ value) * 0x9e3779b97f4a7c15
}

// GetTraceHash returns a hash of the time and process of every step, and of the
// method and size of every message. Equal hashes indicate an exact replay.
func (s *Simulator) GetTraceHash() uint64 { return s.traceHash }
