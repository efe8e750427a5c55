package simulation

import (
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/metadata"
	"tenure/internal/metadata/index"
	"tenure/internal/node/datadir"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
)

// Both releases are this tree, so the previous one runs its code for the older formats.
const (
	nextVersion = clusterversion.Latest
	// migratedFileCount is the number of steps of the simulated migration.
	migratedFileCount = 3
	// maxSyncDelay bounds each write of a data directory, and is long enough for other faults to interrupt it.
	maxSyncDelay = 40 * time.Millisecond
	// valueCheckInterval separates an owner's scans for values of the next version.
	valueCheckInterval = time.Second
)

// nodeRelease is the state of a node in a Scenario with UpgradesCluster.
type nodeRelease struct {
	// hasNextRelease applies from the next start.
	hasNextRelease bool
	// directory is nil for a node without a disk, and while its disk is empty.
	directory *dataDirectory
	// crashesInMigration makes one of the next migration's steps end the process.
	crashesInMigration bool
}

// dataDirectory is the part of a disk that package datadir manages.
type dataDirectory struct {
	identity           datadir.Identity
	convertedFileCount int
	// user is the Tracker of the latest process that ran on the disk.
	user *clusterversion.Tracker
}

// getPreviousVersion returns the version at which a Scenario with UpgradesCluster starts.
func (s *Scenario) getPreviousVersion() clusterversion.Version {
	if s.UpgradesFromOldest {
		return clusterversion.Oldest
	}
	return clusterversion.Previous
}

// listUpgradeFaultKinds returns what an operator does during an upgrade, in any order. The finalization omits the command's poll of the nodes (R45).
func listUpgradeFaultKinds() []faultKind {
	anyRole, disks := []roleName{roleMetadata, roleMetadata, roleGateway, roleStorage, roleBackend}, []roleName{roleStorage, roleBackend}
	upgrade := faultKind{"restart with the next release", anyRole, false, func(c *cluster, n *node) func() { return c.changeRelease(n, true) }}
	return []faultKind{
		upgrade, upgrade, upgrade, upgrade, upgrade, upgrade,
		{"restart with the previous release", anyRole, false, func(c *cluster, n *node) func() { return c.changeRelease(n, false) }},
		{"finalize", []roleName{roleGateway}, false, (*cluster).requestFinalize},
		{"crash during a migration", disks, false, func(c *cluster, n *node) func() {
			n.crashesInMigration = true
			return c.changeRelease(n, true)
		}},
	}
}

func (c *cluster) changeRelease(n *node, hasNextRelease bool) func() {
	n.hasNextRelease = hasNextRelease
	c.Schedule(c.DrawSkewedDuration(time.Second), c.crashNode(n))
	return func() { c.startNode(n) }
}

func (c *cluster) requestFinalize(gateway *node) func() {
	c.Go(func() { _ = c.finalizeUpgrade(gateway) })
	return func() {}
}

func (c *cluster) finalizeUpgrade(gateway *node) error {
	c.isFinalizeRequested = true
	return c.callGateway(gateway, recoveryTimeout, func(gateway *role.Gateway) error { return gateway.ControllerClient.FinalizeUpgrade(nextVersion) })
}

// installRelease configures n's new process. openDirectory runs in that process, and returns false if the role must not start.
func (c *cluster) installRelease(n *node) (openDirectory func() bool) {
	if !c.scenario.UpgradesCluster {
		return func() bool { return true }
	}
	previousVersion := c.scenario.getPreviousVersion()
	process, supported := n.process, clusterversion.Range{Min: previousVersion, Max: previousVersion}
	if n.hasNextRelease {
		supported.Max = nextVersion
	}
	exitAsTooOld := func(reason error) {
		if !c.isFinalizeRequested {
			c.Fail(fmt.Errorf("R46: %s cannot go back before the upgrade is finalized: %w", n.name, reason))
		}
		c.CountFault("reached: previous release refused")
		c.Schedule(0, process.Crash)
		n.hasNextRelease = true
		c.Schedule(supervisorDelay, func() { c.startNode(n) })
	}
	options := clusterversion.Options{Supported: supported, Exit: exitAsTooOld}
	if n.role != roleStorage && n.role != roleBackend {
		process.SetVersionOptions(options)
		return func() bool { return true }
	}
	if n.directory == nil {
		n.directory = &dataDirectory{identity: datadir.Identity{FormatVersion: datadir.GetFormat(supported.Min)}}
	}
	directory := n.directory
	if err := directory.identity.CheckFormat(supported); err != nil {
		process.SetVersionOptions(clusterversion.Options{Supported: supported})
		exitAsTooOld(err)
		return func() bool { return false }
	}
	if directory.user != nil && directory.user.GetActive() > supported.Max {
		c.Fail(fmt.Errorf("R45: %s starts with the previous release on a disk that the next version has used", n.name))
	}
	table := []datadir.Migration{{FormatVersion: datadir.GetFormat(nextVersion), ConvertFiles: func(string) error { return c.convertFiles(n, directory) }}}
	updateIdentity := func(edit func(*datadir.Identity)) error {
		process.Sleep(c.DrawSkewedDuration(maxSyncDelay))
		edit(&directory.identity)
		return nil
	}
	options.Active = directory.identity.GetClusterVersion(supported)
	options.Save = func(version clusterversion.Version) error {
		return updateIdentity(func(next *datadir.Identity) {
			if process.GetClusterVersion().GetActive() == nextVersion && next.FormatVersion < datadir.GetFormat(nextVersion) {
				c.Fail(fmt.Errorf("R45: %s has used a version before its disk has recorded it", n.name))
			}
			next.RaiseFormat(version, table)
			next.Disk = identity.Disk{Joined: true}
		})
	}
	process.SetVersionOptions(options)
	directory.user = process.GetClusterVersion()
	return func() bool {
		err := datadir.RunMigrations(table, n.name, func() datadir.Identity { return directory.identity }, updateIdentity)
		if options.Active == nextVersion && directory.convertedFileCount < migratedFileCount {
			c.Fail(fmt.Errorf("R46: %s starts with %d of %d files migrated; error: %w", n.name, directory.convertedFileCount, migratedFileCount, err))
		}
		return true
	}
}

