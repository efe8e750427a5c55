package gateway_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// listAllKeys follows the pages of a listing.
func (f *fixture) listAllKeys(input object.ListInput) (keys []string) {
	for {
		entries, truncated, err := f.ListEntries(&input)
		require.NoError(f.t, err)
		for _, entry := range entries {
			keys = append(keys, entry.Key)
			input.After, input.AfterUploadID = entry.Key, entry.UploadID
		}
		if !truncated {
			return keys
		}
		require.Len(f.t, entries, input.Limit)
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

func TestListingsMatchModel(t *testing.T) {
	runFixture(t, func(f *fixture) {
		random := f.GetRandom()
		generateKey := func(minLength, maxLength int) string {
			key := make([]byte, minLength+random.IntN(maxLength-minLength+1))
			for position := range key {
				key[position] = "ab/\x00\x01\xff"[random.IntN(6)]
			}
			return string(key)
		}
		objects, uploads := map[string]bool{}, []string{}
		for step := range 900 {
			switch key := generateKey(1, 5); step % 9 {
			case 0:
				require.NoError(t, f.DeleteObject(newWrite(key, "", unconditional)))
				delete(objects, key)
			case 1, 2:
				_, err := f.CreateUpload(newWrite(key, "", unconditional), object.Attributes{})
				require.NoError(t, err)
				uploads = append(uploads, key)
			default:
				f.requirePut(newPut(key, "", "", unconditional))
				objects[key] = true
			}
			f.Sleep(5 * time.Millisecond)
		}
		slices.Sort(uploads)
		for range 150 {
			input := object.ListInput{Bucket: bucketName, Prefix: generateKey(0, 1), Delimiter: generateKey(0, 2), After: generateKey(0, 2), Limit: 1 + random.IntN(200)}
			require.Equal(t, computeExpectedKeys(slices.Sorted(maps.Keys(objects)), input), f.listAllKeys(input), "%#v", input)
			input.Uploads = true
			require.Equal(t, computeExpectedKeys(uploads, input), f.listAllKeys(input), "%#v", input)
		}
	})
}
