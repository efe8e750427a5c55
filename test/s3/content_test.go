package s3_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

func getBlobKey(content []byte) string { return fmt.Sprintf("cas/%x", sha256.Sum256(content)) }

func (f *fixture) setContentRule() {
	mustSucceed(f.RunCommand("rule", "set", *f.bucket+"/cas/", "content-addressed"))(f.t)
}

// blobWriter stores content under key, and returns the S3 error code or "OK".
type blobWriter func(f *fixture, key string, content []byte) string

func putWithMinio(options minio.PutObjectOptions) blobWriter {
	return func(f *fixture, key string, content []byte) string {
		_, err := f.newMinioClient(true).PutObject(f.t.Context(), *f.bucket, key, bytes.NewReader(content), int64(len(content)), options)
		if err == nil {
			return "OK"
		}
		return minio.ToErrorResponse(err).Code
	}
}

// putPlainly sends no signature. With hidesLength, the body has HTTP's chunked encoding.
func putPlainly(hidesLength bool) blobWriter {
	return func(f *fixture, key string, content []byte) string {
		var body io.Reader = bytes.NewReader(content)
		if hidesLength {
			body = io.MultiReader(body)
		}
		request := mustSucceed(http.NewRequestWithContext(f.t.Context(), http.MethodPut, "http://"+f.GetEndpoints()[1]+"/"+*f.bucket+"/"+key, body))(f.t)
		request.SetBasicAuth(f.Config.S3.AccessKey, f.Config.S3.SecretKey)
		response, err := http.DefaultClient.Do(request)
		require.NoError(f.t, err)
		defer response.Body.Close()
		text := mustSucceed(io.ReadAll(response.Body))(f.t)
		if bytes.Contains(text, []byte("<Code>BadDigest</Code>")) && response.StatusCode == http.StatusBadRequest {
			return "BadDigest"
		}
		return http.StatusText(response.StatusCode)
	}
}

var blobWriters = map[string]blobWriter{
	"signed payload":                 func(f *fixture, key string, content []byte) string { return getCode(f.putObject(key, content)) },
	"signed chunks":                  putWithMinio(minio.PutObjectOptions{}),
	"unsigned chunks with a SHA-256": putWithMinio(minio.PutObjectOptions{Checksum: minio.ChecksumSHA256, DisableContentSha256: true}),
	"unsigned payload":               putWithMinio(minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}),
	"plain HTTP":                     putPlainly(false),
	"plain HTTP without a length":    putPlainly(true),
	"copy": func(f *fixture, key string, content []byte) string {
		f.requirePut("source", content)
		return getCode(f.copyObject("source", key, nil))
	},
	"multipart": func(f *fixture, key string, content []byte) string {
		parts := slices.Collect(slices.Chunk(content, partBytes))
		return getCode(f.completeUpload(f.uploadParts(s3.CreateMultipartUploadInput{Key: &key, ChecksumAlgorithm: types.ChecksumAlgorithmSha256}, parts...)))
	},
}

func TestContentAddressedRule(t *testing.T) {
	scenarios := map[string]func(*testing.T, *fixture){"protection": testContentProtection}
	for name, writeBlob := range blobWriters {
		scenarios[name] = func(t *testing.T, f *fixture) {
			f.setContentRule()
			for _, size := range []int{100, 200_000, partBytes + 2} {
				content := generateContent(size, size)
				key := getBlobKey(content)
				require.Equal(t, "BadDigest", writeBlob(f, key, content[:size-1]), "a truncated blob of %d bytes", size)
				f.requireAbsent(key)
				require.Equal(t, "OK", writeBlob(f, key, content), size)
				require.Equal(t, "OK", writeBlob(f, key, content), "a repeat of %d bytes", size)
				require.Equal(t, "BadDigest", writeBlob(f, key, generateContent(size+1, size)), "another blob of %d bytes", size)
				f.requireContent(key, content)
			}
		}
	}
	runScenarios(t, scenarios)
}

func testContentProtection(t *testing.T, f *fixture) {
	document, poisoned := []byte(`{"a":1}`), getBlobKey([]byte("right"))
	key := getBlobKey(document)
	f.requirePut(poisoned, []byte("wrong"))
	f.setContentRule()
	runner, secret := f.createAccessKey("--write", *f.bucket)
	require.Equal(t, map[string]int{"OK": 8}, runConcurrently(8, func(index int) string {
		setContentType := func(input *s3.PutObjectInput) { input.ContentType = new(fmt.Sprint("text/", index)) }
		return getCode(runner.putThrough(runner.selectClient(index), key, document, setContentType))
	}))
	runner.requirePut(getBlobKey(nil), nil)
	runner.requirePut("outside", document)
	require.Equal(t, "PreconditionFailed", getCode(runner.putObject(key, document, setIfAbsent)))
	require.Equal(t, "AccessDenied", getCode(runner.putObject(key, []byte("other"), setIfMatch(formatETag(document)))))
	require.Equal(t, "AccessDenied", getCode(runner.deleteObject(key, "")))
	status, _, _ := f.sendPlain(*f.bucket+":"+secret, "PATCH", "/"+key, `[{"op":"remove","path":"/a"}]`, "Content-Type: application/json-patch+json",
		"Idempotency-Key: patch")
	require.Equal(t, http.StatusForbidden, status)
	for _, invalid := range []string{"cas/name", "cas/" + string(bytes.ToUpper([]byte(key[4:]))), "cas/x" + key[4:]} {
		require.Equal(t, "BadDigest", getCode(runner.putObject(invalid, document)), invalid)
		require.Equal(t, "BadDigest", getCode(runner.writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &invalid})),
			invalid)
	}
	f.requireContent(key, document)

	require.Equal(t, "AccessDenied", getCode(runner.putObject(poisoned, []byte("right"))))
	output, err := f.RunCommand("rule", "check", *f.bucket+"/cas/")
	require.Error(t, err)
	require.Contains(t, output, poisoned)
	require.NotContains(t, output, key)
	mustSucceed(f.deleteObject(poisoned, ""))(t)
	runner.requirePut(poisoned, []byte("right"))
	mustSucceed(f.RunCommand("rule", "check", *f.bucket+"/cas/"))(t)
}
