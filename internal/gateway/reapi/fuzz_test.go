package reapi

import (
	"math"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/platform/sched"
)

// FuzzUploadDecoders compares the decoders that copy no data with proto.Unmarshal.
func FuzzUploadDecoders(f *testing.F) {
	data := []byte("data")
	f.Add(reapitest.EncodeMessage(&bytestream.WriteRequest{ResourceName: "name", WriteOffset: 3, FinishWrite: true, Data: data}))
	f.Add(reapitest.EncodeMessage(&remote.BatchUpdateBlobsRequest{InstanceName: "name", Requests: []*remote.BatchUpdateBlobsRequest_Request{
		{Digest: reapitest.ComputeDigest(data), Data: data, Compressor: remote.Compressor_ZSTD}, {},
	}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		memory := admission.NewBudget(sched.NewSystem(), math.MaxInt32).NewReservation()
		compareResults := func(expected, actual proto.Message, err error) {
			require.Equal(t, proto.Unmarshal(encoded, expected) == nil, err == nil, "%v", err)
			require.True(t, err != nil || proto.Equal(expected, actual))
		}
		write, err := decodeWriteRequest(&memory, encoded)
		compareResults(new(bytestream.WriteRequest), write, err)
		batch, err := decodeBatchUpdate(&memory, encoded)
		compareResults(new(remote.BatchUpdateBlobsRequest), batch, err)
	})
}

func FuzzResourceName(f *testing.F) {
	f.Add("blobs/"+bazel.EmptyHash+"/0", false)
	f.Add("cache/a/uploads/id/compressed-blobs/zstd/"+strings.Repeat("a", 64)+"/12/metadata", true)
	f.Add("uploads/id/blobs/blake3/"+strings.Repeat("a", 64)+"/12", true)
	f.Fuzz(func(t *testing.T, text string, isUpload bool) {
		name, err := parseResourceName(text, isUpload)
		if err != nil {
			require.ErrorIs(t, err, bazel.ErrInvalid)
			return
		}
		require.True(t, strings.HasPrefix(text, name.instanceName) && strings.Contains(text, "/"+name.digest.GetHash()+"/"))
		// No instance name reaches outside the prefix that a grant names.
		if cache, err := bazel.ParseInstanceName(nil, name.instanceName); err == nil {
			blob := cache.GetBlobName(name.digest.GetHash())
			require.True(t, strings.HasSuffix(blob.Bucket+"/"+blob.Key, strings.Trim(name.instanceName, "/")+"/cas/"+name.digest.GetHash()))
			require.LessOrEqual(t, len(blob.Key), 1024)
		}
	})
}
