package backendmodel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func TestFaultInjectingBackendReachesEveryFaultWithinTheContract(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		faultyBackend, process := NewFaultInjectingBackend(s), s.StartProcess("client")
		faultyBackend.SetFaults(Faults{FailureProbability: 0.3, DelayProbability: 0.3, MaxDelay: time.Second, FlickerProbability: 0.5, ReturnProbability: 0.5})
		store := NewMonitor(s).Wrap(process, faultyBackend.Connect(process))
		require.ErrorIs(t, sched.RunParallel(process, 5000, 16, func(index int) (err error) {
			key := fmt.Sprintf("key/%04d", index/8+s.GetRandom().IntN(4))
			switch choice := s.GetRandom().IntN(10); {
			case choice < 3:
				err = store.Put(backend.Partition{}, key, []byte(key))
			case choice < 4:
				err = store.Delete(backend.Partition{}, key)
			case choice < 7:
				_, _, err = store.Get(backend.Partition{}, key, backend.GetOptions{})
			default:
				_, err = store.List(backend.Partition{}, "key/", key, 3)
			}
			return err
		}), ErrInjected)
		for _, kind := range []string{"list torn", "key flickered", "deleted key returned", "put landed late", "call failed", "call delayed"} {
			require.Positive(t, s.GetFaultCounts()["backend "+kind], kind)
		}
	}))
}

func TestListSelectsByPrefixAndPosition(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store := NewFaultInjectingBackend(s).Connect(s.StartProcess("client"))
		for _, key := range []string{"b2", "a", "b", "c", "b1"} {
			require.NoError(t, store.Put(backend.Partition{}, key, nil))
		}
		for after, expected := range map[string][]string{"": {"b", "b1"}, "b": {"b1", "b2"}, "b11": {"b2"}, "b2": nil} {
			keys, err := store.List(backend.Partition{}, "b", after, 2)
			require.NoError(t, err)
			require.Equal(t, expected, keys, "after=%q", after)
		}
	}))
}

func TestSecondValueFailsTheRun(t *testing.T) {
	require.ErrorContains(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store := NewFaultInjectingBackend(s).Connect(s.StartProcess("client"))
		require.NoError(t, store.Put(backend.Partition{}, "key", []byte("first")))
		_ = store.Put(backend.Partition{}, "key", []byte("second"))
	}), "R1")
}

func TestMonitorDetectsALostPut(t *testing.T) {
	require.ErrorContains(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		monitor, process := NewMonitor(s), s.StartProcess("client")
		require.NoError(t, monitor.Wrap(process, NewFaultInjectingBackend(s).Connect(process)).Put(backend.Partition{}, "key", nil))
		_, _, _ = monitor.Wrap(process, NewFaultInjectingBackend(s).Connect(process)).Get(backend.Partition{}, "key", backend.GetOptions{})
	}), "missed a successful put")
}
