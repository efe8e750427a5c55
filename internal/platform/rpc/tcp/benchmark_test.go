package tcp

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tenure/internal/platform/buffer"
)

func getCPUNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCall measures blocking calls with a 200-byte message and a small reply. CPU time covers both ends.
func BenchmarkCall(b *testing.B) {
	for _, useTLS := range []bool{false, true} {
		for _, load := range []struct{ attachmentBytes, callerCount int }{{0, 1}, {0, 16}, {0, 256}, {8 << 10, 64}, {64 << 10, 8}, {256 << 10, 4}, {1 << 20, 4}} {
			b.Run(fmt.Sprintf("tls=%t/attachment=%d/callers=%d", useTLS, load.attachmentBytes, load.callerCount), func(b *testing.B) {
				option := func(*Options) {}
				if useTLS {
					option = newTLSOption(b)
				}
				client, server := startNode(b, option), startNode(b, option)
				reply, request := &testMessage{payload: make([]byte, 40)}, &testMessage{payload: make([]byte, 200)}
				otherMethod.HandleInline(server.Endpoint, func(request *testMessage, respond func(*testMessage, error)) {
					request.Data.Release()
					respond(reply, nil)
				})
				if load.attachmentBytes > 0 {
					request.Data = buffer.Allocate(load.attachmentBytes)
				}
				var startedCount atomic.Int64
				var group sync.WaitGroup
				b.ReportAllocs()
				b.ResetTimer()
				startCPU := getCPUNanoseconds()
				for range load.callerCount {
					group.Go(func() {
						for startedCount.Add(1) <= int64(b.N) {
							if _, err := otherMethod.Call(client.Endpoint, server.peer, testTimeout, request); err != nil {
								b.Error(err)
							}
						}
					})
				}
				group.Wait()
				b.ReportMetric(float64(getCPUNanoseconds()-startCPU)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
