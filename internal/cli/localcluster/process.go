package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = time.Second
)

// Process is one node, which can be stopped and started any number of times. It is safe for concurrent use.
type Process struct {
	config.Node
	Command []string
	// LogPath receives the output of every run.
	LogPath string

	onExit func(*Process, error)
	mutex  sync.Mutex
	// current is the latest run, or nil before the first.
	current *run
}

type run struct {
	process  *os.Process
	exited   chan struct{}
	exitErr  error // Valid after exited is closed.
	signaled bool  // Guarded by Process.mutex.
}

// Start starts the process without waiting for readiness. The kernel kills it if the calling program exits.
func (p *Process) Start() error {
	if p.IsRunning() {
		return fmt.Errorf("start %s: it is already running", p.Name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	// A separate process group keeps the terminal's SIGINT from the child, so that Close controls the order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	started := &run{process: command.Process, exited: make(chan struct{})}
	p.mutex.Lock()
	p.current = started
	p.mutex.Unlock()
	go func() {
		started.exitErr = command.Wait()
		p.mutex.Lock()
		expected := started.signaled
		p.mutex.Unlock()
		if !expected && p.onExit != nil {
			p.onExit(p, started.exitErr)
		}
		close(started.exited)
	}()
	return nil
}

// getRun returns the latest run, or nil if it has exited.
func (p *Process) getRun() *run {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return nil
	}
	select {
	case <-p.current.exited:
		return nil
	default:
		return p.current
	}
}

// IsRunning reports whether the process has been started and has not exited. A paused process is running.
func (p *Process) IsRunning() bool { return p.getRun() != nil }

// GetExitStatus returns that of the latest run, or -1 if there is none, it has not ended, or a signal has ended it.
func (p *Process) GetExitStatus() int {
	if p.IsRunning() {
		return -1
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return -1
	} else if exit, ok := errors.AsType[*exec.ExitError](p.current.exitErr); ok {
		return exit.ExitCode()
	}
	return 0
}

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	if current := p.getRun(); current != nil {
		return current.process.Pid
	}
	return 0
}

// sendSignal signals the process and returns its run, or returns nil if it is not running.
func (p *Process) sendSignal(signal syscall.Signal, causesExit bool) *run {
	current := p.getRun()
	if current != nil {
		p.mutex.Lock()
		current.signaled = current.signaled || causesExit
		p.mutex.Unlock()
		_ = current.process.Signal(signal) // It fails only if the process has exited.
	}
	return current
}

// Pause sends SIGSTOP, and waits up to a second until every thread has stopped. On a busy machine they run on for some milliseconds.
func (p *Process) Pause() {
	current := p.sendSignal(syscall.SIGSTOP, false)
	for deadline := time.Now().Add(time.Second); current != nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, current.process.Pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || info.Signo != 0 {
			return
		}
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT, false) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	if current := p.sendSignal(syscall.SIGKILL, true); current != nil {
		<-current.exited
	}
}

// Terminate sends SIGTERM and waits for the exit. It returns an error unless the process exits with status 0 within timeout.
func (p *Process) Terminate(timeout time.Duration) error {
	return p.stopWithSignal(syscall.SIGTERM, timeout)
}

func (p *Process) stopWithSignal(signal syscall.Signal, timeout time.Duration) error {
	current := p.sendSignal(signal, true)
	if current == nil {
		return nil
	}
	p.Resume()
	defer time.AfterFunc(timeout, func() { _ = current.process.Kill() }).Stop()
	<-current.exited
	if current.exitErr != nil {
		return fmt.Errorf("stop %s: %w", p.Name, current.exitErr)
	}
	return nil
}

// stopAnyInstance stops the child process, or the one that a user has started from Command in its place.
func (p *Process) stopAnyInstance() {
	_ = p.stopWithSignal(syscall.SIGINT, stopTimeout) // Being killed at the timeout loses no data.
	start := time.Now()
	for pid := datadir.FindLockHolder(p.DataDirectory); pid != 0 && time.Since(start) < stopTimeout; pid = datadir.FindLockHolder(p.DataDirectory) {
		_ = syscall.Kill(pid, syscall.SIGKILL)
		time.Sleep(minPollInterval)
	}
}

// Wipe kills the process and deletes its data directory.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.DataDirectory)
}

// WaitUntilReady polls the readiness endpoint until it succeeds, the process exits, or ctx ends.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	var lastErr error
	for start := time.Now(); ctx.Err() == nil; {
		if !p.IsRunning() {
			return fmt.Errorf("%s exited before it was ready; %s ends with:\n%s", p.Name, p.LogPath, p.ReadLogTail(3))
		}
		err := p.checkReadiness(ctx)
		if err == nil {
			return nil
		} else if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		time.Sleep(min(max(time.Since(start)/20, minPollInterval), maxPollInterval))
	}
	return fmt.Errorf("%s is not ready (%w; see %s): %w", p.Name, lastErr, p.LogPath, context.Cause(ctx))
}

func (p *Process) checkReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxPollInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MonitoringAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 1024))
	// The process ID distinguishes this child from another process that holds its port.
	if err == nil && string(body) != fmt.Sprintf("ready pid=%d\n", p.GetPID()) {
		err = fmt.Errorf("%s", bytes.TrimSpace(body))
	}
	return err
}

// ReadLogTail returns the last lineCount lines of the log.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-lineCount):], []byte("\n")))
}
