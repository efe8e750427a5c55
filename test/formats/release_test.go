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

// release is the record of one release in testdata. Its ProtocolVersion is its clusterversion.Latest.
type release struct {
	ProtocolVersion clusterversion.Version `json:"protocol_version"`
	FormatVersion   int                    `json:"format_version"`
	Schemas         schemaSet              `json:"schemas"`
	// declarations is empty before clusterversion.First.
	declarations
}

func readSourceRelease(t *testing.T) release {
	schemas := readSourceSchemas(t)
	return release{clusterversion.Latest, datadir.FormatVersion, schemas, readSourceDeclarations(t, schemas)}
}

func readReleases(t *testing.T, current release) (releases []release) {
	if *writeSchemas {
		encoded, err := json.MarshalIndent(current, "", "\t")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(fmt.Sprintf("testdata/protocol-%d.json", current.ProtocolVersion), append(encoded, '\n'), 0o644))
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
	current := readSourceRelease(t)
	for _, released := range readReleases(t, current) {
		require.LessOrEqual(t, released.ProtocolVersion, clusterversion.Latest)
		if released.ProtocolVersion == clusterversion.Latest {
			const advice = "cluster version %d is released: raise clusterversion.Latest, and follow docs/formats.md"
			assert.Empty(t, compareSchemas(released.Schemas, current.Schemas, slices.Sorted(maps.Keys(released.Schemas))), advice, clusterversion.Latest)
			assert.Len(t, current.Schemas, len(released.Schemas), advice, clusterversion.Latest)
			assert.Equal(t, released.Methods, current.Methods, advice, clusterversion.Latest)
		}
	}
}

func TestStoredTypesReadEveryRelease(t *testing.T) {
	source := readSourceRelease(t)
	current := source.Schemas
	for _, name := range storedTypes {
		require.Contains(t, slices.Collect(maps.Keys(current)), name, "storedTypes names a type without a codec")
	}
	for _, released := range readReleases(t, source) {
		require.LessOrEqual(t, released.FormatVersion, datadir.FormatVersion)
		rootNames := slices.DeleteFunc(slices.Clone(storedTypes), func(name string) bool {
			_, exists := released.Schemas[name]
			return !exists
		})
		for _, change := range compareSchemas(released.Schemas, current, rootNames) {
			if released.FormatVersion == datadir.FormatVersion {
				t.Errorf("%s: %s, but format %d is released: raise clusterversion.Latest", change.location, change.description, released.FormatVersion)
			} else if key := fmt.Sprintf("%d/%s", released.FormatVersion, change.location); !change.isAddition && migratedLocations[key] == "" {
				t.Errorf("%s: %s: test that bytes of format %d still open, and add %q to migratedLocations",
					change.location, change.description, released.FormatVersion, key)
			}
		}
	}
}
