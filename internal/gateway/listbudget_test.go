package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata"
	"tenure/internal/object"
)

func TestListingsThatReleaseTheirBlocksMatchModel(t *testing.T) {
	for _, listingBytes := range []int64{0, 2000} {
		runFixture(t, func(f *fixture) {
			objectKeys, _ := f.changeRandomKeys()
			for step := range 100 {
				f.setSkipLimit([]int{1, 5, 1000}[step%3])
				input := object.ListInput{
					Bucket: bucketName, Prefix: f.generateKey(0, 1), Delimiter: []string{"/", f.generateKey(0, 2)}[step%2], After: f.generateKey(0, 2), Limit: 1 + step,
				}
				require.Equal(t, computeExpectedKeys(objectKeys, input), f.listAllKeys(input), "%#v", input)
			}
		}, keepTombstones, func(options *metadata.Options) { options.ListingBytes = listingBytes })
	}
}
