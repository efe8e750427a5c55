package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// newScanResults returns, for each shard, the result of a scan of all volumes that begins now. No piece is relocated.
func (f *conversionFixture) newScanResults() (results []metadata.Evacuation) {
	f.Sleep(50 * time.Millisecond) // Every owner has the latest map.
	var volumes []clustermap.VolumeID
	for volume := range f.maps.latest.Volumes.IterateVolumes() {
		volumes = append(volumes, volume.ID)
	}
	for _, n := range f.listNodes(roleMetadata) {
		for _, shard := range n.metadata.Server.ListShards() {
			result, err := n.metadata.Server.ScanMisplaced(shard.ID, nil, func(int) error { return nil }, nil)
			require.NoError(f.t, err)
			result.Volumes = volumes
			results = append(results, result)
		}
	}
	return results
}

func (f *conversionFixture) finishScans(results []metadata.Evacuation) {
	for _, n := range f.listNodes(roleMetadata) {
		for _, result := range results {
			n.metadata.Server.FinishConversion(result)
		}
	}
}

func (f *conversionFixture) listPieces(bucket string) (pieces []object.Piece) {
	for _, name := range f.names {
		if name.Bucket == bucket {
			pieces = append(pieces, f.getPiece(name))
		}
	}
	return pieces
}

// Earlier releases have left rows that count 0 bytes, and have live pointers.
func TestThirdCopyDoesNotDependOnTheCountOfLiveBytes(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		f.setCopies(neighborBucket, 3)
		f.putMixed()
		f.Sleep(5 * time.Second)
		initial := f.listPieces(neighborBucket)
		f.setCopies(neighborBucket, 2)
		f.finishScans(f.newScanResults())
		f.setCopies(mainBucket, 2)
		f.requireConversion()
		require.True(t, slices.ContainsFunc(f.listPieces(neighborBucket), func(piece object.Piece) bool { return slices.Contains(initial, piece) }),
			"an uncounted pointer remains in a demoted volume")
		f.setCopies(neighborBucket, 3)
		f.requireConversion()
	})
}

func TestPointerThatFollowsTheScanOfAConversionStaysCounted(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		f.Sleep(2 * time.Second)
		for _, n := range f.servers { // With equal delays, no hedge moves the body to a volume of the new copy count.
			f.DegradeLinks(simulator.Degradation{Source: f.listNodes(roleGateway)[0].name, Destination: n.name, Delay: 300 * time.Millisecond})
		}
		var results []metadata.Evacuation
		f.Go(func() {
			f.Sleep(20 * time.Millisecond)
			f.setCopies(mainBucket, 2)
			results = f.newScanResults()
		})
		name := f.putInto(mainBucket)
		require.NotEmpty(t, results)
		require.Equal(t, 3, f.countDiskCopies(name))
		f.finishScans(results)
		f.requireConversion()
	})
}

// While the bucket has two copies, the scan moves none of its pointers, and the volume accepts new ones.
func TestScanProvesNothingAfterAChangeOfTheCopyCount(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		f.putMixed()
		f.setCopies(neighborBucket, 3)
		results := f.newScanResults()
		f.setCopies(neighborBucket, 2)
		f.setCopies(neighborBucket, 3)
		f.Sleep(50 * time.Millisecond)
		f.finishScans(results)
		f.requireConversion()
	})
}

func TestReportFromBeforeAChangeOfTheCopyCountEndsNoConversion(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		require.Zero(t, f.sumUnconvertedBytes())
		f.putInto(neighborBucket)
		f.setCopies(neighborBucket, 3)
		f.requireConversion()
	})
}
