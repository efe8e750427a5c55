package restore

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/tools/s3client"
)

var checksumAlgorithms = []types.ChecksumAlgorithm{
	"", types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmCrc32c, types.ChecksumAlgorithmCrc64nvme, types.ChecksumAlgorithmSha1, types.ChecksumAlgorithmSha256,
}

// objectGenerator writes JSON documents to the bucket "registry" by random sequences of requests.
type objectGenerator struct {
	*site
	random *rand.Rand
	// isPatched has the keys whose ETag may be opaque.
	isPatched map[string]bool
}

func (g objectGenerator) drawAlgorithm() types.ChecksumAlgorithm {
	return checksumAlgorithms[g.random.IntN(len(checksumAlgorithms))]
}

func (g objectGenerator) putDocument(key string) {
	delete(g.isPatched, key)
	body := fmt.Appendf(nil, `{"value":%d}`, g.random.Int32())
	g.putObject("registry", key, body, func(input *s3.PutObjectInput) { input.ChecksumAlgorithm = g.drawAlgorithm() })
}

// uploadDocument makes the key's present version the only part of an upload.
func (g objectGenerator) uploadDocument(key string) {
	delete(g.isPatched, key)
	ctx, bucket, algorithm, kind := g.t.Context(), aws.String("registry"), g.drawAlgorithm(), types.ChecksumType("")
	if algorithm == types.ChecksumAlgorithmCrc32 {
		kind = types.ChecksumTypeFullObject
	}
	upload, err := g.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: kind})
	require.NoError(g.t, err)
	part, err := g.client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(3), CopySource: aws.String("registry/" + key),
	})
	require.NoError(g.t, err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(3), ETag: part.CopyPartResult.ETag}}}
	_, err = g.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts})
	require.NoError(g.t, err)
}

func (s *site) copyObject(sourceKey, key string, algorithm types.ChecksumAlgorithm) {
	_, err := s.client.CopyObject(s.t.Context(), &s3.CopyObjectInput{
		Bucket: aws.String("registry"), Key: &key, CopySource: aws.String("registry/" + sourceKey), ChecksumAlgorithm: algorithm,
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"source": sourceKey},
	})
	require.NoError(s.t, err)
}

func (g objectGenerator) patchDocument(key string) {
	g.isPatched[key] = true
	response := g.sendRequest("registry", s3client.Request{
		Method: http.MethodPatch, Key: key, Headers: map[string]string{"content-type": "application/json-patch+json"},
		Body: fmt.Appendf(nil, `[{"op":"replace","path":"/value","value":%d}]`, g.random.Int32()),
	})
	require.Equal(g.t, http.StatusOK, response.Status)
}

func (g objectGenerator) writeDocuments(keyCount int) {
	copyOntoItself := func(key string) { g.copyObject(key, key, g.drawAlgorithm()) }
	copyAside := func(key string) { g.copyObject(key, key+"-copy", g.drawAlgorithm()) }
	steps := []func(string){g.putDocument, g.uploadDocument, g.uploadDocument, copyOntoItself, copyOntoItself, copyAside, g.patchDocument}
	for index := range keyCount {
		key := fmt.Sprint("documents/", index)
		g.putDocument(key)
		for range g.random.IntN(5) {
			steps[g.random.IntN(len(steps))](key)
		}
	}
}

// Bug 1337.
func TestEveryKindOfObjectSurvivesBothRestores(t *testing.T) {
	t.Parallel()
	original, directory := startSite(t, "registry"), t.TempDir()
	generator := objectGenerator{original, rand.New(rand.NewPCG(1, 1)), map[string]bool{}}
	generator.writeDocuments(100)
	_, err := original.client.CompleteMultipartUpload(t.Context(), original.uploadParts("registry", "rewritten", types.ChecksumAlgorithmSha256, ""))
	require.NoError(t, err)
	original.copyObject("rewritten", "rewritten", types.ChecksumAlgorithmSha1)
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	expected := original.readObjects("registry", "")

	original.runCommand("backup", "restore", "--at", "latest", "registry", "--to-bucket", "copy")
	copies := original.readObjects("copy", "")
	require.Len(t, copies, len(expected))
	for key, actual := range copies {
		if actual.LastModified = expected[key].LastModified; generator.isPatched[key] {
			actual.ETag = expected[key].ETag
		}
		require.Equal(t, expected[key], actual, key)
	}
	original.KillAll()

	restored := createReplacement(original, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	restored.runCommand("restore", "--from", directory)
	require.Equal(t, expected, restored.readObjects("registry", ""))
}
