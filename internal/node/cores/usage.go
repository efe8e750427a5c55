package cores

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// clockTick is the unit of /proc/stat.
	clockTick = 10 * time.Millisecond
	// maxIdleReadInterval is how often a gateway far from saturation reads /proc/stat.
	maxIdleReadInterval = time.Second
)

// usageMeter measures a gateway's usage between two calls.
type usageMeter struct {
	loops Loops
	// busy and cpu are cumulative at sampleTime, and idleTimes at idleReadTime.
	sampleTime, idleReadTime time.Time
	busy, cpu                time.Duration
	idleTimes                map[int]time.Duration
	serverLoad               float64
}

func newUsageMeter(loops Loops) *usageMeter {
	meter := &usageMeter{loops: loops}
	meter.measureUsage(nil, 0)
	return meter
}

// measureUsage leaves usage.serverCount to the caller.
func (m *usageMeter) measureUsage(serverCores []int, ownCount int) usage {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &clock) // This clock always exists.
	now, busy, cpu := time.Now(), m.loops.GetBusyTime(), time.Duration(clock.Nano())
	elapsed := float64(now.Sub(m.sampleTime))
	sample := usage{busy: float64(busy-m.busy) / elapsed, cpu: float64(cpu-m.cpu) / elapsed}
	m.sampleTime, m.busy, m.cpu = now, busy, cpu
	if age := now.Sub(m.idleReadTime); sample.cpu >= fittingShare*float64(ownCount) || age >= maxIdleReadInterval {
		text, _ := os.ReadFile("/proc/stat") // Without it, the servers' cores count as saturated.
		idleTimes := parseIdleTimes(string(text))
		var idleTime time.Duration
		for _, core := range serverCores {
			idleTime += idleTimes[core] - m.idleTimes[core]
		}
		m.idleReadTime, m.idleTimes, m.serverLoad = now, idleTimes, float64(len(serverCores))-float64(idleTime)/float64(age)
	}
	sample.serverLoad = m.serverLoad
	return sample
}

// parseIdleTimes returns the sum of the columns idle and iowait for each core in the text of /proc/stat.
func parseIdleTimes(text string) map[int]time.Duration {
	idleTimes := map[int]time.Duration{}
	for line := range strings.Lines(text) {
		name, values, _ := strings.Cut(line, " ")
		number, isCPU := strings.CutPrefix(name, "cpu")
		if core, err := strconv.Atoi(number); isCPU && err == nil {
			var other, idle, waiting time.Duration
			_, _ = fmt.Sscan(values, &other, &other, &other, &idle, &waiting)
			idleTimes[core] = (idle + waiting) * clockTick
		}
	}
	return idleTimes
}
