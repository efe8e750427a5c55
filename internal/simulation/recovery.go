package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/storage/extent"
)

const (
	// recoveryTimeout bounds each stage of the recovery after the last fault.
	recoveryTimeout = 60 * time.Second
	pollInterval    = 100 * time.Millisecond
)

// waitForSuccess repeats check until it returns nil. After recoveryTimeout it returns the last error.
func (c *cluster) waitForSuccess(description string, check func() error) error {
	for deadline := c.Now() + recoveryTimeout; ; c.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if c.Now() > deadline {
			return fmt.Errorf("liveness: %s took over %v: %w", description, recoveryTimeout, err)
		}
	}
}

func (c *cluster) callAnyGateway(call func(*role.Gateway) error) error {
	return c.callGateway(c.chooseNode(roleGateway), recoveryTimeout, call)
}

// waitForFormation returns once every gateway can serve mainBucket.
func (c *cluster) waitForFormation() error {
	err := c.waitForSuccess("creating the bucket", func() error {
		return c.callAnyGateway(func(gateway *role.Gateway) error {
			return gateway.Store.CreateBucket(object.Caller{IdempotencyKey: mainBucket}, mainBucket)
		})
	})
	if err == nil {
		err = c.createClientKeys(clientKeyID, floodKeyID)
	}
	if err != nil {
		return err
	}
	return c.waitForSuccess("formation", func() error {
		for _, n := range c.listNodes(roleGateway) {
			if current := n.gateway.Watcher.GetMap(); current == nil || current.FindBucketByName(mainBucket) == nil || current.Volumes.CountVolumes() == 0 {
				return fmt.Errorf("the map of %s lacks the bucket or volumes", n.name)
			}
		}
		return c.checkOwnership()
	})
}

// checkOwnership returns nil if exactly the running servers are members, and those that are not dedicated serve equal shares of the shards.
func (c *cluster) checkOwnership() error {
	current, servers := c.maps.latest, c.listNodes(roleMetadata)
	storageCount := len(current.StorageServers)
	for _, n := range c.listHostNodes(c.lostHost) {
		if current.FindStorageServer(n.name) != nil {
			storageCount--
		}
	}
	if len(current.Members) != len(servers) || len(current.SealedLogs) > 0 || storageCount != len(c.listNodes(roleStorage)) {
		return fmt.Errorf("map %d has members %+v, sealed logs %v and %d storage servers", current.Version, current.Members, current.SealedLogs, storageCount)
	}
	shardCounts := current.CountShards()
	ownerCount := len(current.Members) - clustermaptest.CountDedicated(current)
	for _, n := range servers {
		if n.metadata == nil || !n.isRunning() {
			return fmt.Errorf("%s is not running", n.name)
		}
		report := n.metadata.Server.GetReport()
		member, count, share := current.FindMember(report.Incarnation), shardCounts[report.Incarnation], len(current.Shards)/ownerCount
		minCount, maxCount := share, share+1
		if member != nil && member.Dedicated && ownerCount < len(current.Members) {
			minCount, maxCount = 0, 0
		}
		if member == nil || !member.IsEligible() || count < minCount || count > maxCount || len(report.Opened) != count {
			return fmt.Errorf("%s is member %+v of map %d, is assigned %d of %d shards, and reports %+v", n.name, member, current.Version, count, len(current.Shards), report)
		}
	}
	if index := slices.IndexFunc(current.Shards, func(shard clustermap.Shard) bool {
		return shard.Releasing || shard.Source.Kind != clustermap.SourceOpened
	}); index >= 0 {
		return fmt.Errorf("shard %d of map %d is %+v", index, current.Version, current.Shards[index])
	}
	return nil
}

