package gateway_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway"
	"tenure/internal/metadata"
	"tenure/internal/object"
)

// listAllKeys follows the pages of a listing.
func (f *fixture) listAllKeys(input object.ListInput) (keys []string) {
	for {
		page, err := f.ListEntries(&input)
		require.NoError(f.t, err)
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
		if !page.IsTruncated {
			return keys
		}
		if !input.AllowsShortPage {
			require.Len(f.t, page.Entries, input.Limit)
		}
		input.ContinueAfter(page)
	}
}

func computeExpectedKeys(sortedKeys []string, input object.ListInput) (expected []string) {
	previousPrefix := ""
	for _, key := range sortedKeys {
		suffix, matches := strings.CutPrefix(key, input.Prefix)
		if before, _, found := strings.Cut(suffix, input.Delimiter); matches && found && input.Delimiter != "" {
			key = input.Prefix + before + input.Delimiter
			matches, previousPrefix = key != previousPrefix, key
		}
		if matches && key > input.After {
			expected = append(expected, key)
		}
	}
	return expected
}

func (f *fixture) generateKey(minLength, maxLength int) string {
	key := make([]byte, minLength+f.GetRandom().IntN(maxLength-minLength+1))
	for position := range key {
		key[position] = "ab//\x00\x01\xff"[f.GetRandom().IntN(7)]
	}
	return string(key)
}

func (f *fixture) setSkipLimit(skipLimit int) {
	options := gateway.GetDefaultOptions()
	options.ListSkipLimit = skipLimit
	f.Gateway = gateway.New(gateway.Dependencies{Endpoint: f.process.GetEndpoint(), Watcher: f.watcher, Data: f.data, Buckets: &f.buckets}, options)
}

// changeRandomKeys creates objects and uploads, and removes most of them later. It returns the sorted keys of those that remain.
func (f *fixture) changeRandomKeys() (objectKeys, uploadKeys []string) {
	objects, uploads := map[string]bool{}, map[string]string{}
	for step := range 1800 {
		key, isRemoval := f.generateKey(1, 6), step > 900 && step%8 != 0
		switch {
		case isRemoval && step%3 == 0 && len(uploads) > 20:
			id := slices.Sorted(maps.Keys(uploads))[0]
			require.NoError(f.t, f.AbortUpload(newWrite(uploads[id], "", unconditional), id))
			delete(uploads, id)
		case isRemoval && len(objects) > 150:
			key = slices.Sorted(maps.Keys(objects))[f.GetRandom().IntN(len(objects)*3/4)]
			require.NoError(f.t, f.DeleteObject(newWrite(key, "", unconditional)))
			delete(objects, key)
		case step%4 == 1:
			id, err := f.CreateUpload(newWrite(key, "", unconditional), object.Attributes{})
			require.NoError(f.t, err)
			uploads[id] = key
		default:
			f.requirePut(newPut(key, "", "", unconditional))
			objects[key] = true
		}
		f.Sleep(2 * time.Millisecond)
	}
	return slices.Sorted(maps.Keys(objects)), slices.Sorted(maps.Values(uploads))
}

func TestListingsMatchModel(t *testing.T) {
	for _, directoryBytes := range []int{0, 100, 32 << 10} {
		runFixture(t, func(f *fixture) {
			objectKeys, uploadKeys := f.changeRandomKeys()
			for step := range 300 {
				f.setSkipLimit([]int{1, 5, 1000}[step%3])
				input := object.ListInput{
					Bucket: bucketName, Prefix: f.generateKey(0, 1), Delimiter: []string{"/", f.generateKey(0, 2)}[step%2], After: f.generateKey(0, 2),
					Limit: 1 + f.GetRandom().IntN(100), AllowsShortPage: step%5 < 3,
				}
				if step%25 == 0 { // These searches time out, so their pages are short or empty.
					input.Client = slowClient{func() { f.Sleep(4 * time.Second) }}
				}
				require.Equal(t, computeExpectedKeys(objectKeys, input), f.listAllKeys(input), "%#v", input)
				input.Uploads, input.AllowsShortPage, input.Client = true, false, nil
				require.Equal(t, computeExpectedKeys(uploadKeys, input), f.listAllKeys(input), "%#v", input)
			}
		}, keepTombstones, func(options *metadata.Options) { options.Index.MaxDirectoryBytes = directoryBytes })
	}
}

// keepTombstones selects small blocks and segments, and lets no merge start.
func keepTombstones(options *metadata.Options) {
	options.Index.BlockBytes, options.Index.SegmentEntryCount, options.Index.MergeConcurrency = 256, 40, 0
}
