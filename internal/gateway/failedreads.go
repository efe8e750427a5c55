package gateway

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

const (
	// failedReadLifetime is how long a piece counts as lost after a read that has not proven its loss. It outlasts the repetition of a build.
	failedReadLifetime = 10 * time.Minute
	// maxFailedReadCount limits each of the two generations of a failedReadTable.
	maxFailedReadCount = 1 << 14
)

// failedReadTable holds the pieces that the gateway could not read. The map shows neither corrupt copies nor a loss that nobody has declared.
type failedReadTable struct {
	mutex sync.RWMutex
	// recent and older map a piece to the time at which it no longer counts as lost.
	recent, older map[object.Piece]time.Duration
}

// recordFailedRead takes the error with which the storage servers have ended a read of pieces.
func (g *Gateway) recordFailedRead(pieces []object.Piece, readErr error) {
	if len(pieces) == 0 || isRequestAbandoned(readErr) {
		return
	}
	table, expiresAt := &g.failedReads, g.endpoint.Runtime.Now()+failedReadLifetime
	if errors.Is(readErr, object.ErrDataLost) {
		expiresAt = 1<<63 - 1
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.recent == nil || len(table.recent) >= maxFailedReadCount {
		table.recent, table.older = map[object.Piece]time.Duration{}, table.recent
	}
	table.recent[pieces[0]] = expiresAt
}

// MayBeLost reports whether the known map or a failed read shows a piece of version as lost. It never waits.
func (g *Gateway) MayBeLost(version *object.Object) bool {
	current, table := g.watcher.GetMap(), &g.failedReads
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return slices.ContainsFunc(version.Pieces, func(piece object.Piece) bool {
		if volume := current.FindVolume(piece.Volume); volume != nil && volume.Lost || piece.Volume == clustermap.LostVolumeID {
			return true
		}
		expiresAt := max(table.recent[piece], table.older[piece])
		return expiresAt > 0 && g.endpoint.Runtime.Now() < expiresAt
	})
}
