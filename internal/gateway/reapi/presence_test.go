package reapi

import (
	"bytes"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/object"
)

// storeAction stores a result with one output.
func (f *fixture) storeAction() (action, output *remote.Digest) {
	data := reapitest.GenerateBlob(100)
	action, output = reapitest.ComputeDigest(data[1:]), reapitest.ComputeDigest(data)
	require.NoError(f.t, f.WriteBatch(data))
	require.NoError(f.t, f.WriteResult(action, &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "output", Digest: output}}}))
	return action, output
}

func (f *fixture) setLookupEditor(edit func(object.LookupInput, *object.Object) error) {
	f.store.runLocked(func() { f.store.editLookup = edit })
}

func TestHitNeedsBlobsThatOutlastTheNextEviction(t *testing.T) {
	f := startFixture(t, nil)
	action, output := f.storeAction()
	// The blob is refreshed after remainingCount further lookups.
	remainingCount := 1
	f.setLookupEditor(func(input object.LookupInput, version *object.Object) error {
		if input.Key == "cas/"+output.GetHash() {
			version.IsEvictable, remainingCount = remainingCount != 0, remainingCount-1
		}
		return nil
	})
	require.NoError(t, getError(f.ReadResult(action)))
	requireCode(t, codes.NotFound, "", getError(f.ReadResult(action)))
	require.NoError(t, getError(f.ReadBlob(output)), "a build that already relies on the blob still gets it")
}

func TestBlobIsMissingShortlyBeforeItExpires(t *testing.T) {
	f := startFixture(t, nil)
	action, output := f.storeAction()
	for _, testCase := range []struct {
		lifetime, age time.Duration
		isPresent     bool
	}{
		{0, 1000 * time.Hour, true}, {48 * time.Hour, 44 * time.Hour, true}, {48 * time.Hour, 46 * time.Hour, false},
		{time.Hour, 29 * time.Minute, true}, {time.Hour, 31 * time.Minute, false},
	} {
		f.store.runLocked(func() {
			f.store.lifetime, f.store.now = testCase.lifetime, clustermap.ClusterTime(testCase.age.Milliseconds())
		})
		missing, err := f.FindMissing(output)
		require.NoError(t, err)
		require.Equal(t, testCase.isPresent, len(missing) == 0, "%+v", testCase)
		require.Equal(t, testCase.isPresent, getError(f.ReadResult(action)) == nil, "%+v", testCase)
	}
}

// No refresh would come, so only the minimum age of 10 minutes protects the blob.
func TestEvictableBlobWithALifetimeIsMissingWithoutAWait(t *testing.T) {
	f := startFixture(t, nil)
	_, output := f.storeAction()
	lookupCount := 0
	f.setLookupEditor(func(_ object.LookupInput, version *object.Object) error {
		version.IsEvictable, lookupCount = true, lookupCount+1
		return nil
	})
	for age, missingCount := range map[time.Duration]int{4 * time.Minute: 0, 6 * time.Minute: 1} {
		f.store.runLocked(func() { f.store.lifetime, f.store.now = 720*time.Hour, clustermap.ClusterTime(age.Milliseconds()) })
		missing, err := f.FindMissing(output)
		require.NoError(t, err)
		require.Len(t, missing, missingCount, "age=%s", age)
	}
	f.store.runLocked(func() { require.Equal(t, 2, lookupCount) })
	require.NoError(t, getError(f.ReadResource(f.FormatReadName("blobs", output), output.GetSizeBytes(), 0)), "a read at the end needs no presence")
}

func TestHeadPromisesABlobAndGetDoesNot(t *testing.T) {
	f := startFixture(t, nil)
	_, output := f.storeAction()
	request := f.server.service.NewRequest()
	require.NoError(t, request.AuthenticatePassword([]byte("root"), []byte("secret"), time.Now()))
	name := object.Name{Bucket: "cache", Key: "cas/" + output.GetHash()}
	applyRule := func(isHead, isEvictable bool) error {
		return getError(bazel.ApplyRule(&request, api.Lookup{Name: name, Version: &object.Object{Size: output.GetSizeBytes(), IsEvictable: isEvictable}}, isHead))
	}
	require.NoError(t, applyRule(true, false))
	require.NoError(t, applyRule(true, true), "the next lookup finds the blob refreshed")
	f.store.runLocked(func() { f.store.lifetime, f.store.now = time.Minute, 31_000 })
	require.ErrorIs(t, applyRule(true, false), object.ErrNoSuchKey)
	require.NoError(t, applyRule(false, false))
}

