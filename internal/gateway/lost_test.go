package gateway_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
)

// loseVolume marks the first volume as lost. Only the stored bodies that equal one of contents become unreadable.
func (f *fixture) loseVolume(contents ...string) {
	for extent, body := range f.data.bodies {
		if slices.Contains(contents, string(body)) {
			f.data.lostExtents = append(f.data.lostExtents, uint64(extent))
		}
	}
	f.publishMap(func(next *clustermap.Map) {
		clustermaptest.EditVolume(next, 1, func(volume *clustermap.Volume) { volume.State, volume.Lost = clustermap.VolumeCondemned, true })
	})
}

func TestNoWriteIsAcknowledgedOnLostBytes(t *testing.T) {
	for name, expected := range map[string]error{
		"patch": object.ErrDataLost, "copy": object.ErrDataLost, "copy-part": object.ErrDataLost, "complete": object.ErrInvalidPart,
		"self-copy": object.ErrDataLost, "self-copy with a checksum": object.ErrDataLost, "put": nil, "replace": nil, "delete": nil, "abort": nil,
	} {
		t.Run(name, func(t *testing.T) {
			write, contents := *newWrite("key", "id", unconditional), []string{"{}", "source", "part"}
			runFixture(t, func(f *fixture) {
				upload := f.prepareWrites()
				f.loseVolume(contents...)
				require.ErrorIs(t, getError(writeKinds[name](f, write, upload)), expected)
			})
			runFixture(t, func(f *fixture) {
				upload := f.prepareWrites()
				f.loseVolume()
				first, err := writeKinds[name](f, write, upload)
				require.NoError(t, err, "a lost volume may hold intact bytes")
				f.loseVolume(contents...)
				retried, err := writeKinds[name](f, write, upload)
				require.NoError(t, err, "a retry needs no bytes")
				require.Equal(t, first, retried)
			})
		})
	}
}

func TestIdenticalPutOfALostObjectReportsTheLoss(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) {
			next.Buckets[0].WriteRules = []clustermap.WriteRule{{Kind: clustermap.RuleCreateOnly}}
		})
		f.requirePut(newPut("key", "artifact", "", unconditional))
		f.loseVolume("artifact")
		f.requirePutError(object.ErrDataLost, newPut("key", "artifact", "restore", unconditional))
		deletion := newWrite("key", "", unconditional)
		deletion.Administrator = true
		require.NoError(t, f.DeleteObject(deletion))
		f.requirePut(newPut("key", "artifact", "restore", unconditional))
		f.requireContent("key", "artifact")
	})
}

func TestNoWriteIsAcknowledgedOnBytesWhoseLossIsNotYetDeclared(t *testing.T) {
	for name, content := range map[string]string{"complete": "part", "self-copy": "{}"} {
		runFixture(t, func(f *fixture) {
			upload, write := f.prepareWrites(), *newWrite("key", "id", unconditional)
			f.data.unreachableBody = content
			require.ErrorIs(t, getError(writeKinds[name](f, write, upload)), object.ErrUnavailable, name)
			f.data.unreachableBody = ""
			require.NoError(t, getError(writeKinds[name](f, write, upload)), "the disk has returned")
		})
	}
}

// The patch leaves the document in the caches of its owner.
func TestSelfCopyOfALostDocumentIgnoresTheOwnersCaches(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.prepareWrites()
		require.NoError(t, getError(writeKinds["patch"](f, *newWrite("key", "patch", unconditional), nil)))
		f.loseVolume(`{"a":1}`)
		require.ErrorIs(t, getError(writeKinds["self-copy"](f, *newWrite("key", "copy", unconditional), nil)), object.ErrDataLost)
	})
}
