package extent_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

type recordedPiece struct {
	piece     object.Piece
	err       error
	callCount int
}

func (r *recordedPiece) HandleResult(piece object.Piece, err error) {
	r.piece, r.err = piece, err
	r.callCount++
}

func TestWritesOfOneBatchKeepTheirOwnDeadlines(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		for _, server := range c.Servers {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return 300 * time.Millisecond })
		}
		timeouts := []time.Duration{time.Minute, 100 * time.Millisecond, 20 * time.Millisecond, time.Minute}
		results, bodies := make([]recordedPiece, len(timeouts)), make([][]byte, len(timeouts))
		for index, timeout := range timeouts {
			bodies[index] = c.GenerateData(5000)
			c.Client.StartWrite(bytes.NewReader(bodies[index]), 5000, 0, c.Gateway.Now()+timeout, &results[index])
		}
		getCallCounts := func() (counts []int) {
			for _, result := range results {
				counts = append(counts, result.callCount)
			}
			return counts
		}
		c.Sleep(50 * time.Millisecond)
		require.Equal(t, []int{0, 0, 1, 0}, getCallCounts())
		c.Sleep(100 * time.Millisecond)
		require.Equal(t, []int{0, 1, 1, 0}, getCallCounts())
		require.EqualValues(t, 1, c.Client.GetStatistics().AppendCount)
		c.Sleep(5 * time.Second)
		require.Equal(t, []int{1, 1, 1, 1}, getCallCounts())
		for index, result := range results {
			if timeouts[index] < time.Second {
				require.ErrorIs(t, result.err, object.ErrUnavailable)
				continue
			}
			require.NoError(t, result.err)
			stored, err := c.Read([]object.Piece{result.piece}, 0, len(bodies[index]))
			require.NoError(t, err)
			require.Equal(t, bodies[index], stored)
		}
	})
}

// unverifiedReader fails only after its append.
type unverifiedReader struct {
	bufferedReader
	verifyErr error
}

func (r unverifiedReader) VerifyBuffered() error { return r.verifyErr }

func TestBodyThatFailsItsVerificationGetsNoPointer(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		errs, results := []error{errors.New("wrong digest"), nil}, make([]recordedPiece, 2)
		for index, err := range errs {
			c.Client.StartWrite(unverifiedReader{bufferedReader{data: c.GenerateData(10)}, err}, 10, 0, time.Hour, &results[index])
		}
		c.Sleep(time.Second)
		require.ErrorIs(t, results[0].err, errs[0])
		require.Zero(t, results[0].piece)
		require.NoError(t, results[1].err)
		require.EqualValues(t, 10, results[1].piece.Length)
	})
}
