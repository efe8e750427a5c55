package witness

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestStartNeedsHalfOfTheWitnessesUnlessTheSilentOnesShareAHost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		witnessCount      int
		silentHosts       string
		hasMetadataServer bool
		mayStart          bool
	}{
		{0, "", false, true}, {2, "a", false, true}, {2, "ab", false, false}, {3, "a", false, true}, {3, "ab", false, false}, {3, "abc", true, true},
		{4, "ab", false, true}, {4, "abc", false, false}, {5, "ab", false, true}, {5, "aaa", false, true}, {5, "aab", false, false},
	} {
		replies := replySummary{hasMetadataServer: test.hasMetadataServer, witnessCount: test.witnessCount}
		for _, host := range test.silentHosts {
			replies.silentWitnesses = append(replies.silentWitnesses, clustermap.Node{Host: string(host)})
		}
		require.Equal(t, test.mayStart, replies.checkWitnessQuorum() == nil, "%+v", test)
	}
}

func TestNoZoneOfThreeHasMostWitnesses(t *testing.T) {
	t.Parallel()
	current := &clustermap.Map{}
	for number := range 36 {
		node := clustermap.Node{Name: fmt.Sprintf("storage-%02d", number), Host: fmt.Sprint(number / 2), Zone: fmt.Sprint(number / 12)}
		current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: node})
	}
	var names []string
	for _, peer := range listWitnesses(current) {
		names = append(names, peer.Name)
	}
	require.Equal(t, []string{"storage-00", "storage-12", "storage-24", "storage-02", "storage-14"}, names)
}
