package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/storage/record"
)

// copyFault removes some copies from n, which holds the record at address.
type copyFault struct {
	name string
	// needsMove is set if another server must take the copies.
	needsMove bool
	inject    func(f *copyFixture, n *node, address record.Address)
}

func listCopyFaults() []copyFault {
	return []copyFault{
		{"replaced disk", false, func(f *copyFixture, n *node, _ record.Address) { f.replaceDisk(n) }},
		{"corrupt record", false, func(_ *copyFixture, n *node, address record.Address) { n.device.EraseRecord(address) }},
		{"deleted files", false, func(_ *copyFixture, n *node, _ record.Address) { n.device.DeleteFiles() }},
		{"stuck bit", true, func(_ *copyFixture, n *node, address record.Address) { n.device.SetStuckBit(address, true) }},
		{"unreadable record", true, func(_ *copyFixture, n *node, address record.Address) { n.device.SetUnreadable(address) }},
		{"smaller replacement disk", true, func(f *copyFixture, n *node, _ record.Address) {
			n.device.SetCapacity(smallDiskBytes / 8)
			f.replaceDisk(n)
		}},
		{"unreadable directory after a power loss", true, func(f *copyFixture, n *node, address record.Address) {
			n.device.SetUnlistable(address.Volume)
			f.restartServers(slices.DeleteFunc(slices.Clone(f.servers), func(other *node) bool { return !other.isRunning() })...)
		}},
		{"start on an unreadable disk", true, func(f *copyFixture, n *node, _ record.Address) {
			n.diskErrorProbability = 1
			f.restartServers(n)
		}},
		{"dead server", true, func(f *copyFixture, n *node, _ record.Address) { f.cutPower(n) }},
	}
}

func TestSecondCopyReturnsAfterEachFault(t *testing.T) {
	t.Parallel()
	for _, fault := range listCopyFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			runCopyTest(t, 1, 3, func(f *copyFixture) {
				f.fillStore(5) // The volumes are still open.
				address, holder, _ := f.locateObject(f.keys[len(f.keys)-1])
				fault.inject(f, holder, address)
				f.requireTwoCopies()
			})
		})
	}
}

// TestSecondCopyUnderRandomDiskFaults injects one or two faults into a store of any fill, while a client
// may write. One fault must be repaired if the store has space for that. Whatever remains must be in the status.
func TestSecondCopyUnderRandomDiskFaults(t *testing.T) {
	t.Parallel()
	runCount := uint64(max(*seedCount/16, 24))
	if testing.Short() {
		runCount = 6
	}
	for seed := *firstSeed; seed < *firstSeed+runCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCopyTest(t, seed, 3+int(seed%2), func(f *copyFixture) {
				random := f.GetRandom()
				percent, faultCount, isWriting := chooseOne(random, 10, 40, 70, 90, 100), chooseOne(random, 1, 1, 2), f.DrawChance(0.5)
				f.fillStore(percent)
				address, first, second := f.locateObject(chooseOne(random, f.keys...))
				stopWriter := func() {}
				if isWriting {
					stopWriter = f.startWriter()
				}
				needsMove := false
				for _, n := range []*node{first, second}[:faultCount] {
					fault := chooseOne(random, listCopyFaults()...)
					t.Logf("percent=%d is_writing=%t server=%s fault=%q", percent, isWriting, n.name, fault.name)
					fault.inject(f, n, address)
					needsMove = needsMove || fault.needsMove
				}
				f.Sleep(f.DrawDuration(0, 10*time.Second))
				stopWriter()
				if faultCount == 1 && (!needsMove || percent <= 40 && !isWriting) {
					f.requireTwoCopies()
					return
				}
				if f.Sleep(2 * shortScrubPeriod); faultCount == 2 {
					f.verifyObjects(f.keys...) // Only a pointer shows that a record existed of which neither disk has a trace.
					f.Sleep(2 * shortRepairDelay)
				}
				f.requireAccurateStatus()
			})
		})
	}
}

