package bazel_test

import (
	"fmt"
	"net/http"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/platform/knownissue"
)

func TestResultWithoutItsBlobCanBeReplacedUnderCreateOnly(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	f.runCommand("rule set cache/team/ create-only")
	client, action := f.dialGateway(0), generateDigest()
	evicted := storeBlob(client, []byte("first output"))
	require.NoError(t, client.WriteResult(action, &remote.ActionResult{StdoutDigest: evicted}))
	statusCode, _ := f.sendHTTP(http.MethodDelete, "cas/"+evicted.GetHash(), nil) // For a reader, an eviction equals this delete.
	require.Equal(t, http.StatusNoContent, statusCode)
	statusCode, _ = f.sendHTTP(http.MethodGet, "ac/"+action.GetHash(), nil)
	require.Equal(t, http.StatusNotFound, statusCode)

	var violation error
	if err := client.WriteResult(action, &remote.ActionResult{StdoutDigest: storeBlob(client, []byte("second output"))}); err != nil {
		violation = fmt.Errorf("the result is a miss, and its replacement is refused: %w", err)
	}
	knownissue.Check(t, 1427, violation)
}
