package reapi

import (
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"tenure/internal/cluster/clustermap"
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
