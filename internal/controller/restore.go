package controller

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func (c *Controller) handleRestoredShard(restored *controllerrpc.RestoredShard) (*controllerrpc.Reply, error) {
	published, err := c.Submit(func(draft *clustermap.Draft) {
		if draft.CreationID == restored.Creation {
			draft.RestoreShard(restored.Shard, restored.Manifest)
		}
	})
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version}, nil
}
