package verify_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/verify"
)

func TestCopyCheckFailsWithoutSecondCopy(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	client, adminClient := cluster.NewClient("copies"), cluster.GetAdminClient()
	require.NoError(t, client.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", Body: make([]byte, 4096)}, &s3client.Response{}))
	require.NoError(t, verify.NewCopyCheck(adminClient, time.Minute)("copies", "key"))
	require.Error(t, verify.NewCopyCheck(adminClient, 0)("copies", "absent"))

	location, err := adminClient.Locate("copies", "key")
	require.NoError(t, err)
	cluster.FindProcess(location.Version.Pieces[0].Copies[1].Server).Kill()
	require.Error(t, verify.NewCopyCheck(adminClient, 0)("copies", "key"))
}
