package bazel_test

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"tenure/internal/cli/localcluster"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func runProbes(check func(title string, asked probe)) {
	for group, probes := range listProbes() {
		for _, asked := range probes {
			check(group+": "+asked.name, asked)
		}
	}
}

func TestAnswersOfBazelRemote(t *testing.T) {
	address, _ := startBazelRemote(t, nil)
	client := reapitest.Dial(t, address, instanceName, "")
	runProbes(func(title string, asked probe) {
		// A race within the server selects one of these two codes for a wrong upload.
		assert.Equal(t, cmp.Or(asked.peerAnswer, asked.expected), strings.ReplaceAll(asked.ask(client), "Internal", "Unknown"), title)
	})
}

func TestProtocol(t *testing.T) {
	t.Parallel()
	shared := startFixture(t, localcluster.Options{})
	for name, test := range map[string]func(*testing.T, *fixture){
		"answers": func(t *testing.T, f *fixture) {
			client := f.dialGateway(1)
			runProbes(func(title string, asked probe) { assert.Equal(t, asked.expected, asked.ask(client), title) })
		},
		"HTTP and gRPC share their keys":  testSharedKeys,
		"a hit over HTTP needs its blobs": testHTTPCompleteness,
		"instance names":                  testInstanceNames,
		"sizes of batches":                testBatchSizes,
		"a batch shares its calls":        testBatching,
		"a wrong blob before the rule":    testWrongBlob,
	} {
		t.Run(name, func(t *testing.T) {
			f := *shared
			f.t = t
			test(t, &f)
		})
	}
}

func testSharedKeys(t *testing.T, f *fixture) {
	client := f.dialGateway(1)
	for _, size := range []int{smallBytes, largeBytes} {
		first, second := reapitest.GenerateBlob(size), reapitest.GenerateBlob(size)
		path := "cas/" + storeBlob(client, first).GetHash()
		_, content := f.sendHTTP(http.MethodGet, path, nil)
		require.True(t, bytes.Equal(first, content))
		var response s3client.Response
		require.NoError(t, f.s3.Do(t.Context(), &s3client.Request{Method: http.MethodHead, Key: "team/bazel/" + path}, &response))
		require.Regexp(t, `^[0-9a-f]{32}-1$`, response.ETag, "a client must not take the ETag for an MD5")
		f.requireStatus(http.StatusOK, http.MethodPut, path, first)
		f.requireStatus(http.StatusBadRequest, http.MethodPut, path, second)

		digest := reapitest.ComputeDigest(second)
		f.requireStatus(http.StatusBadRequest, http.MethodPut, "cas/"+digest.GetHash(), second[1:])
		f.requireStatus(http.StatusOK, http.MethodPut, "cas/"+digest.GetHash(), second)
		require.NoError(t, client.WriteBatch(second))
		require.True(t, bytes.Equal(second, mustSucceed(client.ReadBlob(digest))(t)))
	}
	f.requireStatus(http.StatusOK, http.MethodGet, "cas/"+reapitest.ComputeDigest(nil).GetHash(), nil)
	for _, text := range []string{"first", "second"} { // The rule restricts no other key.
		f.requireStatus(http.StatusOK, http.MethodPut, "notes", []byte(text))
	}
}

func (f *fixture) requireStatus(expected int, method, path string, body []byte) {
	f.t.Helper()
	actual, content := f.sendHTTP(method, path, body)
	require.Equal(f.t, expected, actual, "%s %s: %.300s", method, path, content)
}

func testHTTPCompleteness(t *testing.T, f *fixture) {
	client, action := f.dialGateway(0), generateDigest()
	result, blobs := buildResult()
	path, encoded := "ac/"+action.GetHash(), reapitest.EncodeMessage(result)
	f.requireStatus(http.StatusOK, http.MethodPut, path, []byte("\x00no ActionResult"))
	f.requireStatus(http.StatusNotFound, http.MethodGet, path, nil)
	f.requireStatus(http.StatusOK, http.MethodPut, path, encoded)
	for _, data := range blobs {
		storeBlob(client, data)
	}
	for _, data := range blobs {
		_, content := f.sendHTTP(http.MethodGet, path, nil)
		require.Equal(t, encoded, content)
		f.requireStatus(http.StatusNoContent, http.MethodDelete, "cas/"+reapitest.ComputeDigest(data).GetHash(), nil)
		f.requireStatus(http.StatusNotFound, http.MethodGet, path, nil)
		f.requireStatus(http.StatusNotFound, http.MethodHead, path, nil)
		storeBlob(client, data)
	}
	require.True(t, proto.Equal(result, mustSucceed(client.ReadResult(action))(t)))
}

