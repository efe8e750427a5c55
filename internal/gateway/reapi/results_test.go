package reapi

import (
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/object"
)

// storeBlob bypasses the limits of an upload.
func (f *fixture) storeBlob(data []byte) *remote.Digest {
	digest := reapitest.ComputeDigest(data)
	f.store.runLocked(func() { f.store.contents["cas/"+digest.GetHash()] = data })
	return digest
}

func TestLargeTreeIsAHitOrAMiss(t *testing.T) {
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = 20 << 20 })
	action := reapitest.ComputeDigest([]byte("action"))
	var files []*remote.FileNode
	for range 40_000 {
		files = append(files, &remote.FileNode{Name: "file", Digest: f.storeBlob(reapitest.GenerateBlob(32))})
	}
	readResult := func(output *remote.OutputDirectory) error {
		require.NoError(t, f.WriteResult(action, &remote.ActionResult{OutputDirectories: []*remote.OutputDirectory{output}}))
		return getError(f.ReadResult(action))
	}
	directory := &remote.Directory{Files: files}
	child := f.storeBlob(reapitest.EncodeMessage(directory))
	outputs := []*remote.OutputDirectory{
		{TreeDigest: f.storeBlob(reapitest.EncodeMessage(&remote.Tree{Root: new(remote.Directory), Children: []*remote.Directory{directory}}))},
		{RootDirectoryDigest: f.storeBlob(reapitest.EncodeMessage(&remote.Directory{Directories: []*remote.DirectoryNode{{Name: "child", Digest: child}}}))},
	}
	for _, output := range outputs {
		require.NoError(t, readResult(output))
	}
	requireCode(t, codes.NotFound, "", readResult(&remote.OutputDirectory{TreeDigest: f.storeBlob(make([]byte, 17<<20))}))
	for _, index := range []int{len(files) - 1, 0} {
		absentKey := "cas/" + files[index].GetDigest().GetHash()
		f.setLookupEditor(func(input object.LookupInput, _ *object.Object) error {
			if input.Key == absentKey {
				return object.ErrNoSuchKey
			}
			return nil
		})
		for _, output := range outputs {
			requireCode(t, codes.NotFound, "", readResult(output))
		}
	}
}

func TestHitHasNoInlineOutputs(t *testing.T) {
	f, data := startFixture(t, nil), reapitest.GenerateBlob(1000)
	action, digest := reapitest.ComputeDigest([]byte("action")), reapitest.ComputeDigest(data)
	expected := &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "file", Digest: digest}}, StdoutDigest: digest, StderrRaw: []byte("no digest")}
	inline := proto.CloneOf(expected)
	inline.OutputFiles[0].Contents, inline.StdoutRaw = data, data
	requireHit := func() {
		result, err := f.ReadResult(action)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, result), "%v", result)
	}
	require.NoError(t, f.WriteResult(action, inline))
	requireHit()
	f.store.runLocked(func() { f.store.contents["ac/"+action.GetHash()] = reapitest.EncodeMessage(inline) }) // As a PUT over HTTP stores it.
	requireHit()
}

func TestBatchEndsAtItsFirstTimeout(t *testing.T) {
	f := startFixture(t, nil)
	var blobs [][]byte
	var digests []*remote.Digest
	for range 3 * api.MaxBatchCount {
		data := reapitest.GenerateBlob(32)
		blobs, digests = append(blobs, data), append(digests, f.storeBlob(data))
	}
	readBatch := func() {
		responses, err := f.ReadBatch(digests)
		require.NoError(t, err)
		require.EqualValues(t, codes.Unavailable, responses[len(digests)-1].GetStatus().GetCode())
	}
	timeoutCount := 0
	recordTimeout := func() error {
		timeoutCount++
		return object.ErrUnavailable
	}
	f.store.runLocked(func() { f.store.failPut = recordTimeout })
	requireCode(t, codes.Unavailable, "", f.WriteBatch(blobs...))
	f.setLookupEditor(func(object.LookupInput, *object.Object) error { return recordTimeout() })
	readBatch()
	f.store.runLocked(func() { require.Equal(t, 2, timeoutCount) })
}
