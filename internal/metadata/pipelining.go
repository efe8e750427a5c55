package metadata

import "tenure/internal/metadata/metadatarpc"

// maxPipelineCount limits the entries of a pipelineTable.
const maxPipelineCount = 256

// pipelineTable maps the ID of a pipeline to the count of its writes that are settled: each has a final status that precedes
// every later decision in this shard's log, or had its answer at the gateway before such a write was sent (R34).
//
// It belongs to one epoch of a shard, and is not stored. A missing entry only makes the gateway wait for its earlier writes.
type pipelineTable map[uint64]uint64

// isInTurn reports whether the write at position may be decided now.
func (t pipelineTable) isInTurn(position *metadatarpc.PipelinePosition) bool {
	return !position.IsSpeculative || t[position.PipelineID] >= position.Index
}

// recordDecision follows the append of the record, if there is one, that gave the write at position a final status. position may be nil.
func (t *pipelineTable) recordDecision(position *metadatarpc.PipelinePosition) {
	if position == nil {
		return
	}
	settledCount, isKnown := (*t)[position.PipelineID]
	if *t == nil || !isKnown && len(*t) >= maxPipelineCount {
		*t = pipelineTable{}
	}
	(*t)[position.PipelineID] = max(settledCount, position.Index+1)
}

// decideInTurn is decideWrite for a request that may be pipelined. Only the put itself settles its position, and no query for its outcome.
func decideInTurn(t *transaction, request *metadatarpc.Request) (metadatarpc.Outcome, error) {
	position := request.Write.Position
	if position != nil && !t.shard.pipelines.isInTurn(position) {
		return metadatarpc.Outcome{Status: metadatarpc.StatusOutOfTurn}, nil
	}
	outcome, err := decideWrite(t, request)
	if outcome.Status.IsFinal() && request.Write.Operation == metadatarpc.OperationPut {
		t.decidedPosition = position
	}
	return outcome, err
}
