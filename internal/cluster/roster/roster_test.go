package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

type manualClock struct {
	sched.Runtime
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func newKeeper() (*keeper, *manualClock) {
	clock := new(manualClock)
	return &keeper{runtime: clock, entries: map[string]receivedEntry{}, changed: new(sched.System).NewSignal()}, clock
}

func newEntry(address string, bootID uint64, hasLeft bool) Entry {
	return Entry{Node: clustermap.Node{Name: "node", Address: address}, BootID: bootID, HasLeft: hasLeft}
}

func TestKeeperSettlesAndForgets(t *testing.T) {
	k, clock := newKeeper()
	require.NoError(t, k.storeEntry(newEntry("a:1", 1, false)))
	require.False(t, k.buildList().IsSettled)
	clock.now = EntryLifetime
	require.True(t, k.buildList().IsSettled)
	require.Equal(t, EntryLifetime, k.buildList().Entries[0].Age)
	clock.now++
	require.Empty(t, k.buildList().Entries)
}

func TestExitIsFinalOnlyForItsProcess(t *testing.T) {
	k, _ := newKeeper()
	require.NoError(t, k.storeEntry(newEntry("a:1", 1, true)))
	require.NoError(t, k.storeEntry(newEntry("a:1", 1, false)))
	require.Equal(t, []Entry{newEntry("a:1", 1, true)}, k.buildList().Entries)
	require.NoError(t, k.storeEntry(newEntry("a:1", 2, false)))
	require.Equal(t, []Entry{newEntry("a:1", 2, false)}, k.buildList().Entries)
	require.NoError(t, k.storeEntry(newEntry("a:1", 1, true)))
	require.Equal(t, []Entry{newEntry("a:1", 2, false)}, k.buildList().Entries, "the exit of the earlier process has arrived late")
}

func TestKeeperIsBoundedWithoutReaders(t *testing.T) {
	k, clock := newKeeper()
	for index := range maxEntryCount {
		require.NoError(t, k.storeEntry(newEntry(fmt.Sprint(index), 1, false)))
	}
	require.ErrorIs(t, k.storeEntry(newEntry("new", 1, false)), rpc.ErrOverloaded)
	require.NoError(t, k.storeEntry(newEntry("0", 1, true)))
	clock.now = EntryLifetime + 1
	require.NoError(t, k.storeEntry(newEntry("new", 1, false)))
	require.Len(t, k.entries, 1)
}