func TestLostBlobIsMissing(t *testing.T) {
	f := startFixture(t, nil)
	action, output := f.storeAction()
	f.store.runLocked(func() { f.store.lostSize = output.GetSizeBytes() })
	missing, err := f.FindMissing(output)
	require.NoError(t, err)
	require.Len(t, missing, 1)
	requireCode(t, codes.NotFound, "", getError(f.ReadResult(action)))
}

func TestUploadReplacesCorruptCopiesOfAPresentBlob(t *testing.T) {
	f := startFixture(t, nil)
	for _, size := range []int{100_000, 1_000_000} {
		data := reapitest.GenerateBlob(size)
		digest := reapitest.ComputeDigest(data)
		for kind, sent := range map[string][]byte{"blobs": data, zstdKind: reapitest.Compress(data)} {
			f.store.runLocked(func() { f.store.contents["cas/"+digest.GetHash()] = make([]byte, size) })
			require.NoError(t, getError(f.WriteResource(f.FormatWriteName(kind, digest), sent)))
			stored, err := f.ReadBlob(digest)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, stored), "size=%d kind=%s", size, kind)
		}
	}
}

func TestTreeThatArrivesDuringAReadIsAMiss(t *testing.T) {
	f := startFixture(t, nil)
	action := reapitest.ComputeDigest([]byte("action"))
	root := &remote.Directory{Files: []*remote.FileNode{{Name: "file", Digest: reapitest.ComputeDigest([]byte("absent"))}}}
	tree, directory := reapitest.EncodeMessage(&remote.Tree{Root: root}), reapitest.EncodeMessage(root)
	require.NoError(t, f.WriteBatch(tree, directory))
	for _, output := range []*remote.OutputDirectory{{TreeDigest: reapitest.ComputeDigest(tree)}, {RootDirectoryDigest: reapitest.ComputeDigest(directory)}} {
		require.NoError(t, f.WriteResult(action, &remote.ActionResult{OutputDirectories: []*remote.OutputDirectory{output}}))
		lookupCount := 0
		f.setLookupEditor(func(object.LookupInput, *object.Object) error {
			if lookupCount++; lookupCount == 2 { // The first is that of the result.
				return object.ErrNoSuchKey
			}
			return nil
		})
		requireCode(t, codes.NotFound, "", getError(f.ReadResult(action)))
	}
}

func TestUnansweredLookupIsNeitherAHitNorAMiss(t *testing.T) {
	f := startFixture(t, nil)
	action, output := f.storeAction()
	for _, failure := range []error{object.ErrUnavailable, object.ErrOverloaded} {
		lookupCount := 0
		f.setLookupEditor(func(input object.LookupInput, _ *object.Object) error {
			if lookupCount++; input.Key == "cas/"+output.GetHash() {
				return failure
			}
			return nil
		})
		requireCode(t, codes.Unavailable, "", getError(f.FindMissing(output, output, output)))
		f.store.runLocked(func() { require.Equal(t, 1, lookupCount, "no lookup follows a failure") })
		requireCode(t, codes.Unavailable, "", getError(f.ReadResult(action)))
		requireCode(t, codes.Unavailable, "", getError(f.ReadBlob(output)))
	}
}

func TestFlowControlCanRefuseOnlyTheFirstLookupOfACall(t *testing.T) {
	f := startFixture(t, nil)
	_, output := f.storeAction()
	var admissions []bool
	f.setLookupEditor(func(input object.LookupInput, _ *object.Object) error {
		admissions = append(admissions, input.IsAdmitted)
		return nil
	})
	require.NoError(t, getError(f.FindMissing(output, output, output)))
	f.store.runLocked(func() { require.Equal(t, []bool{false, true, true}, admissions) })
}
