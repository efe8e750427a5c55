package simulation

import (
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

const (
	// neighborBucket shares its volumes with mainBucket while both have the same copy count.
	neighborBucket = "neighbor"
	secondWipeName = "wipe of a second storage disk"
)

func init() {
	registerFaultKinds(faultKind{secondWipeName, []roleName{roleStorage}, false, (*cluster).wipeSecondDisk})
}

// wipeSecondDisk erases n together with the server that may lose data, if a third server has each volume.
func (c *cluster) wipeSecondDisk(n *node) func() {
	first := c.lossyStorageNode
	if first == nil {
		first = c.chooseNode(roleStorage)
	}
	if first == n || first.device == nil || !first.isRunning() || c.scenario.ChangesCopyCounts || c.secondLossyNode != nil ||
		!c.survivesLossOf(first, n) || !c.claimDataLoss(first) {
		return nil
	}
	c.secondLossyNode = n
	c.CountFault("reached: two storage disks lost")
	healFirst, healSecond := c.crashNode(first), c.crashNode(n)
	first.eraseDisk()
	n.eraseDisk()
	return func() {
		healFirst()
		healSecond()
	}
}

// survivesLossOf reports whether every volume has all of its records on a server other than the two. A partial copy or a replaced disk may lack some.
// Four servers run, so no volume is about to be opened on only those two.
func (c *cluster) survivesLossOf(first, second *node) bool {
	others := slices.DeleteFunc(c.listNodes(roleStorage), func(n *node) bool { return n == first || n == second || !n.isRunning() })
	return len(others) >= 2 && c.lostHost == "" && !c.maps.latest.Volumes.HasVolume(func(volume clustermap.Volume) bool {
		return volume.IsUnmerged() || !slices.ContainsFunc(others, func(n *node) bool { return volume.IsAssignedTo(n.name, n.device.GetDisk().ID) })
	})
}

// runCopyCountChanges writes to neighborBucket, and changes its copy count and that of mainBucket.
func (c *client) runCopyCountChanges() {
	caller := c.newCaller()
	if c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(caller, neighborBucket) }) != nil {
		return
	}
	var names []object.Name
	c.finalChecks = append(c.finalChecks, func() error {
		for _, key := range append(slices.Clone(c.keys), documentKey) {
			names = append(names, getName(key))
		}
		return c.waitForSuccess("converting the objects", func() error { return c.checkCopyCounts(names) })
	})
	for !c.isStopping {
		c.Sleep(c.DrawDuration(0, time.Second))
		if c.gatewayIndex++; c.DrawChance(0.25) {
			bucket, change := chooseOne(c.GetRandom(), mainBucket, neighborBucket), controllerrpc.LimitsChange{CopyCount: new(chooseOne(c.GetRandom(), 2, 3))}
			_ = c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.ControllerClient.SetBucketLimits(bucket, change) })
			continue
		}
		write, body := object.Write{Caller: c.newCaller(), Name: object.Name{Bucket: neighborBucket, Key: c.generateName("key-")}}, c.newPayload()
		if c.sendUnrecorded(func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(body.newInput(write))
			return err
		}) == nil {
			names = append(names, write.Name)
		}
	}
}

// checkCopyCounts returns nil if each of names that exists has as many good copies as its bucket asks for and the hosts allow.
func (c *cluster) checkCopyCounts(names []object.Name) error {
	hosts := map[string]bool{}
	for _, n := range c.listNodes(roleStorage) {
		hosts[n.getHost()] = true
	}
	return c.callAnyGateway(func(gateway *role.Gateway) error {
		for _, name := range names {
			version, err := gateway.Store.HeadObject(name)
			if err != nil && isDefinite(err) {
				continue
			} else if err != nil {
				return err
			}
			expectedCount := c.maps.latest.FindBucketByName(name.Bucket).Limits.GetCopyCount()
			for _, piece := range version.Pieces {
				volume := c.maps.latest.FindVolume(piece.Volume)
				if volume == nil || volume.Class.GetCopyCount() != expectedCount ||
					len(volume.Replicas) != expectedCount && len(hosts) >= clustermap.MaxReplicaCount && c.lostHost == "" {
					return fmt.Errorf("R39: %+v is in volume %+v, expected %d copies", name, volume, expectedCount)
				}
			}
		}
		return nil
	})
}

// countReplicaChange counts the paths that change the class of a volume, or the number of its replicas.
func (m *mapChecker) countReplicaChange(before, after *clustermap.Volume) {
	switch s := m.simulator; {
	case len(after.Replicas) > len(before.Replicas):
		s.CountFault("reached: replica added")
	case len(after.Replicas) < len(before.Replicas):
		s.CountFault("reached: replica removed")
	case after.Class > before.Class:
		s.CountFault("reached: volume promoted")
	case after.Class < before.Class:
		s.CountFault("reached: volume demoted")
	}
}
