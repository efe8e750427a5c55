package roster

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// keeper holds the announcements that a backend server has received.
type keeper struct {
	runtime   sched.Runtime
	startedAt time.Duration
	// changed is notified when a node arrives or leaves.
	changed sched.Signal

	mutex sync.Mutex
	// entries is indexed by address.
	entries   map[string]receivedEntry
	expiredAt time.Duration
}

type receivedEntry struct {
	Entry
	receivedAt time.Duration
}

// Store keeps the running joined nodes for the commands that need a stopped cluster.
type Store interface {
	// SaveJoinedNodes takes the names by address. Unless isComplete is set, the stored nodes remain too.
	SaveJoinedNodes(names map[string]string, isComplete bool) error
}

// Serve makes the process a keeper. Every backend server calls it before it has checked its disk.
func Serve(endpoint rpc.Endpoint, store Store) {
	k := &keeper{runtime: endpoint.Runtime, startedAt: endpoint.Runtime.Now(), entries: map[string]receivedEntry{}, changed: endpoint.Runtime.NewSignal()}
	endpoint.Runtime.Go(func() { k.runSaves(store) })
	announce.HandleInline(endpoint, func(entry *Entry, respond func(*rpc.Empty, error)) { respond(&rpc.Empty{}, k.storeEntry(*entry)) })
	listEntries.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*List, error)) { respond(k.buildList(), nil) })
}

func (k *keeper) storeEntry(entry Entry) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := k.runtime.Now()
	if now-k.expiredAt >= announcementInterval {
		k.removeExpired(now)
	}
	entry.Age = 0
	previous, isKnown := k.entries[entry.Node.Address]
	if !isKnown && len(k.entries) >= maxEntryCount {
		return fmt.Errorf("%w: the roster has %d entries", rpc.ErrOverloaded, len(k.entries))
	}
	if !isKnown || entry.supersedes(&previous.Entry) {
		k.entries[entry.Node.Address] = receivedEntry{Entry: entry, receivedAt: now}
	}
	if !isKnown || entry.HasLeft {
		k.changed.Notify()
	}
	return nil
}

// runSaves saves each change of the running nodes, until the process ends. The next round repeats a save that has failed.
func (k *keeper) runSaves(store Store) {
	var savedNames map[string]string
	for wasSettled := false; ; k.changed.Wait(announcementInterval) {
		list, names := k.buildList(), map[string]string{}
		for _, entry := range list.Entries {
			if !entry.HasLeft {
				names[entry.Node.Address] = entry.Node.Name
			}
		}
		if (list.IsSettled != wasSettled || !maps.Equal(names, savedNames)) && store.SaveJoinedNodes(names, list.IsSettled) == nil {
			savedNames, wasSettled = names, list.IsSettled
		}
	}
}

// removeExpired requires k.mutex.
func (k *keeper) removeExpired(now time.Duration) {
	k.expiredAt = now
	maps.DeleteFunc(k.entries, func(_ string, entry receivedEntry) bool { return now-entry.receivedAt > EntryLifetime })
}

func (k *keeper) buildList() *List {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := k.runtime.Now()
	k.removeExpired(now)
	list := &List{IsSettled: now-k.startedAt >= settlingTime}
	for _, entry := range k.entries {
		entry.Age = now - entry.receivedAt
		list.Entries = append(list.Entries, entry.Entry)
	}
	return list
}