func TestRefillGetsSpaceBeforeNewWrites(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{65, 90} {
		runCopyTest(t, 1, 3, func(f *copyFixture) {
			f.fillStore(percent)
			f.replaceDisk(f.servers[0])
			defer f.startWriter()()
			f.Sleep(30 * time.Second)
			f.requireTwoCopies()
		})
	}
}

func TestRepairOfADeadServerGetsSpaceBeforeNewWrites(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 3, func(f *copyFixture) {
		f.fillStore(55)
		f.cutPower(f.servers[0])
		f.Sleep(shortRepairDelay)
		detectionTime := f.getServerStatus(f.servers[0]).RepairStartsIn // The delay counts from the detection of the failure.
		require.Less(t, detectionTime, 2*time.Second, "RepairStartsIn after RepairDelay=%s", shortRepairDelay)
		f.Sleep(detectionTime)
		defer f.startWriter()()
		f.Sleep(20 * time.Second)
		f.requireTwoCopies()
		for _, n := range f.servers[1:] {
			require.GreaterOrEqual(t, n.storage.Server.GetStatus(false).HeadroomBytes, int64(smallDiskBytes/16), "collection needs its half of the headroom")
		}
	})
}

func TestFullServerRepairsACorruptRecord(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 2, func(f *copyFixture) {
		f.fillStore(200)
		address, holder, _ := f.locateObject(f.keys[0])
		require.Zero(t, holder.storage.Server.GetStatus(false).FreeBytes) // The controller's last poll may precede the last write.
		holder.device.EraseRecord(address)
		f.verifyObjects(f.keys[0])
		f.Sleep(time.Second)
		require.True(t, holder.device.CanReadRecord(address))
	})
}

func TestServerInACrashLoopIsRepaired(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 3, func(f *copyFixture) {
		f.fillStore(5)
		for range 10 {
			restart := f.crashNode(f.servers[0])
			f.Sleep(shortRepairDelay / 2)
			restart()
			f.Sleep(shortRepairDelay / 4)
		}
		f.crashNode(f.servers[0])
		require.Empty(t, f.listDegradedRecords())
	})
}

// With two servers no replica can move, so collection must rewrite the objects.
func TestUnrepairableReplicaWithoutATargetIsCollected(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 2, func(f *copyFixture) {
		f.fillStore(10)
		address, holder, partner := f.locateObject(f.keys[0])
		holder.device.SetStuckBit(address, true)
		f.verifyObjects(f.keys[0])
		f.Sleep(shortRepairDelay / 2)
		require.Contains(t, f.getServerStatus(partner).StopRisk, "no other complete")
		f.requireTwoCopies()
	})
}

func TestRecordThatARefillCouldNotFetchIsReportedAndFetchedLater(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 3, func(f *copyFixture) {
		f.fillStore(20)
		f.Sleep(5 * time.Second) // The full volumes get their catalogs.
		address, holder, refilled := f.locateObject(f.keys[0])
		holder.device.SetStuckBit(address, true)
		f.replaceDisk(refilled)
		for range 2 {
			f.Sleep(2 * shortScrubPeriod)
			require.False(t, f.isStatusHealthy())
			require.NotEmpty(t, f.getServerStatus(holder).StopRisk)
			require.Zero(t, refilled.storage.Server.GetStatistics().CatchingUpVolumes)
			require.Len(t, f.listDegradedRecords(), 1)
			f.restartServers(holder, refilled)
		}
		f.crashNode(holder)
		f.Sleep(time.Second)
		require.EqualValues(t, 1, refilled.storage.Server.GetStatistics().DamagedVolumes)
		holder.device.SetStuckBit(address, false)
		f.startNode(holder)
		f.requireTwoCopies()
	})
}

