// Package formats checks that every stored and wire type decodes whatever a writer can produce.
package formats

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/archive"
	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/roster"
	"tenure/internal/cluster/witness"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/session"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/node/admin"
	"tenure/internal/node/cores"
	"tenure/internal/object"
	"tenure/internal/storage/storagerpc"
)

const (
	// defaultLengthLimit covers a page of keys, and a key. lengthLimits has the slices that can be longer.
	defaultLengthLimit = 1024
	maxShardCount      = 16384
	maxPartCount       = 10000
	maxPieceCount      = 1 << 17
)

type codec interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// lengthLimits has the documented maximum length of a slice, by "Type.Field" or by the field's name alone.
var lengthLimits = map[string]int{
	"Shards": maxShardCount, "Opened": maxShardCount, "Released": maxShardCount,
	"Members": controllerrpc.MaxServerCount, "StorageServers": controllerrpc.MaxServerCount, "Gateways": controllerrpc.MaxServerCount,
	"Unreachable": controllerrpc.MaxServerCount, "DrainedNames": controllerrpc.MaxDrainedNameCount,
	"Volumes": controllerrpc.MaxVolumeCount, "RemovedVolumes": controllerrpc.MaxVolumeCount,
	"Outcomes": controllerrpc.MaxOutcomeCount, "RemovedOutcomes": controllerrpc.MaxOutcomeCount,
	"Pieces": maxPieceCount, "Parts": maxPartCount, "ListEntries": maxPartCount, "Page.Entries": maxPartCount,
	"Cursor": 4096, "Ranges": 1 << 18, "Reply.Object": backend.MaxValueBytes, "Record.Value": backend.MaxValueBytes,
	"GetReply.Value": backend.MaxValueBytes, "Body.Pieces": maxPartCount, "Body.Bytes": 4 << 20,
	"Volume.Replicas": clustermap.MaxReplicaCount, "Volume.FormerServers": clustermap.MaxReplicaCount - 1,
}

// listMessages returns the types that are tested directly. The types of their fields are tested through them.
func listMessages() []codec {
	return []codec{
		&archive.Header{}, &archive.Point{}, &archive.Entry{}, &archive.FileUse{}, &storagerpc.PiecesRequest{},
		&object.Object{}, &object.Upload{}, &object.Part{}, &object.WriteResult{},
		&metadatarpc.Batch{}, &metadatarpc.BatchReply{}, &metadatarpc.Request{}, &metadatarpc.Reply{}, &metadatarpc.Entry{}, &metadatarpc.Statistics{},
		&clustermap.Map{}, &clustermap.Delta{}, &clustermap.OwnerReport{},
		&controllerrpc.Request{}, &controllerrpc.Reply{}, &controllerrpc.Status{}, &controllerrpc.Announcement{},
		&storagerpc.AppendRequest{}, &storagerpc.ReadRequest{}, &storagerpc.Status{}, &storagerpc.SealRequest{}, &storagerpc.SealReply{}, &storagerpc.CopyRequest{},
		&storagerpc.PermitRequest{}, &storagerpc.PermitRelease{}, &storagerpc.VolumeList{}, &storagerpc.LinkProbe{},
		&storagerpc.ForwardedAppendRequest{}, &storagerpc.ForwardedAppendReply{},
		&backendrpc.PutRequest{}, &backendrpc.DeleteRequest{}, &backendrpc.ListReply{}, &backendrpc.DigestsRequest{}, &backendrpc.DigestsReply{},
		&backendrpc.DiffReply{}, &backendrpc.FetchRequest{}, &backendrpc.FetchReply{}, &backendrpc.RepairRequest{}, &backendrpc.Status{},
		&backendrpc.Heartbeat{}, &backendrpc.LayoutReply{}, &backendrpc.ProbeRequest{}, &backendrpc.ProbeReply{},
		&backendrpc.DiffRequest{}, &backendrpc.DrainRequest{}, &backendrpc.ExcludeRequest{}, &backendrpc.GetRequest{}, &backendrpc.GetReply{},
		&backendrpc.LayoutRequest{}, &backendrpc.ListRequest{}, &backendrpc.SpaceRequest{}, &backendrpc.WriteReply{},
		&storagerpc.AppendReply{}, &storagerpc.CopyReply{}, &storagerpc.ReadLeaseRequest{}, &storagerpc.ReadReply{}, &storagerpc.StatusRequest{},
		&clustermap.Deltas{}, &controllerrpc.ProbeReply{}, &controllerrpc.ShardLoads{}, &controllerrpc.Suspicion{},
		&controllerrpc.NodeProbe{}, &controllerrpc.NodeProbeReply{}, &controllerrpc.RestoredShard{},
		&backendrpc.LineageRequest{}, &backendrpc.LineageReply{}, &backendrpc.WaiveRequest{},
		&backendrpc.AcceptLossRequest{}, &witness.Record{}, &witness.Announcement{}, &witness.ExchangeRequest{}, &witness.ExchangeReply{},
		&logwitness.AppendRequest{}, &logwitness.List{}, &logwitness.LogRequest{}, &logwitness.ObservedReply{}, &logwitness.ReadReply{}, &backendrpc.BootToken{},
		&backendrpc.ScrubPosition{}, &collector.Usage{}, &commitlog.Checkpoint{}, &usage.BucketSize{}, &usage.Histogram{}, &usage.Table{},
		&mapstore.Recovery{}, &admin.NodeReport{}, &admin.ProbeRequest{}, &cores.Claim{}, &roster.List{}, &session.Session{},
	}
}

