package bazel_test

import (
	"net/http"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// No blob is ever read. Only those that a hit or FindMissingBlobs has named outlast the others.
func TestHitsProlongTheirBlobs(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Gateways: 1, Configure: func(settings *config.Config) { settings.Collection.Interval = "250ms" }})
	f.runCommand("bucket set cache --cache-size 1MiB --cache-min-age 1s")
	client, expectedKeys := f.dialGateway(0), []string{}
	storeAction := func() (action *remote.Digest) {
		result, blobs := buildResult()
		for _, data := range blobs {
			expectedKeys = append(expectedKeys, "team/bazel/cas/"+storeBlob(client, data).GetHash())
		}
		action = generateDigest()
		require.NoError(t, client.WriteResult(action, result))
		return action
	}
	grpcAction, httpAction, found := storeAction(), storeAction(), storeBlob(client, reapitest.GenerateBlob(smallBytes))
	expectedKeys = append(expectedKeys, "team/bazel/cas/"+found.GetHash())
	unreadAction, unreadResult := generateDigest(), &remote.ActionResult{StdoutDigest: storeBlob(client, reapitest.GenerateBlob(smallBytes))}
	var keys []string
	f.WaitUntil("the unread blob is evicted", func() bool {
		// A late refresh makes a hit a miss, which still counts as a read.
		_, _ = client.ReadResult(grpcAction)
		f.sendHTTP(http.MethodGet, "ac/"+httpAction.GetHash(), nil)
		require.NoError(t, getError(client.FindMissing(found)))
		require.NoError(t, client.SelectInstance("cache/filler").WriteBatch(reapitest.GenerateBlob(50_000)))
		keys = nil
		require.NoError(t, f.s3.ListObjects(t.Context(), s3client.ListInput{Prefix: "team/bazel/cas/"}, func(entry s3client.ListEntry) {
			keys = append(keys, entry.Key)
		}))
		return len(keys) <= len(expectedKeys)
	})
	require.ElementsMatch(t, expectedKeys, keys)
	require.NoError(t, client.WriteResult(unreadAction, unreadResult))
	f.requireStatus(http.StatusNotFound, http.MethodGet, "ac/"+unreadAction.GetHash(), nil)
	f.WaitUntil("the actions are hits", func() bool {
		statusCode, _ := f.sendHTTP(http.MethodGet, "ac/"+httpAction.GetHash(), nil)
		return getError(client.ReadResult(grpcAction)) == nil && statusCode == http.StatusOK
	})
}
