package clustermap

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindGroupsEqualsALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() (key string) {
		for range random.IntN(6) {
			key += string(rune('a' + random.IntN(3)))
		}
		return key
	}
	for range 2000 {
		prefixes := make([]string, random.IntN(40))
		for index := range prefixes {
			prefixes[index] = drawKey()
		}
		slices.Sort(prefixes)
		var retention Retention
		for _, prefix := range slices.Compact(prefixes) {
			retention.Groups = append(retention.Groups, Group{Prefix: prefix, Cutoff: ClusterTime(random.IntN(3))})
		}
		key := drawKey()
		var expectedLongest, expectedHighest *Group
		for index := range retention.Groups {
			if group := &retention.Groups[index]; strings.HasPrefix(key, group.Prefix) {
				if expectedLongest = group; expectedHighest == nil || group.Cutoff > expectedHighest.Cutoff {
					expectedHighest = group
				}
			}
		}
		longest, highest := FindGroups(&retention, []byte(key))
		require.Equal(t, expectedLongest, longest)
		require.Equal(t, expectedHighest, highest)
	}
}
