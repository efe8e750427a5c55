package controller

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// handlePlaceholder publishes a map in which name has a bucket or an open placeholder. It is safe to repeat.
func (e *changeExecutor) handlePlaceholder(name string) (*controllerrpc.Reply, error) {
	if len(name) > object.MaxBucketNameBytes {
		return nil, fmt.Errorf("%w: the bucket name has length=%d, expected at most %d", controllerrpc.ErrInvalidRequest, len(name), object.MaxBucketNameBytes)
	}
	mayAdd := func(current *clustermap.Map) bool {
		return len(current.Outcomes) < controllerrpc.MaxS3OutcomeCount && current.CountPlaceholders() < controllerrpc.MaxPlaceholderCount &&
			current.NextBucketID < controllerrpc.MaxID
	}
	// The trial spares the commit of a map for a request that the limits refuse.
	published := e.maps.getMap()
	isOpen := clustermap.NewDraft(published).OpenPlaceholder(name, mayAdd(published))
	if isOpen {
		var err error
		if published, err = e.maps.submitTransition(func(draft *clustermap.Draft) { isOpen = draft.OpenPlaceholder(name, mayAdd(&draft.Map)) }); err != nil {
			return nil, err
		}
	}
	reply := &controllerrpc.Reply{MapVersion: published.Version}
	if !isOpen {
		reply.Refusal = object.ErrUnavailable.Code
	}
	return reply, nil
}
