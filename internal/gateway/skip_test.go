package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/object"
)

type goneClient struct{}

func (goneClient) IsGone() bool { return true }

func (goneClient) GetInputDelay() time.Duration { return 0 }

// createDeletedRange leaves the keys a/0200 to a/0999 behind 200 tombstones, of which a listing's first round passes 16.
func (f *fixture) createDeletedRange() {
	for number := range 1000 {
		f.requirePut(newPut(fmt.Sprintf("a/%04d", number), "", "", unconditional))
	}
	f.Sleep(3 * time.Second)
	for number := range 200 {
		require.NoError(f.t, f.DeleteObject(newWrite(fmt.Sprintf("a/%04d", number), "", unconditional)))
	}
	f.Sleep(3 * time.Second)
	f.setSkipLimit(4)
}

// slowClient is a connected client. Each check of its connection, which a listing makes in each round, calls beforeCheck.
type slowClient struct{ beforeCheck func() }

func (c slowClient) IsGone() bool {
	c.beforeCheck()
	return false
}

func (slowClient) GetInputDelay() time.Duration { return 0 }

func TestPageBehindDeletedKeysHasAnEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createDeletedRange()
		for index, delimiter := range []string{"", "/", "2"} {
			expected := []string{"a/0200", "a/", "a/02"}[index]
			page, err := f.ListEntries(&object.ListInput{Bucket: bucketName, Delimiter: delimiter, Limit: 1, AllowsShortPage: true})
			require.NoError(t, err)
			require.Len(t, page.Entries, 1, "delimiter=%q", delimiter)
			require.Equal(t, expected, page.Entries[0].Key)
		}
		page, err := f.ListEntries(&object.ListInput{Bucket: bucketName, Prefix: "a/01", Limit: 1, AllowsShortPage: true})
		require.NoError(t, err)
		require.Equal(t, object.ListPage{}, page, "a prefix without keys has one page")
	}, keepTombstones)
}

// Bug 1318. Each round holds its permit for a second, so a listing spends most of its time behind the others.
func TestWaitForOtherListingsGivesNoEmptyPage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createDeletedRange()
		const listingCount = 200
		finishedCount, foundCount := 0, 0
		for range listingCount {
			f.process.Go(func() {
				defer func() { finishedCount++ }()
				client := slowClient{func() { f.process.Sleep(time.Second) }}
				page, err := f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1, AllowsShortPage: true, Client: client})
				if !errors.Is(err, object.ErrUnavailable) && !errors.Is(err, object.ErrOverloaded) {
					assert.NoError(t, err)
					assert.Len(t, page.Entries, 1)
					foundCount++
				}
			})
			f.Sleep(5 * time.Millisecond)
		}
		require.True(t, f.WaitUntil(time.Minute, func() bool { return finishedCount == listingCount }))
		require.Positive(t, foundCount)
	}, keepTombstones)
}

func TestSlowListingEndsAfterItsFirstEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createDeletedRange()
		f.requirePut(newPut("a/0010", "", "", unconditional))
		input := object.ListInput{Bucket: bucketName, Limit: 1000, AllowsShortPage: true, Client: slowClient{func() { f.Sleep(2 * time.Second) }}}
		page, err := f.ListEntries(&input)
		require.NoError(t, err)
		require.True(t, page.IsTruncated && page.Skipped != "" && len(page.Entries) == 1, "%+v", page)
		require.Len(t, f.listAllKeys(input), 801)
	}, keepTombstones)
}

func TestListingPausesInDeletedRangeUntilItIsMerged(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createDeletedRange()
		slow := slowClient{func() { f.Sleep(7 * time.Second) }} // The third round then ends after the timeout of the search.
		input := object.ListInput{Bucket: bucketName, Delimiter: "/", Limit: 10, AllowsShortPage: true, Client: slow}
		page, err := f.ListEntries(&input)
		require.NoError(t, err)
		require.True(t, page.IsTruncated && page.Skipped != "" && len(page.Entries) == 0, "%+v", page)
		_, err = f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 10, Client: goneClient{}})
		require.ErrorIs(t, err, object.ErrClientGone)
		isEmpty, err := metadataclient.CheckBucket(f.process.GetEndpoint(), f.watcher, 1, 0, time.Second)
		require.NoError(t, err)
		require.False(t, isEmpty)

		for range 5 {
			require.Equal(t, []string{"a/"}, f.listAllKeys(input))
		}
		f.Sleep(3 * time.Second)
		page, err = f.ListEntries(&input)
		require.NoError(t, err)
		require.Equal(t, object.ListPage{Entries: []object.ListEntry{{Key: "a/", IsPrefix: true}}}, page)
	})
}

func TestHeldRequestEndsWhenItsClientIsGone(t *testing.T) {
	runFixture(t, func(f *fixture) {
		owner, _ := f.findOwner("key")
		owner.process.Pause()
		start, put := f.Now(), newPut("key", "A", "", ifAbsent)
		put.Client = goneClient{}
		f.requirePutError(object.ErrClientGone, put)
		require.ErrorIs(t, getError(f.LookUpObject(object.LookupInput{Name: getName("key"), Client: goneClient{}})), object.ErrClientGone)
		require.Less(t, f.Now()-start, 5*time.Second)
	})
}
