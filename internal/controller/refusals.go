package controller

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

const (
	// refusalRetention is how long the status shows a refusal. A supervisor restarts a refused process sooner, which renews it.
	refusalRetention = 10 * time.Second
	maxRefusalCount  = 64
)

// probeNameHolder returns an error that rejects a second process, if the gateway or metadata server holder answers.
// A process with another address is the second one itself, whose address is another spelling of the same socket.
func probeNameHolder(endpoint rpc.Endpoint, holder clustermap.Node, timeout time.Duration) error {
	if answering, err := controllerrpc.GetNode.Call(endpoint, holder.GetPeer(), timeout, &rpc.Empty{}); err == nil && answering.Address == holder.Address {
		return controllerrpc.NewNameConflict(holder)
	} else if err != nil && !errors.Is(err, rpc.ErrRefused) {
		return fmt.Errorf("%w: %s may still be running", object.ErrUnavailable, holder.GetPeer())
	}
	return nil
}

// refusalTable holds the latest refusal of each process, for the status.
type refusalTable struct {
	mutex   sync.Mutex
	entries []refusalEntry
}

type refusalEntry struct {
	refusal   controllerrpc.Refusal
	refusedAt time.Duration
}

// recordResult takes the result of node's attempt to join.
func (r *refusalTable) recordResult(node clustermap.Node, err error, now time.Duration) {
	isRefused := errors.Is(err, controllerrpc.ErrRejected) || errors.Is(err, controllerrpc.ErrDeferred)
	if err != nil && !isRefused {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = slices.DeleteFunc(r.entries, func(entry refusalEntry) bool {
		return entry.refusal.Node.GetPeer() == node.GetPeer() || now-entry.refusedAt > refusalRetention
	})
	if isRefused && len(r.entries) < maxRefusalCount {
		r.entries = append(r.entries, refusalEntry{refusal: controllerrpc.Refusal{Node: node, Reason: err.Error()}, refusedAt: now})
	}
}

func (r *refusalTable) listRefusals(now time.Duration) (refusals []controllerrpc.Refusal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.entries {
		if now-entry.refusedAt <= refusalRetention {
			refusals = append(refusals, entry.refusal)
		}
	}
	return refusals
}
