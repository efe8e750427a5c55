package s3_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

func readAccessLog(t *testing.T, path string) (text string, entries []map[string]any) {
	text = string(mustSucceed(os.ReadFile(path))(t))
	for line := range strings.Lines(text) {
		var entry map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
		entries = append(entries, entry)
	}
	return text, entries
}

func TestAccessLog(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := newFixture(t, startCluster(t, func(settings *config.Config) { settings.S3.AccessLogDirectory = directory }))
	gateway, path := f.GetProcesses(config.RoleGateway)[0], filepath.Join(directory, "gateway-1.jsonl")
	runner, secret := f.createAccessKey("--write", *f.bucket)
	const key = "a\"\n\x1b[2Jé"
	created := mustSucceed(runner.putObject(key, []byte("content"), setIfAbsent))(t)
	requestID, _ := awsmiddleware.GetRequestIDMetadata(created.ResultMetadata)
	require.Equal(t, "PreconditionFailed", getCode(runner.putObject(key, nil, setIfMatch("stale"))))
	presigned := f.presignPut("presigned")
	sendHTTP(t, "PUT", presigned.String(), "body")
	f.sendPlain(*f.bucket+":"+secret, "GET", "/presigned", "")
	f.sendPlain(secret+":"+*f.bucket, "GET", "/presigned", "")
	f.sendPlain("", "GET", "/presigned", "")
	mustSucceed(runner.writer.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("presigned")}}}}))(t)
	expected := []map[string]any{
		{"operation": "CreateBucket", "key_id": f.Config.S3.AccessKey, "bucket": *f.bucket, "status": 200.0},
		{
			"operation": "PutObject", "key_id": *f.bucket, "authentication": "signature", "key": key, "if_none_match": "*", "status": 200.0,
			"etag": strings.Trim(*created.ETag, `"`), "bytes": 7.0, "request_id": requestID,
		},
		{"operation": "PutObject", "if_match": "stale", "status": 412.0, "error": "PreconditionFailed", "etag": nil},
		{"operation": "PutObject", "authentication": "presigned", "key": "presigned", "status": 200.0},
		{"operation": "GetObject", "authentication": "basic", "key_id": *f.bucket, "status": 200.0, "bytes": 4.0},
		{"operation": "GetObject", "authentication": "basic", "key_id": nil, "status": 401.0},
		{"operation": "GetObject", "authentication": "anonymous", "key": "presigned", "status": 401.0},
		{"operation": "DeleteObjects", "key": "presigned", "status": 204.0},
		{"operation": "DeleteObjects", "key": nil, "status": 200.0},
	}
	require.Eventually(t, func() bool {
		_, _, metrics := sendHTTP(t, "GET", "http://"+gateway.MonitoringAddress+"/metrics", "")
		return strings.Contains(metrics, fmt.Sprintf("tenure_s3_access_log_lines_total %d\n", len(expected)))
	}, time.Minute, 10*time.Millisecond)
	text, entries := readAccessLog(t, path)
	require.Len(t, entries, len(expected))
	for index, members := range expected {
		for name, value := range members {
			require.Equal(t, value, entries[index][name], "member %s of %v", name, entries[index])
		}
		require.WithinDuration(t, time.Now(), mustSucceed(time.Parse(time.RFC3339, entries[index]["time"].(string)))(t), time.Hour)
		require.Regexp(t, `^127\.[0-9.]+:[0-9]+$`, entries[index]["address"])
	}
	require.NotEmpty(t, entries[1]["idempotency_key"])
	for _, value := range []string{secret, f.Config.S3.SecretKey, presigned.Query().Get("X-Amz-Signature"), base64.StdEncoding.EncodeToString([]byte(*f.bucket + ":" + secret))} {
		require.NotContains(t, text, value)
	}

	// A rotation renames the file and sends SIGHUP. A stop writes the last lines.
	require.NoError(t, os.Rename(path, path+".1"))
	require.NoError(t, syscall.Kill(gateway.GetPID(), syscall.SIGHUP))
	require.Eventually(t, func() bool { _, err := os.Stat(path); return err == nil }, time.Minute, 10*time.Millisecond)
	f.requirePut("last", nil)
	require.NoError(t, gateway.Terminate(time.Minute))
	_, entries = readAccessLog(t, path)
	require.Len(t, entries, 1)
	require.Equal(t, "last", entries[0]["key"])
}