// checkRecovery verifies that the healed cluster converges, serves every key and has all copies of every object.
func (w *workload) checkRecovery() error {
	w.isStopping = true
	err := w.waitForSuccess("finishing the clients' requests", func() error {
		if err := w.cancelDrains(); err != nil || w.runningCount == 0 {
			return err
		}
		return fmt.Errorf("%d clients are waiting", w.runningCount)
	})
	if err == nil {
		err = w.waitForSuccess("convergence", w.checkConvergence)
	}
	if err == nil {
		err = w.waitForCollection()
	}
	final := &client{workload: w, id: -1}
	for _, prefix := range []string{hotPrefix, coldPrefix, sourcePrefix} {
		if err == nil {
			err = w.waitForSuccess("listing "+prefix, func() error { return final.sendAttempt(final.newListing(prefix)) })
		}
	}
	for _, key := range append(slices.Clone(w.keys), documentKey) {
		if err == nil {
			err = w.waitForSuccess("reading every copy of "+key, func() error { return final.checkKey(key) })
		}
	}
	for _, check := range w.finalChecks {
		if err == nil {
			err = check()
		}
	}
	if err == nil {
		err = w.waitForSuccess("counting the buckets", w.checkUsage)
	}
	if err != nil {
		return err
	}
	return w.waitForSuccess("the final write", func() error {
		return w.callAnyGateway(func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(w.newPayload().newInput(object.Write{Name: getName("final")}))
			return err
		})
	})
}

// cancelDrains ends the drains whose cancellation failed or was overtaken by a delayed request.
func (c *cluster) cancelDrains() error {
	for _, name := range c.maps.latest.DrainedNames {
		err := c.callAnyGateway(func(gateway *role.Gateway) error { return gateway.ControllerClient.CancelDrain(name) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) checkConvergence() error {
	if err := c.cancelDrains(); err != nil {
		return err
	}
	for _, n := range c.listNodes(roleBackend) {
		if !n.isCaughtUp() {
			return fmt.Errorf("%s has not caught up", n.name)
		}
	}
	if index := slices.IndexFunc(c.maps.latest.Buckets, func(bucket clustermap.Bucket) bool { return bucket.Condemned }); index >= 0 {
		return fmt.Errorf("bucket %q is still condemned", c.maps.latest.Buckets[index].Name)
	}
	return c.checkOwnership()
}

// waitForCollection returns once every volume that is condemned now has been deleted.
func (c *cluster) waitForCollection() error {
	initial := c.maps.latest
	return c.waitForSuccess("collection", func() error {
		for volume := range initial.Volumes.IterateVolumes() {
			if volume.State == clustermap.VolumeCondemned && c.maps.latest.FindVolume(volume.ID) != nil {
				return fmt.Errorf("volume %+v is not deleted", volume)
			}
		}
		return nil
	})
}

// checkKey records a final read of key, and reads each of its copies.
func (c *client) checkKey(key string) error {
	if err := c.sendAttempt(c.newGet(key)); errors.Is(err, object.ErrNoSuchKey) {
		return nil
	} else if err != nil {
		return err
	}
	return c.verifyCopies(getName(key))
}

// verifyCopies reads each copy of name. Only an irreplaceable copy on lostHost may fail.
func (c *cluster) verifyCopies(name object.Name) error {
	return c.callAnyGateway(func(gateway *role.Gateway) error {
		version, err := gateway.Store.HeadObject(name)
		if err != nil {
			return err
		}
		for _, piece := range version.Pieces {
			copies, err := gateway.Data.VerifyPiece(piece)
			for _, status := range copies {
				if status.Err != nil && !c.isIrreplaceable(status.Server, copies) {
					err = errors.Join(err, fmt.Errorf("on %s: %w", status.Server, status.Err))
				}
			}
			if err != nil {
				return fmt.Errorf("piece %+v: %w", piece, err)
			}
		}
		return nil
	})
}

// isIrreplaceable reports whether serverName has failed with lostHost, and repair has no target for its replica:
// at least two storage hosts survive, and each has an intact one of copies. The map lists such a replica until another host joins.
func (c *cluster) isIrreplaceable(serverName string, copies []extent.CopyStatus) bool {
	server := c.maps.latest.FindStorageServer(serverName)
	if c.lostHost == "" || server == nil || server.Host != c.lostHost || !server.Failed {
		return false
	}
	hasIntactCopy := map[string]bool{}
	for _, n := range c.listNodes(roleStorage) {
		hasIntactCopy[n.getHost()] = hasIntactCopy[n.getHost()] ||
			slices.ContainsFunc(copies, func(status extent.CopyStatus) bool { return status.Server == n.name && status.Err == nil })
	}
	return len(hasIntactCopy) >= clustermap.MinReplicaCount && !slices.Contains(slices.Collect(maps.Values(hasIntactCopy)), false)
}
