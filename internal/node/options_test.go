package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// Bug 1315. A signature from a clock that is 15 minutes ahead is accepted for 30 minutes.
func TestOutcomesOutlastTheSignatureOfADelayedAttempt(t *testing.T) {
	for configured, expected := range map[config.Duration]time.Duration{"10s": 30 * time.Minute, "2h": 2 * time.Hour} {
		var settings config.Config
		settings.Cluster.RetryWindow = configured
		options := buildOptions(&settings, config.Node{})
		require.Equal(t, []time.Duration{expected, expected}, []time.Duration{options.Metadata.RetryWindow, options.Controller.OutcomeRetention})
	}
}
