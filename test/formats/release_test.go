package formats

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/datadir"
	"tenure/internal/platform/clusterversion"
)

var writeSchemas = flag.Bool("write-schemas", false, "record the schemas of the current versions; never use it on released versions")

// storedTypes names the types that a server writes to a disk or to the backend by themselves. The types of their fields are stored through them.
var storedTypes = []string{
	"archive.Header", "archive.Point", "archive.block", "archive.fileList",
	"backendrpc.Layout", "backendrpc.Lineage", "backendrpc.Membership", "backendrpc.ScrubPosition",
	"clustermap.Map", "clustermap.Delta", "clustermap.Deltas",
	"collector.storedMarks",
	"commitlog.header",
	"controllerrpc.Change", // The map stores a hash of its encoding with each outcome.
	"index.manifestRecord", "index.summaryRecord",
	"mapstore.Recovery",
	"metadata.storedCompletion", "metadata.storedOutcome",
	"object.Object", "object.Part", "object.Upload",
	"storage.catalog",
	"usage.Table",
	"witness.Record",
}

// migratedLocations has each change of a stored type that is more than an addition, as "format/location" for each recorded format before
// the change. The value names the test that opens bytes of that format.
var migratedLocations = map[string]string{
	"6/clustermap.Volume.Servers": "TestVolumesOfEarlierFormatsKeepTheirMeaning",
	"6/clustermap.Volume.Disks":   "TestVolumesOfEarlierFormatsKeepTheirMeaning",
}

// release is the record of one release in testdata.
type release struct {
	ProtocolVersion int       `json:"protocol_version"`
	FormatVersion   int       `json:"format_version"`
	Schemas         schemaSet `json:"schemas"`
}

func readReleases(t *testing.T, current schemaSet) (releases []release) {
	if *writeSchemas {
		encoded, err := json.MarshalIndent(release{int(clusterversion.Latest), datadir.FormatVersion, current}, "", "\t")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(fmt.Sprintf("testdata/protocol-%d.json", int(clusterversion.Latest)), append(encoded, '\n'), 0o644))
	}
	paths, err := filepath.Glob("testdata/protocol-*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	releases = make([]release, len(paths))
	for index, path := range paths {
		encoded, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &releases[index]))
	}
	return releases
}

// A reader skips a field that it does not know, and drops it when it encodes the value again.
// So no other test notices that two builds with the same versions disagree.
func TestMessagesChangeOnlyWithTheProtocolVersion(t *testing.T) {
	current := readSourceSchemas(t)
	for _, released := range readReleases(t, current) {
		require.LessOrEqual(t, released.ProtocolVersion, int(clusterversion.Latest))
		if released.ProtocolVersion == int(clusterversion.Latest) {
			const advice = "protocol version %d is released: raise int(clusterversion.Latest)"
			assert.Empty(t, compareSchemas(released.Schemas, current, slices.Sorted(maps.Keys(released.Schemas))), advice, int(clusterversion.Latest))
			assert.Len(t, current, len(released.Schemas), advice, int(clusterversion.Latest))
		}
	}
}

func TestStoredTypesReadEveryRelease(t *testing.T) {
	current := readSourceSchemas(t)
	for _, name := range storedTypes {
		require.Contains(t, slices.Collect(maps.Keys(current)), name, "storedTypes names a type without a codec")
	}
	for _, released := range readReleases(t, current) {
		require.LessOrEqual(t, released.FormatVersion, datadir.FormatVersion)
		rootNames := slices.DeleteFunc(slices.Clone(storedTypes), func(name string) bool {
			_, exists := released.Schemas[name]
			return !exists
		})
		for _, change := range compareSchemas(released.Schemas, current, rootNames) {
			if released.FormatVersion == datadir.FormatVersion {
				t.Errorf("%s: %s, but format %d is released: raise datadir.FormatVersion", change.location, change.description, released.FormatVersion)
			} else if key := fmt.Sprintf("%d/%s", released.FormatVersion, change.location); !change.isAddition && migratedLocations[key] == "" {
				t.Errorf("%s: %s: test that bytes of format %d still open, and add %q to migratedLocations",
					change.location, change.description, released.FormatVersion, key)
			}
		}
	}
}