func TestLossOfBothCopiesIsReportedUntilItIsResolved(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"both are corrupt": false, "one is corrupt, and one replaced": true} {
		for _, isDeclared := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", is_declared=", isDeclared), func(t *testing.T) {
				runCopyTest(t, 1, 3, func(f *copyFixture) {
					f.fillStore(5)
					key := f.keys[len(f.keys)-1]
					address, first, second := f.locateObject(key)
					first.device.EraseRecord(address)
					second.device.EraseRecord(address)
					declared := []*node{first, second}
					if f.restartServers(first); isReplaced {
						f.Sleep(time.Second)
						f.replaceDisk(second)
						declared = declared[1:]
					}
					f.Sleep(10 * time.Second)
					require.Error(t, f.readObject(key))
					f.Sleep(2 * shortScrubPeriod)
					require.Equal(t, 1, f.getStatus().Volumes.UnavailableCount)
					require.NotErrorIs(t, f.readObject(key), object.ErrDataLost)
					if isDeclared {
						require.Positive(t, f.getServerStatus(second).UnreadVolumeCount)
						f.declareLost(declared...)
						f.waitForCondition("the object is lost", func() bool {
							return f.getStatus().Volumes.LostCount == 1 && f.getServerStatus(second).UnreadVolumeCount == 0
						})
						require.NoError(t, f.cancelDrains())
						f.Sleep(5 * time.Second)
						require.ErrorIs(t, f.readObject(key), object.ErrDataLost)
					}
					f.requireCall(func(gateway *role.Gateway) error {
						return gateway.Store.DeleteObject(&object.Write{Name: getName(key)})
					})
					f.keys = f.keys[:len(f.keys)-1]
					f.requireTwoCopies()
				})
			})
		}
	}
}

func TestFilesThatAreDeletedOnBothServersAreRewrittenFromTheirDescriptors(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 2, func(f *copyFixture) {
		f.fillStore(20)
		for _, n := range f.servers {
			n.device.DeleteFiles()
		}
		f.fillStore(30)
		f.requireTwoCopies()
	})
}

func TestReturnedDiskIsNeededUntilItHasHandedOver(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		f.fillStore(30)
		_, returned, other := f.locateObject(f.keys[0])
		keys := slices.DeleteFunc(slices.Clone(f.keys), func(key string) bool {
			_, first, second := f.locateObject(key)
			return first != returned || second != other
		})
		f.keys = keys
		f.cutPower(returned)
		f.cutPower(other)
		f.declareLost(returned, other)
		f.waitForCondition("both servers are removed", func() bool { return len(f.maps.latest.StorageServers) == 2 })
		f.Sleep(time.Second)
		require.ErrorIs(t, f.readObject(keys[0]), object.ErrDataLost)

		f.scenario.Options.Storage.TransferBytesPerSecond = 64 << 10
		f.startNode(returned)
		f.waitForCondition("the server has reported", func() bool { return len(f.maps.latest.StorageServers) == 3 && f.getServerStatus(returned).Reachable })
		f.Sleep(time.Second)
		status := f.getServerStatus(returned)
		require.NotEmpty(t, f.listDegradedRecords())
		require.Positive(t, status.VolumeCount)
		require.NotEmpty(t, status.StopRisk)
		f.crashNode(returned)
		f.Sleep(2 * shortRepairDelay)
		for _, key := range keys {
			require.NotErrorIs(t, f.readObject(key), object.ErrDataLost)
		}

		f.startNode(returned)
		f.waitForCondition("the server is drained", func() bool { status := f.getServerStatus(returned); return status.Reachable && status.VolumeCount == 0 })
		f.cutPower(returned)
		require.Empty(t, f.listDegradedRecords())
		f.requireTwoCopies()
	})
}

func TestServerThatIsDrainedDuringACopyToItStaysEmpty(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		target := f.servers[3]
		f.drainNode(target)
		f.Sleep(time.Second)
		f.fillStore(20)
		f.scenario.Options.Storage.TransferBytesPerSecond = 32 << 10
		f.restartServers(target)
		f.Sleep(time.Second)
		f.drainNode(f.servers[0])
		require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error { return gateway.ControllerClient.CancelDrain(target.name) }))
		f.Sleep(time.Second)
		require.True(t, slices.ContainsFunc(f.getStatus().Copies, func(progress controllerrpc.CopyStatus) bool { return progress.Target == target.name }))
		f.drainNode(target)
		f.waitForCondition("the target is drained", func() bool {
			status := f.getServerStatus(target)
			return status.Server.Draining && status.VolumeCount == 0
		})
		for range 300 {
			f.Sleep(100 * time.Millisecond)
			require.Zero(t, f.getServerStatus(target).VolumeCount)
		}
		f.requireTwoCopies()
	})
}