func testInstanceNames(t *testing.T, f *fixture) {
	client, data := f.dialGateway(0), reapitest.GenerateBlob(smallBytes)
	digest := storeBlob(client, data)
	require.Equal(t, data, mustSucceed(client.SelectInstance(instanceName+"/").ReadBlob(digest))(t))
	for _, other := range []string{bucketName, bucketName + "/team", instanceName + "/cas", bucketName + "/ünï code"} {
		require.Equal(t, "missing", describePresence(client.SelectInstance(other), digest), other)
		require.Equal(t, "present", describePresence(client.SelectInstance(other), storeBlob(client.SelectInstance(other), data)), other)
	}
	for _, invalid := range []string{"cache//bazel", "cache/blobs/x", "cache/" + strings.Repeat("x", 1000)} {
		requireCode(t, codes.InvalidArgument, "instance name", getError(client.SelectInstance(invalid).ReadCapabilities()))
	}

	unnamed := client.SelectInstance("")
	requireCode(t, codes.FailedPrecondition, `"bazel" does not exist`, getError(unnamed.ReadResult(digest)))
	f.NewClient("bazel")
	requireCode(t, codes.FailedPrecondition, "tenure rule set bazel/ bazel-cache", getError(unnamed.WriteBlob(data)))
	f.runCommand("rule set bazel/ bazel-cache")
	require.Equal(t, "present", describePresence(client.SelectInstance("bazel"), storeBlob(unnamed, data)))
	requireCode(t, codes.Unimplemented, "Execute", client.Connection.Invoke(client.Context, remote.Execution_Execute_FullMethodName, digest, digest))
}

// A client fills a batch up to the advertised size, and accepts responses of 4 MiB.
func testBatchSizes(t *testing.T, f *fixture) {
	const blobCount = 6000
	client := f.dialGateway(0)
	limit := mustSucceed(client.ReadCapabilities())(t).GetCacheCapabilities().GetMaxBatchTotalSizeBytes()
	blobs, digests := make([][]byte, blobCount), make([]*remote.Digest, blobCount)
	for index := range blobs {
		blobs[index] = reapitest.GenerateBlob(int(limit / blobCount))
		digests[index] = reapitest.ComputeDigest(blobs[index])
	}
	require.NoError(t, client.WriteBatch(blobs[blobCount/2:]...))
	missing := mustSucceed(client.FindMissing(append(digests, digests...)...))(t)
	require.Len(t, missing, blobCount)
	for index, digest := range missing {
		require.Equal(t, digests[index%(blobCount/2)].GetHash(), digest.GetHash())
	}
	require.NoError(t, client.WriteBatch(blobs...))
	responses := mustSucceed(client.ReadBatch(digests))(t)
	for index, data := range blobs {
		require.Equal(t, data, responses[index].GetData())
	}
	digests[0].SizeBytes = 17 << 20
	requireCode(t, codes.InvalidArgument, "split it", getError(client.ReadBatch(digests)))
	requireCode(t, codes.InvalidArgument, "the limit is", client.WriteBatch(make([]byte, 21<<20)))
}

func testBatching(t *testing.T, f *fixture) {
	const blobCount = 90
	blobs := make([][]byte, blobCount)
	for index := range blobs {
		blobs[index] = reapitest.GenerateBlob(smallBytes)
	}
	initialCount := f.sumMetric(config.RoleGateway, "gateway_appends_total")
	require.NoError(t, f.dialGateway(0).WriteBatch(blobs...))
	require.Less(t, f.sumMetric(config.RoleGateway, "gateway_appends_total")-initialCount, blobCount/10.0)
}

func testWrongBlob(t *testing.T, f *fixture) {
	client, data := f.dialGateway(0).SelectInstance("old"), reapitest.GenerateBlob(smallBytes)
	digest := reapitest.ComputeDigest(data)
	var response s3client.Response
	require.NoError(t, f.NewClient("old").Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "cas/" + digest.GetHash(), Body: data[1:]}, &response))
	f.runCommand("rule set old bazel-cache")
	require.Equal(t, "missing", describePresence(client, digest))
	requireCode(t, codes.FailedPrecondition, "tenure rule check", getError(client.WriteBlob(data)))
	require.NoError(t, client.WriteResult(generateDigest(), &remote.ActionResult{ExitCode: 1}))
	output, err := f.RunCommand("rule", "check", "old")
	require.Error(t, err)
	require.Equal(t, `"cas/`+digest.GetHash()+"\"\n", output)
}
