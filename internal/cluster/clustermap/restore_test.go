package clustermap_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestNoShardIsAssignedUntilAllAreRestored(t *testing.T) {
	archived := &clustermap.Map{Version: 900, Shards: make([]clustermap.Shard, 2)}
	draft := clustermap.NewDraft(clustermap.NewRestoredMap(archived, 7))
	draft.AddMember(clustermap.Node{Name: "metadata-1"}, 1)
	draft.RestoreShard(0, "first")
	draft.AssignShards([]clustermap.IncarnationID{1})
	require.Equal(t, 1, draft.CountUnrestoredShards())
	require.Zero(t, draft.Shards[0].Owner)

	draft.RestoreShard(1, "")
	draft.AssignShards([]clustermap.IncarnationID{1})
	expected := clustermap.Shard{Owner: 1, Epoch: 902, Source: clustermap.Source{Kind: clustermap.SourceManifest, Manifest: "first"}}
	require.Equal(t, expected, draft.Shards[0])
}

func TestLateRestoreKeepsTheShard(t *testing.T) {
	draft := clustermap.NewDraft(clustermap.NewRestoredMap(&clustermap.Map{Shards: make([]clustermap.Shard, 1)}, 7))
	draft.RestoreShard(0, "first")
	draft.RestoreShard(0, "late")
	draft.RestoreShard(1, "no such shard")
	require.Equal(t, "first", draft.Shards[0].Source.Manifest)
}

// A setting that is added to Map must not be lost by a restore unnoticed.
func TestRestoredMapKeepsEverySetting(t *testing.T) {
	ownFields := []string{
		"CreationID", "Version", "Controller", "ControllerDeficit", "Planner", "Members", "Shards", "StorageServers", "Volumes", "StorageFull", "SealedLogs",
		"DrainedNames", "Handoffs", "Terms", "RefusedTerms", "LossAcceptedAt", "LossAcceptedBelow", "LogSeals", "FormerDisks", "Backup", "ClusterVersion",
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[clustermap.Map]()) {
		if slices.Contains(ownFields, field.Name) || !field.IsExported() {
			continue
		}
		var archived clustermap.Map
		switch value := reflect.ValueOf(&archived).Elem().FieldByIndex(field.Index); {
		case value.CanInt():
			value.SetInt(5)
		case value.CanUint():
			value.SetUint(5)
		case value.Kind() == reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		}
		restored := reflect.ValueOf(*clustermap.NewRestoredMap(&archived, 7)).FieldByIndex(field.Index)
		require.False(t, restored.IsZero(), "NewRestoredMap must copy Map.%s, or ownFields must list it", field.Name)
	}
}
