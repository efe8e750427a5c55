package archiverestore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 1438. A command opens the archive before it waits for the nodes. Another command may begin the restore from a later point meanwhile.
func TestRestoreContinuesFromAPointThatIsNewerThanItsListing(t *testing.T) {
	const begunRound = 4
	memory := writeArchive(t)
	source, err := OpenSource(memory, "memory")
	require.NoError(t, err)
	selected, err := source.SelectPoint(time.Time{})
	require.NoError(t, err)
	writePoint(t, memory, begunRound, writeRun(t, memory, begunRound, writeObjects(t, memory, begunRound)))

	found, err := NewClusterRestore(nil, source).findBegunPoint(fmt.Sprintf(restorePointFormat, source.Header.ID, begunRound), selected, true)
	require.NoError(t, err)
	require.EqualValues(t, begunRound, found.Round)
}
