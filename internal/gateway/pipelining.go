package gateway

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/pipeline"
)

var errEarlierWriteUnanswered = fmt.Errorf("%w: an earlier write of the connection has no answer", object.ErrUnavailable)

// beginPut is beginWrite for input. The absence of a bucket is an answer, so a pipelined write observes it only after the earlier ones (R34).
func (g *Gateway) beginPut(input *object.PutInput) (*pendingWrite, error) {
	scope := requestScope{operation: object.NamePut}
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPut, scope, input.Size)
	if input.Turn == nil {
		return write, err
	}
	if errors.Is(err, object.ErrNoSuchBucket) || err == nil && write.isBucketAbsent {
		if err == nil {
			g.recycleWrite(write)
		}
		if input.Turn.WaitForFinish(requestTimeout) == pipeline.TimedOut {
			return nil, errEarlierWriteUnanswered
		}
		write, err = g.beginWrite(&input.Write, metadatarpc.OperationPut, scope, input.Size)
	}
	if err == nil {
		write.turn, write.request.HandleSend, write.Position = input.Turn, input.Turn.RecordSend, new(metadatarpc.PipelinePosition)
		write.Position.PipelineID, write.Position.Index = input.Turn.GetPosition()
	}
	return write, err
}

// pipelinedBody tells the DataStore whether the next write of its key has arrived, in which case nobody is likely to read it.
type pipelinedBody struct {
	io.Reader
	*pipeline.Turn
}

// describeSuccessor returns body, as a pipelinedBody if write is pipelined.
func (write *pendingWrite) describeSuccessor(body io.Reader) io.Reader {
	if write.turn == nil {
		return body
	}
	return pipelinedBody{body, write.turn}
}

// sendInTurn sends a pipelined write directly behind its predecessor, for which the owner then checks (R34). It returns a final
// reply, an error, or neither once all earlier writes have their answers, so that the write needs no ordering any more.
func (g *Gateway) sendInTurn(write *pendingWrite) (*metadatarpc.Reply, error) {
	wait := write.turn.WaitForSend
	if write.isRefused() || write.format1 != (fingerprintPair{}) {
		wait = write.turn.WaitForFinish
	} else {
		g.searchPredecessorsEarly(write)
	}
	for {
		progress := g.waitForTurn(write, wait)
		if write.Position.IsSpeculative = progress != pipeline.AllFinished; progress == pipeline.TimedOut {
			return nil, errEarlierWriteUnanswered
		} else if !write.Position.IsSpeculative {
			return nil, nil
		}
		startedAt := g.endpoint.Runtime.Now()
		reply, err := g.sendToBucket(write, write.getDeadline(startedAt))
		if err != nil || reply.Status.IsFinal() {
			return reply, err
		}
		if write.turnWait += g.endpoint.Runtime.Now() - startedAt; reply.Status != metadatarpc.StatusOutOfTurn {
			wait = write.turn.WaitForFinish
		}
	}
}

// waitForTurn blocks without the write's permit, which an earlier write may need.
func (g *Gateway) waitForTurn(write *pendingWrite, wait func(timeout time.Duration) pipeline.Progress) pipeline.Progress {
	if progress := wait(0); progress != pipeline.TimedOut {
		return progress
	}
	write.permit.Suspend()
	startedAt := g.endpoint.Runtime.Now()
	progress := wait(write.getDeadline(startedAt) - startedAt)
	write.turnWait += g.endpoint.Runtime.Now() - startedAt
	return progress
}
