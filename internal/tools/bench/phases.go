package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Phase is a part of an open loop's window with a constant mean rate.
type Phase struct {
	// Rate is the mean number of operations per second, over all clients.
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
}

// ParsePhases parses a list such as "8000:10s,30000:1m".
func ParsePhases(text string) ([]Phase, error) {
	var phases []Phase
	for element := range strings.SplitSeq(text, ",") {
		rateText, durationText, _ := strings.Cut(element, ":")
		rate, rateError := strconv.ParseFloat(rateText, 64)
		duration, durationError := time.ParseDuration(durationText)
		if rateError != nil || durationError != nil {
			return nil, fmt.Errorf("phase %q must have the form RATE:DURATION, such as 8000:10s", element)
		}
		phases = append(phases, Phase{Rate: rate, Duration: duration})
	}
	return phases, nil
}

// applyPhases derives Duration from Phases.
func (o *Options) applyPhases() error {
	if len(o.Phases) > 0 {
		o.Duration = 0
	}
	for _, phase := range o.Phases {
		if phase.Duration <= 0 || o.Interval <= 0 || phase.Duration%o.Interval != 0 {
			return fmt.Errorf("phase duration %v must be a positive multiple of the interval %v", phase.Duration, o.Interval)
		}
		if err := checkRange("phase rate", phase.Rate, 0, math.MaxInt32); err != nil {
			return err
		}
		o.Duration += phase.Duration
	}
	return nil
}

// arrivalProcess is a Poisson process whose rate is constant within each phase.
type arrivalProcess struct {
	// phases holds the current phase and the later ones, with this process's share of their rates.
	phases                 []Phase
	lastTime, phaseEndTime time.Time
}

// newArrivalProcess runs the warm-up at the first phase's rate. A first phase without a duration never ends.
func newArrivalProcess(phases []Phase, options *Options, startTime time.Time) *arrivalProcess {
	process := &arrivalProcess{lastTime: startTime, phaseEndTime: startTime.Add(options.Warmup + phases[0].Duration)}
	if phases[0].Duration == 0 {
		process.phaseEndTime = startTime.Add(math.MaxInt64 / 2)
	}
	for _, phase := range phases {
		process.phases = append(process.phases, Phase{Rate: phase.Rate / float64(options.ClientCount), Duration: phase.Duration})
	}
	return process
}

// drawArrival returns false after the last phase. The process is memoryless, so a gap that crosses the end of a phase is drawn again from there.
func (p *arrivalProcess) drawArrival() (time.Time, bool) {
	for {
		if gapSeconds := rand.ExpFloat64() / p.phases[0].Rate; gapSeconds < p.phaseEndTime.Sub(p.lastTime).Seconds() {
			p.lastTime = p.lastTime.Add(time.Duration(gapSeconds * float64(time.Second)))
			return p.lastTime, true
		}
		if len(p.phases) == 1 {
			return time.Time{}, false
		}
		p.phases = p.phases[1:]
		p.lastTime, p.phaseEndTime = p.phaseEndTime, p.phaseEndTime.Add(p.phases[0].Duration)
	}
}