// generator fills a value at random. The slice at longPath gets its maximum length, and every other gets one element.
type generator struct {
	random   *rand.Rand
	longPath string
	// slicePaths collects the path of each slice that was filled.
	slicePaths []string
}

func (g *generator) fillValue(value reflect.Value, path string, lengthLimit int) {
	switch typed := value.Addr().Interface().(type) {
	case *clustermap.VolumeState:
		*typed = clustermap.VolumeState(g.random.IntN(int(clustermap.VolumeCondemned) + 1))
	case *clustermap.VolumeList:
		var volumes []clustermap.Volume
		g.fillSlice(reflect.ValueOf(&volumes).Elem(), path, lengthLimit)
		for index := range volumes {
			volumes[index].ID = volumes[0].ID + clustermap.VolumeID(index)
		}
		*typed = clustermap.NewVolumeList(volumes...)
	default:
		g.fillByKind(value, path, lengthLimit)
	}
}

func (g *generator) fillByKind(value reflect.Value, path string, lengthLimit int) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(g.random.IntN(2) == 0)
	case reflect.String:
		value.SetString(strings.Repeat("\xff", 1+g.random.IntN(8)))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		g.fillValue(value.Elem(), path, lengthLimit)
	case reflect.Struct:
		g.fillStruct(value, path)
	case reflect.Array:
		for index := range value.Len() {
			g.fillValue(value.Index(index), path, defaultLengthLimit)
		}
	case reflect.Slice:
		g.fillSlice(value, path, lengthLimit)
	case reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		g.fillValue(key, path+"{key}", defaultLengthLimit)
		g.fillValue(element, path+"{}", defaultLengthLimit)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	default:
		if value.CanInt() {
			value.SetInt(int64(g.random.Uint64()))
		} else if value.CanUint() {
			value.SetUint(g.random.Uint64())
		} else if value.CanFloat() {
			value.SetFloat(g.random.NormFloat64())
		} else {
			panic(fmt.Sprintf("the generator cannot fill %s of kind %s", path, value.Kind()))
		}
	}
}

func isEncodedField(field reflect.StructField) bool {
	return field.IsExported() && field.Tag.Get("msg") != "-"
}

func (g *generator) fillStruct(value reflect.Value, path string) {
	for field := range value.Type().Fields() {
		if !isEncodedField(field) {
			continue
		}
		limit := cmp.Or(lengthLimits[value.Type().Name()+"."+field.Name], lengthLimits[field.Name], defaultLengthLimit)
		g.fillValue(value.FieldByIndex(field.Index), path+"."+field.Name, limit)
	}
}

func (g *generator) fillSlice(value reflect.Value, path string, lengthLimit int) {
	g.slicePaths = append(g.slicePaths, path)
	length := 1
	if path == g.longPath {
		length = lengthLimit
	}
	value.Set(reflect.MakeSlice(value.Type(), length, length))
	g.fillValue(value.Index(0), path+"[]", defaultLengthLimit)
	for filled := 1; filled < length; {
		filled += reflect.Copy(value.Slice(filled, length), value.Slice(0, filled))
	}
}

// checkRoundTrip returns the paths of the slices in messageType.
func checkRoundTrip(t *testing.T, messageType reflect.Type, seed uint64, longPath string) []string {
	source := &generator{random: rand.New(rand.NewPCG(seed, 0)), longPath: longPath}
	original, decoded := reflect.New(messageType), reflect.New(messageType).Interface().(codec)
	source.fillValue(original.Elem(), "", defaultLengthLimit)
	encoded, err := original.Interface().(codec).MarshalMsg(nil)
	require.NoError(t, err)
	remaining, err := decoded.UnmarshalMsg(encoded)
	require.NoError(t, err, "seed=%d, longest slice %q", seed, longPath)
	require.Empty(t, remaining)
	require.True(t, reflect.DeepEqual(original.Interface(), decoded), "the value changed: seed=%d, longest slice %q", seed, longPath)
	return source.slicePaths
}

func TestEveryMessageRoundTripsAtItsLimits(t *testing.T) {
	for _, message := range listMessages() {
		t.Run(fmt.Sprintf("%T", message), func(t *testing.T) {
			t.Parallel()
			messageType := reflect.TypeOf(message).Elem()
			for seed, path := range checkRoundTrip(t, messageType, 0, "none") {
				checkRoundTrip(t, messageType, uint64(seed), path)
			}
		})
	}
}
