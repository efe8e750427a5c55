package bazel_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tenure/internal/cli/localcluster"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/config"
)

var faultRoundCount = flag.Int("fault-rounds", 1, "how often TestAcknowledgedActionsSurviveKills kills a node of each role")

// storedAction is an action whose result and outputs were acknowledged.
type storedAction struct {
	digest  *remote.Digest
	result  *remote.ActionResult
	outputs [][]byte
}

// builder stores and checks actions through any gateway, and retries as Bazel does.
type builder struct {
	clients []*reapitest.Client
	mutex   sync.Mutex
	actions []storedAction
}

// callWithRetries returns the first result of call other than Unavailable.
func (b *builder) callWithRetries(ctx context.Context, call func(*reapitest.Client) error) error {
	for {
		if err := call(b.clients[rand.IntN(len(b.clients))]); status.Code(err) != codes.Unavailable || ctx.Err() != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// storeAction sends a small output in a batch, a compressed one, and sometimes a large one.
func (b *builder) storeAction(ctx context.Context) (action storedAction, err error) {
	action = storedAction{digest: generateDigest(), result: new(remote.ActionResult)}
	for index, size := range []int{smallBytes, 20_000, []int{100, 100, 100, 400_000}[rand.IntN(4)]} {
		data := reapitest.GenerateBlob(size)
		digest := reapitest.ComputeDigest(data)
		action.outputs = append(action.outputs, data)
		action.result.OutputFiles = append(action.result.OutputFiles, &remote.OutputFile{Path: fmt.Sprint(index), Digest: digest})
		err = b.callWithRetries(ctx, func(c *reapitest.Client) error {
			if index == 1 {
				return getError(c.WriteResource(c.FormatWriteName(zstdKind, digest), reapitest.Compress(data)))
			}
			return c.WriteBatch(data)
		})
		if err != nil {
			return action, err
		}
	}
	return action, b.callWithRetries(ctx, func(c *reapitest.Client) error { return c.WriteResult(action.digest, action.result) })
}

// checkAction requires a hit, and each of its outputs.
func (b *builder) checkAction(ctx context.Context, action storedAction) error {
	return b.callWithRetries(ctx, func(c *reapitest.Client) error {
		result, err := c.ReadResult(action.digest)
		if err == nil && !proto.Equal(result, action.result) {
			return fmt.Errorf("the result of %v is %v, expected %v", action.digest, result, action.result)
		}
		for index := 0; err == nil && index < len(action.outputs); index++ {
			var data []byte
			if data, err = c.ReadBlob(result.GetOutputFiles()[index].GetDigest()); err == nil && !bytes.Equal(data, action.outputs[index]) {
				return fmt.Errorf("output %d of %v has other bytes", index, action.digest)
			}
		}
		return err
	})
}

// runStep stores one action, and checks it and an earlier one.
func (b *builder) runStep(ctx context.Context) error {
	action, err := b.storeAction(ctx)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	b.actions = append(b.actions, action)
	earlier := b.actions[rand.IntN(len(b.actions))]
	b.mutex.Unlock()
	if err := b.checkAction(ctx, action); err != nil {
		return err
	}
	return b.checkAction(ctx, earlier)
}

func TestAcknowledgedActionsSurviveKills(t *testing.T) {
	t.Parallel()
	const workerCount, stepsPerFault = 8, 50
	f, b := startFixture(t, localcluster.Options{}), new(builder)
	reconnect := grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second},
		MinConnectTimeout: time.Minute})
	for _, address := range f.GetGRPCEndpoints() {
		b.clients = append(b.clients, reapitest.Dial(t, address, instanceName, f.authorization, reconnect))
	}
	var isDone atomic.Bool
	var stepCount atomic.Int64
	workers, ctx := errgroup.WithContext(t.Context())
	for range workerCount {
		workers.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); stepCount.Add(1) {
				err = b.runStep(ctx)
			}
			return err
		})
	}
	waitForSteps := func() {
		target := stepCount.Load() + stepsPerFault
		f.WaitUntil("the builds continue", func() bool { return stepCount.Load() >= target || ctx.Err() != nil })
	}
	for round := range *faultRoundCount {
		for _, role := range config.GetRoles() {
			processes := f.GetProcesses(role)
			waitForSteps()
			processes[round%len(processes)].Kill()
			waitForSteps()
			f.Restart(processes[round%len(processes)])
		}
	}
	isDone.Store(true)
	require.NoError(t, workers.Wait())
	var checks errgroup.Group
	checks.SetLimit(64)
	for _, action := range b.actions {
		checks.Go(func() error { return b.checkAction(t.Context(), action) })
	}
	require.NoError(t, checks.Wait())
	t.Logf("checked %d actions", len(b.actions))
}
