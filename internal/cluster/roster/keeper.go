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

	mutex sync.Mutex
	// entries is indexed by address.
	entries   map[string]receivedEntry
	expiredAt time.Duration
}

type receivedEntry struct {
	Entry
	receivedAt time.Duration
}

// Serve makes the process a keeper. Every backend server calls it before it has checked its disk.
func Serve(endpoint rpc.Endpoint) {
	k := &keeper{runtime: endpoint.Runtime, startedAt: endpoint.Runtime.Now(), entries: map[string]receivedEntry{}}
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
	return nil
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
