package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/sched"
)

// sharedCPU receives and hashes the bytes of all uploads, in order of arrival.
type sharedCPU struct {
	runtime  sched.Runtime
	byteCost time.Duration
	idleAt   time.Duration
}

// receivedBody is a body whose bytes have arrived and wait for cpu. It is also the object.Client, which hangs up at deadline.
type receivedBody struct {
	source               io.Reader
	cpu                  *sharedCPU
	deadline, inputDelay time.Duration
}

func (b *receivedBody) IsGone() bool { return b.cpu.runtime.Now() > b.deadline }

func (b *receivedBody) GetInputDelay() time.Duration { return b.inputDelay }

func (b *receivedBody) Read(data []byte) (int, error) {
	if b.IsGone() {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := b.source.Read(data[:min(len(data), 16<<10)])
	if cpu, now := b.cpu, b.cpu.runtime.Now(); count > 0 {
		b.inputDelay += max(0, cpu.idleAt-now)
		cpu.idleAt = max(cpu.idleAt, now) + time.Duration(count)*cpu.byteCost
		cpu.runtime.Sleep(cpu.idleAt - now)
	}
	return count, err
}

// The CPU serves two uploads a second, and 64 clients each keep one in flight.
func TestGatewayWithoutSpareCPUServesLargeUploadsAtItsCapacity(t *testing.T) {
	const clientCount, uploadBytes, uploadCost, clientTimeout, duration = 64, 2 * mebibyte, 500 * time.Millisecond, 20 * time.Second, time.Minute
	var storedCount, refusedCount, timeoutCount int
	runStorageFixture(t, 1, func(f *storageFixture) {
		cpu, content, end := &sharedCPU{runtime: f.process, byteCost: uploadCost / uploadBytes}, strings.Repeat("a", uploadBytes), f.Now()+duration
		f.sendConcurrently(clientCount, func(index int) error {
			for f.process.Sleep(time.Duration(index) * 20 * time.Millisecond); f.Now() < end; {
				put := newPut(fmt.Sprint(index), content, "", unconditional)
				body := &receivedBody{source: put.Body, cpu: cpu, deadline: f.Now() + clientTimeout, inputDelay: max(0, cpu.idleAt-f.Now())}
				put.Client, put.Body = body, stringBody{body, content}
				switch _, err := f.gateways[0].PutObject(put); {
				case body.IsGone():
					timeoutCount++
				case errors.Is(err, object.ErrOverloaded):
					refusedCount++
					f.process.Sleep(time.Second)
				default:
					require.NoError(t, err)
					storedCount++
				}
			}
			return nil
		})
	})
	var violation error
	if capacity := int(duration / uploadCost); storedCount < capacity/2 {
		violation = fmt.Errorf("stored_count=%d refused_count=%d timeout_count=%d, with a capacity for %d uploads", storedCount, refusedCount, timeoutCount, capacity)
	}
	knownissue.Check(t, 1376, violation)
}
