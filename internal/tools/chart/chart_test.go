package chart

import (
	"encoding/xml"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScalesCoverTheirValuesWithRoundTicks(t *testing.T) {
	linear, err := newScale(Axis{}, []float64{10, 231_000}, 0, 500)
	require.NoError(t, err)
	require.Equal(t, []float64{0, 50_000, 100_000, 150_000, 200_000, 250_000}, linear.ticks)
	require.InDelta(t, 462, linear.project(231_000), 1e-9)
	limited, err := newScale(Axis{Max: 45}, nil, 0, 90)
	require.NoError(t, err)
	require.Equal(t, []float64{0, 10, 20, 30, 40}, limited.ticks)
	require.InDelta(t, 90, limited.project(45), 1e-9)
	logarithmic, err := newScale(Axis{IsLogarithmic: true}, []float64{0.3, 70}, 300, 0)
	require.NoError(t, err)
	require.Equal(t, []float64{0.1, 1, 10, 100}, logarithmic.ticks)
	require.InDelta(t, 100, logarithmic.project(10), 1e-9)
	require.Equal(t, "0.6", formatTick(listLinearTicks(1)[3]))
}

func TestValuesThatFitNoAxisAreRefused(t *testing.T) {
	for _, value := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		_, err := RenderSVG(Panel{Y: Axis{Label: "latency", IsLogarithmic: true}, Lines: []Line{{Points: []Point{{1, value}}}}})
		require.ErrorContains(t, err, `does not fit the axis "latency"`)
	}
}

func TestTextStaysText(t *testing.T) {
	const text = "<a>&\"\x00\xff"
	document, err := RenderSVG(Panel{Title: text, Height: 100, Lines: []Line{{Name: text, Points: []Point{{1, 1}}}}, Markers: []Marker{{X: 0.5, Label: text}, {X: 2, Label: "outside"}}})
	require.NoError(t, err)
	var parsed struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(document, &parsed))
	require.Contains(t, parsed.Texts, "<a>&\" \uFFFD")
	require.NotContains(t, parsed.Texts, "outside")
}
