package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

func TestRefusedVolumeIsTriedAgainWhileTheMapListsItAsOpen(t *testing.T) {
	for _, refusal := range []error{storagerpc.ErrSealed, storagerpc.ErrUnknownVolume} {
		sender, refused := &appender{runtime: sched.NewSystem()}, &target{servers: []*peer{{}, {}}}
		start := sender.runtime.Now()
		(&appendAttempt{appender: sender, upload: &upload{}, target: refused}).updateServer(&call{server: refused.servers[0]}, refusal, start)
		require.False(t, refused.acceptsAppends(start))
		require.True(t, refused.acceptsAppends(start+avoidanceDuration))
	}
}
