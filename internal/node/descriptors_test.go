package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataFilesLeaveDescriptorsToConnections(t *testing.T) {
	for _, test := range []struct{ fileLimit, nodeCount, expected int }{{4096, 12, 2016}, {4096, 500, 1032}, {4096, 840, 504}, {112, 10, 6}} {
		require.Equal(t, test.expected, computeFileShare(test.fileLimit, test.nodeCount), "%+v", test)
	}
}
