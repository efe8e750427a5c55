package archiverestore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/admin"
)

const clusterTimePollInterval = 50 * time.Millisecond

// WaitForNextClusterTime returns a time above the WrittenAt of the versions from before the call, once every owner has reached it.
// So no version that is written after the return has a lower WrittenAt (R52).
func WaitForNextClusterTime(ctx context.Context, client *admin.Client) (clustermap.ClusterTime, error) {
	first, err := client.ReadMap()
	if err != nil {
		return 0, err
	}
	// Owners add the age of their map to its time, so only the next step exceeds all of their dates.
	next := first
	for deadline := time.Now().Add(retryTimeout); next.ClusterTime == first.ClusterTime; time.Sleep(clusterTimePollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return 0, errors.New("the cluster time does not advance; see 'tenure status'")
		}
		if latest, err := client.ReadMap(); err == nil {
			next = latest
		}
	}
	return next.ClusterTime, retryWhile(ctx, isAnyError, func() error { return announceNewestMap(client) })
}

// announceNewestMap succeeds once every member of the newest map has that. A later member gets its shards from a later map.
func announceNewestMap(client *admin.Client) error {
	current, err := client.ReadMap()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, member := range current.Members {
		group.Go(func() error {
			_, err := controllerrpc.Announce.Call(client.Endpoint, member.GetPeer(), controllerTimeout, &controllerrpc.Announcement{MapVersion: current.Version})
			if err != nil {
				err = fmt.Errorf("pass map version %d to the metadata server %s: %w", current.Version, member.Name, err)
			}
			return err
		})
	}
	return group.Wait()
}
