// Package restore tests the commands that read an archive, on clusters of real processes.
package restore

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
	"tenure/internal/object"
)

const (
	shardCount       = 4
	smallObjectCount = 40
)

// site is a cluster, its client and the environment of its commands.
type site struct {
	*clustertest.Cluster
	t           *testing.T
	client      *s3.Client
	environment []string
}

func createSite(t *testing.T, options localcluster.Options) *site {
	configure := options.Configure
	options.Gateways, options.Configure = 1, func(settings *config.Config) {
		if settings.Cluster.ShardCount = shardCount; configure != nil {
			configure(settings)
		}
	}
	cluster := clustertest.Create(t, options)
	return &site{Cluster: cluster, t: t, client: sdktest.NewClient(cluster, 0)}
}

func startSite(t *testing.T, buckets ...string) *site {
	s := createSite(t, localcluster.Options{MetadataServers: 2})
	s.StartAll()
	for _, bucket := range buckets {
		s.NewClient(bucket)
	}
	return s
}

func (s *site) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), s.Executable, arguments...)
	command.Env = append(append(os.Environ(), "TENURE_CONFIG="+s.ConfigPath), s.environment...)
	return command
}

// tryCommand returns the standard output and the standard error together.
func (s *site) tryCommand(arguments ...string) (string, error) {
	output, err := s.buildCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (s *site) runCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	require.NoError(s.t, err, output)
	return output
}

func (s *site) requireFailure(expected string, arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	require.Error(s.t, err, output)
	require.Contains(s.t, output, expected)
	return output
}

type listedPoint struct {
	Time           string
	Buckets        []string
	OmittedBuckets []string `json:"omitted_buckets"`
}

// createPoint stores a restore point in the archive that fromFlags name, and returns the newest one.
func (s *site) createPoint(fromFlags ...string) listedPoint {
	s.t.Helper()
	s.runCommand("backup", "create")
	var listing struct{ Points []listedPoint }
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(append([]string{"backup", "list", "--json"}, fromFlags...)...)), &listing))
	return listing.Points[len(listing.Points)-1]
}

func buildBody(seed string, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(body)
	return body
}

func (s *site) putObject(bucket, key string, body []byte, edits ...func(*s3.PutObjectInput)) *s3.PutObjectOutput {
	s.t.Helper()
	input := &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body)}
	for _, edit := range edits {
		edit(input)
	}
	output, err := s.client.PutObject(s.t.Context(), input)
	require.NoError(s.t, err)
	return output
}

func (s *site) deleteObject(bucket, key string) {
	s.t.Helper()
	_, err := s.client.DeleteObject(s.t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(s.t, err)
}

// uploadParts returns the request that completes the upload.
func (s *site) uploadParts(bucket, key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) *s3.CompleteMultipartUploadInput {
	s.t.Helper()
	upload, err := s.client.CreateMultipartUpload(s.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: kind, Metadata: map[string]string{"kind": "multipart"},
	})
	require.NoError(s.t, err)
	completion := &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{}}
	for index, size := range []int{object.MinPartBytes + 1, 1000} {
		number := aws.Int32(int32(index + 1))
		part, err := s.client.UploadPart(s.t.Context(), &s3.UploadPartInput{
			Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, ChecksumAlgorithm: algorithm, Body: bytes.NewReader(buildBody(key, size)),
		})
		require.NoError(s.t, err)
		completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts, types.CompletedPart{
			PartNumber: number, ETag: part.ETag, ChecksumSHA256: part.ChecksumSHA256, ChecksumCRC64NVME: part.ChecksumCRC64NVME,
		})
	}
	return completion
}

// writeObjects stores every kind of object under "tree/", and one on each side of that prefix.
func (s *site) writeObjects(bucket string) {
	s.t.Helper()
	for index := range smallObjectCount {
		s.putObject(bucket, fmt.Sprintf("tree/small/%d", index), buildBody(fmt.Sprint(index), 1+index*300))
	}
	for key, size := range map[string]int{"tree.": 1, "tree0": 1, "tree/empty": 0, "tree/a b+c&é%20\"": 10, "tree/large": 9 << 20} {
		s.putObject(bucket, key, buildBody(key, size))
	}
	s.putObject(bucket, "tree/headers", []byte("{}"), func(input *s3.PutObjectInput) {
		input.ContentType, input.CacheControl, input.ContentDisposition = aws.String("application/json"), aws.String("no-cache"), aws.String("inline")
		input.Metadata, input.ChecksumAlgorithm = map[string]string{"build": "41"}, types.ChecksumAlgorithmSha256
	})
	for _, completion := range []*s3.CompleteMultipartUploadInput{
		s.uploadParts(bucket, "tree/composite", types.ChecksumAlgorithmSha256, types.ChecksumTypeComposite),
		s.uploadParts(bucket, "tree/full", types.ChecksumAlgorithmCrc64nvme, types.ChecksumTypeFullObject),
	} {
		_, err := s.client.CompleteMultipartUpload(s.t.Context(), completion)
		require.NoError(s.t, err)
	}
}

// objectState is everything that a client can read of an object.
type objectState struct {
	ETag, BodyHash, Headers, Attributes, LastModified string
}

func (s *site) readObjects(bucket, prefix string) map[string]objectState {
	s.t.Helper()
	listing, err := s.client.ListObjectsV2(s.t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix})
	require.NoError(s.t, err)
	states := map[string]objectState{}
	for _, listed := range listing.Contents {
		download, err := s.client.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: listed.Key})
		require.NoError(s.t, err)
		hash := sha256.New()
		_, err = io.Copy(hash, download.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, download.Body.Close())
		attributes, err := s.client.GetObjectAttributes(s.t.Context(), &s3.GetObjectAttributesInput{
			Bucket: &bucket, Key: listed.Key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum, types.ObjectAttributesObjectParts},
		})
		require.NoError(s.t, err)
		states[*listed.Key] = objectState{
			ETag: *download.ETag, BodyHash: fmt.Sprintf("%x", hash.Sum(nil)), LastModified: listed.LastModified.String(),
			Headers:    s.encodeJSON(download.ContentType, download.CacheControl, download.ContentDisposition, download.Metadata),
			Attributes: s.encodeJSON(attributes.Checksum, attributes.ObjectParts),
		}
	}
	return states
}

// readContents is readObjects without the times.
func (s *site) readContents(bucket, prefix string) map[string]objectState {
	s.t.Helper()
	states := s.readObjects(bucket, prefix)
	for key, state := range states {
		state.LastModified = ""
		states[key] = state
	}
	return states
}

func (s *site) encodeJSON(values ...any) string {
	encoded, err := json.Marshal(values)
	require.NoError(s.t, err)
	return string(encoded)
}

// editFiles replaces each file of the archive in directory under prefix by the result of edit, and returns a function that undoes that.
func editFiles(t *testing.T, directory, prefix string, edit func([]byte) []byte) (undo func()) {
	paths, err := filepath.Glob(filepath.Join(directory, prefix, "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	originals := map[string][]byte{}
	for _, path := range paths {
		originals[path], err = os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, edit(bytes.Clone(originals[path])), 0o600))
	}
	return func() {
		for path, content := range originals {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

// damageBody returns an edit that flips a bit of the body that starts like body.
func damageBody(body []byte) func([]byte) []byte {
	return func(content []byte) []byte {
		if offset := bytes.Index(content, body[:32]); offset >= 0 {
			content[offset] ^= 1
		}
		return content
	}
}
