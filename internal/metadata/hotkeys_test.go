package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHotKeyRateIsTheMeanOverTheSampledTime(t *testing.T) {
	const start = time.Minute
	for _, test := range []struct {
		sampleCount  int
		interval     time.Duration
		expectedRate float64
	}{
		{3, 10 * time.Millisecond, 3 * samplingInterval / sampleRetention.Seconds()}, // A burst of about 100 requests.
		{300, 100 * time.Millisecond, 10 * samplingInterval},
		{3 * sampleCount, time.Millisecond, 1000 * samplingInterval}, // The ring covers one second.
	} {
		var sampler hotKeySampler
		now := start
		for range test.sampleCount {
			now += test.interval
			sampler.recordSample(sampledKey{bucket: 1, key: "hot"}, now)
		}
		require.InEpsilon(t, test.expectedRate, sampler.listHotKeys(now)[0].RequestsPerSecond, 0.02, "%+v", test)
		require.Empty(t, sampler.listHotKeys(now+sampleRetention+time.Second))
	}
}
