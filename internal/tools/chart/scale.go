package chart

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

// maxLinearStepCount limits the intervals between the ticks of a linear axis.
const maxLinearStepCount = 7

// Axis describes one dimension. A linear axis starts at 0, and a logarithmic one spans whole powers of ten.
type Axis struct {
	Label         string
	IsLogarithmic bool
	// Max, if set, is the end of a linear axis.
	Max float64
	// Ticks, if it has two or more ascending values, sets both the ticks and the range.
	Ticks []float64
}

// scale maps the values from low to high onto the pixels from start to end.
type scale struct {
	isLogarithmic         bool
	low, high, start, end float64
	ticks                 []float64
}

func newScale(axis Axis, values []float64, start, end float64) (scale, error) {
	for _, value := range values {
		if math.IsNaN(value) || math.IsInf(value, 0) || value < 0 || value == 0 && axis.IsLogarithmic {
			return scale{}, fmt.Errorf("value %v does not fit the axis %q", value, axis.Label)
		}
	}
	s := scale{isLogarithmic: axis.IsLogarithmic, start: start, end: end, ticks: axis.Ticks}
	values = append(values, 1) // An axis without values still needs a range.
	switch {
	case len(s.ticks) > 1:
	case axis.IsLogarithmic:
		s.ticks = nil
		lowest := int(math.Floor(math.Log10(slices.Min(values))))
		for exponent := lowest; exponent <= max(lowest+1, int(math.Ceil(math.Log10(slices.Max(values))))); exponent++ {
			s.ticks = append(s.ticks, math.Pow10(exponent))
		}
	default:
		s.ticks = listLinearTicks(cmp.Or(axis.Max, slices.Max(values)))
	}
	s.low, s.high = s.ticks[0], cmp.Or(axis.Max, s.ticks[len(s.ticks)-1])
	s.ticks = slices.DeleteFunc(slices.Clone(s.ticks), func(tick float64) bool { return tick > s.high })
	return s, nil
}

// listLinearTicks returns multiples of 1, 2 or 5 times a power of ten, from 0 to the first that is not below highest.
func listLinearTicks(highest float64) (ticks []float64) {
	magnitude, step := math.Pow10(int(math.Floor(math.Log10(highest/maxLinearStepCount)))), 0.0
	for _, factor := range []float64{1, 2, 5, 10} {
		if step = factor * magnitude; step*maxLinearStepCount >= highest {
			break
		}
	}
	for index := range int(math.Ceil(highest/step)) + 1 {
		ticks = append(ticks, float64(index)*step)
	}
	return ticks
}

func (s scale) project(value float64) float64 {
	share := (value - s.low) / (s.high - s.low)
	if s.isLogarithmic {
		share = math.Log(value/s.low) / math.Log(s.high/s.low)
	}
	return s.start + share*(s.end-s.start)
}

// formatTick rounds away the error of a step such as 0.2.
func formatTick(value float64) string { return humanize.Commaf(math.Round(value*1e9) / 1e9) }
