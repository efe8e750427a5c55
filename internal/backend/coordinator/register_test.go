package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/backendtest"
	"tenure/internal/simulation/simulator"
)

// Calls are delayed, and a failed put may land later.
func TestRacingCommitsAgreeOnOneLayout(t *testing.T) {
	const serverCount = 3
	for seed := range uint64(300) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			store := &backendtest.Interceptor{Backend: backendtest.NewMemory(), Intercept: func(call backendtest.Call, execute func() error) error {
				s.Sleep(s.DrawSkewedDuration(10 * time.Millisecond))
				if call.Method == "put" && s.DrawChance(0.1) {
					s.Schedule(s.DrawSkewedDuration(time.Second), func() { _ = execute() })
					return errors.New("injected timeout")
				}
				return execute()
			}}
			var committed []string
			for index := range serverCount {
				s.Go(func() {
					for {
						layout, err := commitLayout(store, s.GetRandom().Uint64(), &backendrpc.Layout{Version: 2, Model: fmt.Sprint("proposal ", index)})
						if err == nil {
							committed = append(committed, layout.Model)
							return
						}
						s.Sleep(s.DrawDuration(0, 20*time.Millisecond))
					}
				})
			}
			require.True(t, s.WaitUntil(time.Minute, func() bool { return len(committed) == serverCount }), "seed=%d", seed)
			require.Equal(t, []string{committed[0], committed[0], committed[0]}, committed, "seed=%d", seed)
		}))
	}
}