func (c *cluster) convertFiles(n *node, directory *dataDirectory) error {
	if !c.isFinalizeRequested {
		c.Fail(fmt.Errorf("R46: %s migrates its files before the upgrade is finalized", n.name))
	}
	for process := n.process; directory.convertedFileCount < migratedFileCount; directory.convertedFileCount++ {
		if n.crashesInMigration && c.DrawChance(0.5) {
			n.crashesInMigration = false
			c.CountFault("reached: migration interrupted")
			c.Schedule(0, process.Crash)
			c.Schedule(supervisorDelay, func() { c.startNode(n) })
		}
		process.Sleep(c.DrawDuration(time.Millisecond, maxSyncDelay))
	}
	return nil
}

// followMaps checks each map that watcher, of n's latest process, adopts.
func (c *cluster) followMaps(n *node, watcher clustermap.Watcher) {
	c.maps.followWatcher(n.name, watcher)
	versions := n.process.GetClusterVersion()
	watcher.Subscribe(func() {
		if version := watcher.GetMap().ClusterVersion; version > versions.GetActive() {
			c.Fail(fmt.Errorf("R45: %s uses a map of cluster version %d, and has activated %d", n.name, version, versions.GetActive()))
		} else if c.scenario.UpgradesCluster && version == nextVersion && !c.isFinalizeRequested {
			c.Fail(fmt.Errorf("R45: %s has a map of cluster version %d before the upgrade is finalized", n.name, version))
		}
	})
}

// startValueChecks scans the shards of n's latest process for compact values. Both releases can decode those here, so no request would fail on one.
func (c *cluster) startValueChecks(n *node) {
	if !c.scenario.UpgradesCluster || c.scenario.getPreviousVersion() >= object.CompactVersion {
		return
	}
	process, server := n.process, n.metadata.Server
	process.Go(func() {
		for ; ; process.Sleep(valueCheckInterval) {
			if cut, err := server.StartCut(0); err == nil {
				for _, shard := range cut.Shards {
					c.checkValueForms(n, shard.Snapshot.NewIterator(nil, true))
				}
				cut.Close()
			}
		}
	})
}

func (c *cluster) checkValueForms(n *node, iterator *index.Iterator) {
	defer iterator.Close()
	hasObjects := map[bool]bool{}
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		isCompact, isObject := object.IsCompact(iterator.Value()), metadata.GetEntryScope(iterator.Key()).Bucket != clustermap.NoBucket
		if isCompact && !c.isFinalizeRequested {
			c.Fail(fmt.Errorf("R45: %s has a compact value for index key %q before the upgrade is finalized", n.name, iterator.Key()))
		} else if isCompact && !isObject {
			c.CountFault("reached: compact outcome")
		}
		hasObjects[isCompact] = hasObjects[isCompact] || isObject
	}
	if hasObjects[true] && hasObjects[false] {
		c.CountFault("reached: shard with objects of both forms")
	}
}

// completeUpgrade follows the recovery from the faults. It upgrades the remaining nodes, finalizes, and restarts each disk's server for its migration.
func (c *cluster) completeUpgrade() error {
	if c.maps.latest.ClusterVersion == nextVersion {
		c.CountFault("reached: upgrade finalized under faults")
	}
	nodes := c.listNodes(roleBackend, roleStorage, roleMetadata, roleGateway)
	for _, n := range nodes {
		if n.process.GetClusterVersion().GetActive() > c.maps.latest.ClusterVersion {
			return fmt.Errorf("R45: %s has activated a version that the map lacks", n.name)
		}
	}
	for _, n := range nodes {
		if !n.hasNextRelease {
			n.hasNextRelease = true
			c.crashNode(n)()
		}
	}
	if err := c.waitForSuccess("finalizing", func() error { return c.finalizeUpgrade(c.chooseNode(roleGateway)) }); err != nil {
		return err
	}
	waitForVersion := func() error {
		return c.waitForSuccess("activating the version", func() error {
			for _, n := range nodes {
				if !n.isRunning() || n.process.GetClusterVersion().GetActive() != nextVersion {
					return fmt.Errorf("%s has not activated version %d", n.name, nextVersion)
				}
			}
			return c.checkConvergence()
		})
	}
	if err := waitForVersion(); err != nil {
		return err
	}
	for _, n := range c.listNodes(roleBackend, roleStorage) {
		n.hasNextRelease = c.DrawChance(0.7)
		c.crashNode(n)()
	}
	return waitForVersion()
}
