package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/object"
)

type goneClient struct{}

func (goneClient) IsGone() bool { return true }

func (goneClient) GetInputDelay() time.Duration { return 0 }

func TestListingPausesInDeletedRangeUntilItIsMerged(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for number := range 1000 {
			f.requirePut(newPut(fmt.Sprintf("a/%04d", number), "", "", unconditional))
		}
		f.Sleep(3 * time.Second)
		for number := range 200 {
			require.NoError(t, f.DeleteObject(newWrite(fmt.Sprintf("a/%04d", number), "", unconditional)))
		}
		f.Sleep(3 * time.Second)
		f.setSkipLimit(4)
		input := object.ListInput{Bucket: bucketName, Delimiter: "/", Limit: 10, AllowsShortPage: true}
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
