package faults_test

import (
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// The verifier sends patches in every scenario. This one adds the only fault that affects patches alone.
func init() { addScenarios("cut from storage servers", false, runOwnerCutFromStorage, ownerTarget) }

// runOwnerCutFromStorage requires that faultTarget, which keeps its shards, still reads and writes the bodies of patched objects.
func runOwnerCutFromStorage(f *fixture, faultTarget *process) {
	client, key := f.NewClient(bucketName), ""
	for index := 0; key == "" || f.FindOwner(bucketName, key) != faultTarget; index++ {
		key = fmt.Sprintf("patched/%d", index)
	}
	send := func(request *s3client.Request) string {
		var response s3client.Response
		start := time.Now()
		require.NoError(f.t, client.Do(f.t.Context(), request, &response))
		require.Equal(f.t, http.StatusOK, response.Status, "%s", response.Body)
		require.Less(f.t, time.Since(start), maxOutage)
		return string(response.Body)
	}
	send(&s3client.Request{Method: http.MethodPut, Key: key, Body: []byte("[]")})
	f.network.cutLinks([]string{faultTarget.Name}, f.getNames(config.RoleStorage))
	for index := range 3 {
		send(s3client.NewPatch(key, fmt.Appendf(nil, `[{"op":"add","path":"/-","value":%d}]`, index)))
	}
	require.Equal(f.t, "[0,1,2]", send(&s3client.Request{Method: http.MethodGet, Key: key}))
	f.requireService()
	f.network.restoreLinks()
}