func TestDrainThatDoesNotFitLeavesTheFreeSpaceToClients(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 3, func(f *copyFixture) {
		f.fillStore(75)
		f.drainNode(f.servers[0])
		f.Sleep(30 * time.Second)
		require.NoError(t, f.putObject())
		for _, key := range f.keys[:len(f.keys)/2] {
			f.requireCall(func(gateway *role.Gateway) error {
				return gateway.Store.DeleteObject(&object.Write{Name: getName(key)})
			})
		}
		f.keys = f.keys[len(f.keys)/2:]
		f.waitForCondition("the drain has ended", func() bool { return f.getServerStatus(f.servers[0]).VolumeCount == 0 })
		f.requireTwoCopies()
	})
}

// The server is listed for the lost volume, with a replacement disk, when its first disk returns.
func TestReturnedDiskOfAListedServerGivesItsRecordsToThePartner(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 2, func(f *copyFixture) {
		f.fillStore(10)
		f.Sleep(5 * time.Second)
		returned := f.servers[0]
		returned.takeSnapshot()
		for _, n := range f.servers {
			f.replaceDisk(n)
		}
		f.Sleep(2 * time.Second)
		f.declareLost(f.servers...)
		f.waitForCondition("the volumes are lost", func() bool { return errors.Is(f.readObject(f.keys[0]), object.ErrDataLost) })
		require.NoError(t, f.cancelDrains())
		f.scenario.Options.Storage.TransferBytesPerSecond = 256 << 10
		f.scenario.Options.Collector.Interval = time.Hour // Relocation would make the second copies too.
		f.crashNode(f.chooseNode(roleMetadata))()
		f.Sleep(10 * time.Second)
		f.crashNode(returned)
		returned.restoreSnapshot()
		f.startNode(returned)
		f.Sleep(3 * time.Second)
		require.NotEmpty(t, f.listDegradedRecords())
		require.Contains(t, f.getServerStatus(returned).StopRisk, "no other complete")
		f.Sleep(15 * time.Second)
		require.Empty(t, f.listDegradedRecords())
	})
}

// Both copies are gone, so no fix can return the object. The status reports the loss.
func TestUnreadCorruptionAndTheLossOfTheOtherDiskAreReported(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 3, func(f *copyFixture) {
		f.fillStore(5)
		address, corrupt, replaced := f.locateObject(f.keys[0])
		corrupt.device.EraseRecord(address)
		f.replaceDisk(replaced)
		f.requireAccurateStatus()
		require.Error(t, f.readObject(f.keys[0]))
		require.False(t, f.isStatusHealthy())
	})
}

func TestDrainThatFitsEndsBesideANearlyFullServer(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		f.servers[3].device.SetCapacity(0)
		f.Sleep(2 * time.Second)
		f.fillStore(44)                            // The other three are 59% full.
		f.servers[3].device.SetCapacity(400 << 10) // That is too little for the rebalance.
		f.Sleep(2 * time.Second)
		require.Positive(t, f.getServerStatus(f.servers[3]).FreeBytes)
		f.drainNode(f.servers[0])
		f.waitForCondition("the drain has ended", func() bool { return f.getServerStatus(f.servers[0]).VolumeCount == 0 })
		f.requireTwoCopies()
	})
}

func TestDeletesFreeAFullStoreBesideDrainedServers(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 5, func(f *copyFixture) {
		for _, n := range f.servers[3:] {
			f.drainNode(n)
		}
		f.Sleep(3 * time.Second)
		f.fillStore(100)
		f.Sleep(10 * time.Second)
		f.keys = slices.DeleteFunc(f.keys, func(key string) bool {
			isDeleted := f.DrawChance(0.4)
			if isDeleted {
				f.requireCall(func(gateway *role.Gateway) error {
					return gateway.Store.DeleteObject(&object.Write{Name: getName(key)})
				})
			}
			return isDeleted
		})
		f.Sleep(30 * time.Second)
		require.NoError(t, f.putObject())
		f.requireTwoCopies()
	})
}
