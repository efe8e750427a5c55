package grpctransport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/buffer"
	"tenure/internal/rpc"
	"tenure/internal/sched"
)

func getCPUNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCall measures blocking calls with a 200-byte message and a small reply. CPU time covers both ends.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ attachmentBytes, callerCount int }{{0, 1}, {0, 16}, {0, 256}, {8 << 10, 64}, {1 << 20, 4}} {
		b.Run(fmt.Sprintf("attachment=%d/callers=%d", load.attachmentBytes, load.callerCount), func(b *testing.B) {
			client, server := startNode(b), startNode(b)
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
						if _, err := otherMethod.Call(client.Endpoint, server.address, testTimeout, request); err != nil {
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

const testTimeout = 20 * time.Second

type testMessage struct {
	rpc.Attachment
	payload []byte
}

func (m *testMessage) MarshalMsg(data []byte) ([]byte, error) {
	return msgp.AppendBytes(data, m.payload), nil
}

func (m *testMessage) UnmarshalMsg(data []byte) (rest []byte, err error) {
	m.payload, rest, err = msgp.ReadBytesBytes(data, nil)
	return rest, err
}

var otherMethod = rpc.NewMethod[testMessage, testMessage]("test.other", rpc.LaneInteractive)

type testNode struct {
	rpc.Endpoint
	address string
}

func startNode(b *testing.B) testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	transport := New(listener)
	b.Cleanup(transport.Close)
	return testNode{Endpoint: rpc.Endpoint{Runtime: sched.NewSystem(), Transport: transport}, address: listener.Addr().String()}
}
