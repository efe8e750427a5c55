package bazel_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tenure/internal/gateway/reapi/reapitest"
)

const (
	plainKind = "blobs"
	zstdKind  = "compressed-blobs/zstd"
	// smallBytes fits one message, mediumBytes joins a batch of the store after several, and largeBytes is streamed.
	smallBytes, mediumBytes, largeBytes = 1000, 100_000, 3_000_000
)

// probe is one question to a cache.
type probe struct {
	name string
	ask  func(*reapitest.Client) string
	// expected is Tenure's answer. peerAnswer is that of bazel-remote 2.6.4, if it differs.
	expected, peerAnswer string
}

type batchEntry = remote.BatchUpdateBlobsRequest_Request

func formatCode(err error) string { return status.Code(err).String() }

// storeBlob panics if the upload fails, which any of the probes of uploads explains.
func storeBlob(c *reapitest.Client, data []byte) *remote.Digest {
	if _, err := c.WriteBlob(data); err != nil {
		panic(err)
	}
	return reapitest.ComputeDigest(data)
}

func generateDigest() *remote.Digest {
	return reapitest.ComputeDigest(reapitest.GenerateBlob(smallBytes))
}

func describePresence(c *reapitest.Client, digest *remote.Digest) string {
	switch missing, err := c.FindMissing(digest); {
	case err != nil:
		return formatCode(err)
	case len(missing) > 0:
		return "missing"
	}
	return "present"
}

func describeData(expected, actual []byte, err error) string {
	if err != nil {
		return formatCode(err)
	}
	return map[bool]string{true: "equal", false: "different"}[bytes.Equal(expected, actual)]
}

// describeUpload sends sent as the content of data, and names the committed size.
func describeUpload(c *reapitest.Client, kind string, data, sent []byte) string {
	digest := reapitest.ComputeDigest(data)
	size, err := c.WriteResource(c.FormatWriteName(kind, digest), sent)
	answer := fmt.Sprint(size)
	if err != nil {
		answer = formatCode(err)
	} else if size == int64(len(sent)) {
		answer = "sent size"
	}
	stored, err := c.ReadBlob(digest)
	return answer + ", " + describeData(data, stored, err)
}

// listUploadProbes covers verification, duplicates and committed sizes, with blobs of size.
func listUploadProbes(size int) []probe {
	upload := func(kind string, isDuplicate bool, encode func(data []byte) []byte) func(*reapitest.Client) string {
		return func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(size)
			if isDuplicate {
				storeBlob(c, data)
			}
			return describeUpload(c, kind, data, encode(data))
		}
	}
	corrupt := func(data []byte) []byte { return append(bytes.Clone(data[1:]), ^data[size-1]) }
	const refused, peerRefused = "InvalidArgument, NotFound", "Unknown, NotFound"
	return []probe{
		{"upload", upload(plainKind, false, bytes.Clone), "sent size, equal", ""},
		{"compressed upload", upload(zstdKind, false, reapitest.Compress), "sent size, equal", ""},
		{"upload of two frames", upload(zstdKind, false, func(data []byte) []byte {
			return append(reapitest.Compress(data[:size/2]), reapitest.Compress(data[size/2:])...)
		}), "sent size, equal", ""},
		{"duplicate", upload(plainKind, true, bytes.Clone), "sent size, equal", ""},
		{"compressed duplicate", upload(zstdKind, true, reapitest.Compress), "sent size, equal", "-1, equal"},
		{"wrong bytes", upload(plainKind, false, corrupt), refused, peerRefused},
		{"too few bytes", upload(plainKind, false, func(data []byte) []byte { return data[1:] }), refused, peerRefused},
		{"too many bytes", upload(plainKind, false, func(data []byte) []byte { return append(data, 0) }), refused, "OutOfRange, NotFound"},
		{"wrong compressed bytes", upload(zstdKind, false, func(data []byte) []byte { return reapitest.Compress(corrupt(data)) }), refused, peerRefused},
		{"no zstd", upload(zstdKind, false, bytes.Clone), refused, peerRefused},
		{"truncated zstd", upload(zstdKind, false, func(data []byte) []byte { return reapitest.Compress(data)[:size/4] }), refused, peerRefused},
		{"zstd beyond the size", upload(zstdKind, false, func(data []byte) []byte { return reapitest.Compress(append(data, 0)) }), refused, peerRefused},
	}
}

// listDownloadProbes covers offsets and limits, with blobs of size.
func listDownloadProbes(size int64) []probe {
	download := func(kind string, offset, limit int64) func(*reapitest.Client) string {
		return func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(int(size))
			actual, err := c.ReadResource(c.FormatReadName(kind, storeBlob(c, data)), offset, limit)
			if err == nil && kind == zstdKind {
				actual, err = reapitest.Decompress(actual)
			}
			if data = data[min(max(offset, 0), size):]; limit > 0 {
				data = data[:min(limit, int64(len(data)))]
			}
			return describeData(data, actual, err)
		}
	}
	return []probe{
		{"offset", download(plainKind, 7, 0), "equal", ""},
		{"offset and limit", download(plainKind, 7, size/2), "equal", "OutOfRange"},
		{"limit beyond the end", download(plainKind, 7, 2*size), "equal", ""},
		{"offset at the end", download(plainKind, size, 0), "equal", "InvalidArgument"},
		{"offset beyond the end", download(plainKind, size+1, 0), "OutOfRange", ""},
		{"negative offset", download(plainKind, -1, 0), "OutOfRange", "InvalidArgument"},
		{"negative limit", download(plainKind, 0, -1), "InvalidArgument", "OutOfRange"},
		{"compressed", download(zstdKind, 0, 0), "equal", ""},
		{"compressed with an uncompressed offset", download(zstdKind, size*3/4, 0), "equal", ""},
		{"compressed with a limit", download(zstdKind, 0, 10), "InvalidArgument", ""},
		{"wrong size", func(c *reapitest.Client) string {
			digest := storeBlob(c, reapitest.GenerateBlob(int(size)))
			digest.SizeBytes--
			return describePresence(c, digest) + ", " + formatCode(getError(c.ReadBlob(digest)))
		}, "missing, NotFound", ""},
	}
}

func listStreamProbes() []probe {
	send := func(kind string, build func(name string, data []byte) []*bytestream.WriteRequest) func(*reapitest.Client) string {
		return func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(smallBytes)
			digest := reapitest.ComputeDigest(data)
			return formatCode(getError(c.SendRequests(build(c.FormatWriteName(kind, digest), data)...))) + ", " + describePresence(c, digest)
		}
	}
	query := func(c *reapitest.Client, digest *remote.Digest) string {
		response, err := c.QueryWriteStatus(c.Context, &bytestream.QueryWriteStatusRequest{ResourceName: c.FormatWriteName(plainKind, digest)})
		return fmt.Sprint(formatCode(err), " ", response.GetCommittedSize(), response.GetComplete())
	}
	type requests = []*bytestream.WriteRequest
	return []probe{
		{"separate finish_write", send(plainKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name, Data: data}, {WriteOffset: smallBytes, FinishWrite: true}}
		}), "OK, present", ""},
		{"metadata after the size", send(plainKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name + "/out/lib.a", Data: data, FinishWrite: true}}
		}), "OK, present", ""},
		{"no finish_write", send(plainKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name, Data: data}}
		}), "InvalidArgument, missing", "OK, present"},
		{"resumed upload", send(plainKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name, WriteOffset: 5, Data: data[5:], FinishWrite: true}}
		}), "InvalidArgument, missing", "Unknown, missing"},
		{"changed name", send(plainKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name, Data: data[:5]}, {ResourceName: name + "0", WriteOffset: 5, Data: data[5:], FinishWrite: true}}
		}), "InvalidArgument, missing", ""},
		{"later offsets count compressed bytes", send(zstdKind, func(name string, data []byte) requests {
			first := reapitest.Compress(data[:900])
			return requests{{ResourceName: name, Data: first}, {WriteOffset: int64(len(first)), Data: reapitest.Compress(data[900:]), FinishWrite: true}}
		}), "OK, present", ""},
		{"later offset in uncompressed bytes", send(zstdKind, func(name string, data []byte) requests {
			return requests{{ResourceName: name, Data: reapitest.Compress(data[:900])}, {WriteOffset: 900, Data: reapitest.Compress(data[900:]), FinishWrite: true}}
		}), "InvalidArgument, missing", "OK, present"},
		{"unfinished duplicate", func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(mediumBytes)
			size, err := c.SendRequests(&bytestream.WriteRequest{ResourceName: c.FormatWriteName(plainKind, storeBlob(c, data)), Data: data[:5]})
			return fmt.Sprint(formatCode(err), " ", size)
		}, "InvalidArgument 0", "OK 100000"},
		{"status of a stored blob", func(c *reapitest.Client) string { return query(c, storeBlob(c, reapitest.GenerateBlob(50))) }, "OK 50 true", ""},
		{"status of an absent blob", func(c *reapitest.Client) string { return query(c, generateDigest()) }, "OK 0 false", ""},
		{"empty blob", func(c *reapitest.Client) string {
			digest := reapitest.ComputeDigest(nil)
			data, err := c.ReadBlob(digest)
			return describePresence(c, digest) + ", " + describeData(nil, data, err) + ", " + describeUpload(c, zstdKind, nil, reapitest.Compress(nil))
		}, "present, equal, sent size, equal", "present, equal, -1, equal"},
		{"BLAKE3 in a name", func(c *reapitest.Client) string {
			return formatCode(getError(c.ReadResource(c.FormatReadName("blobs/blake3", generateDigest()), 0, 0)))
		}, "InvalidArgument", ""},
		{"SHA256 in a name", func(c *reapitest.Client) string {
			return formatCode(getError(c.ReadResource(c.FormatReadName("blobs/sha256", generateDigest()), 0, 0)))
		}, "InvalidArgument", ""},
		{"other compressor", func(c *reapitest.Client) string {
			return formatCode(getError(c.ReadResource(c.FormatReadName("compressed-blobs/deflate", generateDigest()), 0, 0)))
		}, "InvalidArgument", ""},
	}
}

func listBatchProbes() []probe {
	return []probe{
		{"capabilities", func(c *reapitest.Client) string {
			all, err := c.ReadCapabilities()
			cache := all.GetCacheCapabilities()
			return fmt.Sprint(formatCode(err), " ", all.GetLowApiVersion().GetMajor(), all.GetLowApiVersion().GetMinor(), all.GetHighApiVersion().GetMajor(),
				all.GetHighApiVersion().GetMinor(), cache.GetDigestFunctions(), cache.GetSupportedCompressors(), cache.GetSupportedBatchUpdateCompressors(),
				cache.GetActionCacheUpdateCapabilities().GetUpdateEnabled(), all.GetExecutionCapabilities().GetExecEnabled())
		}, "OK 2 0 2 3 [SHA256] [ZSTD] [ZSTD] true false", ""},
		{"errors are per entry", func(c *reapitest.Client) string {
			data, other := reapitest.GenerateBlob(smallBytes), reapitest.GenerateBlob(largeBytes)
			digest, wrong := reapitest.ComputeDigest(data), generateDigest()
			results, err := c.UpdateEntries(&batchEntry{Digest: digest, Data: data}, &batchEntry{Digest: wrong, Data: data}, &batchEntry{Digest: digest, Data: data},
				&batchEntry{Digest: reapitest.ComputeDigest(other), Data: reapitest.Compress(other), Compressor: remote.Compressor_ZSTD},
				&batchEntry{Digest: wrong, Data: data, Compressor: remote.Compressor_ZSTD}, &batchEntry{Digest: reapitest.ComputeDigest(nil)})
			return fmt.Sprint(formatCode(err), results, describePresence(c, wrong), " ", describePresence(c, reapitest.ComputeDigest(other)))
		}, "OK[OK InvalidArgument OK OK InvalidArgument OK]missing present", "OK[OK Unknown OK OK Unknown OK]missing present"},
		{"batch read", func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(mediumBytes)
			responses, err := c.ReadBatch([]*remote.Digest{storeBlob(c, data), generateDigest(), reapitest.ComputeDigest(nil)})
			if err != nil {
				return formatCode(err)
			}
			return fmt.Sprint(describeData(data, responses[0].GetData(), nil), " ", codes.Code(responses[1].GetStatus().GetCode()),
				codes.Code(responses[2].GetStatus().GetCode()))
		}, "equal NotFound OK", ""},
		{"compressed batch read", func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(mediumBytes)
			responses, err := c.ReadBatch([]*remote.Digest{storeBlob(c, data), storeBlob(c, reapitest.GenerateBlob(40))}, remote.Compressor_ZSTD)
			if err != nil {
				return formatCode(err)
			}
			actual, err := reapitest.Decompress(responses[0].GetData())
			return fmt.Sprint(describeData(data, actual, err), " ", responses[0].GetCompressor(), responses[1].GetCompressor())
		}, "equal ZSTD IDENTITY", "equal ZSTD ZSTD"},
		{"upper-case hash", func(c *reapitest.Client) string {
			return describePresence(c, &remote.Digest{Hash: strings.Repeat("A", 64), SizeBytes: 1})
		}, "InvalidArgument", ""},
		{"size 0 of another hash", func(c *reapitest.Client) string {
			return describePresence(c, &remote.Digest{Hash: generateDigest().GetHash()})
		}, "InvalidArgument", ""},
		{"BLAKE3 in a request", func(c *reapitest.Client) string {
			return formatCode(getError(c.FindMissingBlobs(c.Context, &remote.FindMissingBlobsRequest{
				InstanceName: c.Instance, BlobDigests: []*remote.Digest{generateDigest()}, DigestFunction: remote.DigestFunction_BLAKE3,
			})))
		}, "InvalidArgument", "OK"},
		{"tree", func(c *reapitest.Client) string {
			leaf := storeBlob(c, reapitest.EncodeMessage(&remote.Directory{Files: []*remote.FileNode{{Name: "file", Digest: generateDigest()}}}))
			root := &remote.Directory{Directories: []*remote.DirectoryNode{{Name: "absent", Digest: generateDigest()}, {Name: "leaf", Digest: leaf}}}
			return describeTree(c, &remote.GetTreeRequest{RootDigest: storeBlob(c, reapitest.EncodeMessage(root))})
		}, "2/ OK", ""},
		{"absent tree", func(c *reapitest.Client) string {
			return describeTree(c, &remote.GetTreeRequest{RootDigest: generateDigest()})
		}, "NotFound", ""},
		{"pages of a tree", func(c *reapitest.Client) string {
			root := generateDigest()
			for range 5 {
				root = storeBlob(c, reapitest.EncodeMessage(&remote.Directory{Directories: []*remote.DirectoryNode{{Name: "child", Digest: root}}}))
			}
			return describeTree(c, &remote.GetTreeRequest{RootDigest: root, PageSize: 2}) + ", " +
				describeTree(c, &remote.GetTreeRequest{RootDigest: root, PageToken: "2"})
		}, "2/2 2/4 1/ OK, 3/ OK", "5/ OK, 5/ OK"},
	}
}

// describeTree returns the number of directories and the token of each page.
func describeTree(c *reapitest.Client, request *remote.GetTreeRequest) (answer string) {
	request.InstanceName = c.Instance
	stream, err := c.GetTree(c.Context, request)
	for err == nil {
		var page *remote.GetTreeResponse
		if page, err = stream.Recv(); err == nil {
			answer += fmt.Sprintf("%d/%s ", len(page.GetDirectories()), page.GetNextPageToken())
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return answer + formatCode(err)
}

// blobRoles are the fields through which an action result can name a blob.
var blobRoles = []string{
	"file", "stdout", "stderr", "tree", "root file of a tree", "nested file of a tree", "directory", "subdirectory", "file of a subdirectory",
}

// buildResult returns a new result, and its blobs by role.
func buildResult() (*remote.ActionResult, map[string][]byte) {
	blobs := map[string][]byte{}
	addBlob := func(role string, data []byte) *remote.Digest {
		blobs[role] = data
		return reapitest.ComputeDigest(data)
	}
	addFile := func(role string) []*remote.FileNode {
		return []*remote.FileNode{{Name: "empty", Digest: reapitest.ComputeDigest(nil)}, {Name: "file", Digest: addBlob(role, reapitest.GenerateBlob(smallBytes))}}
	}
	child := &remote.Directory{Files: addFile("nested file of a tree")}
	tree := &remote.Tree{Children: []*remote.Directory{child}, Root: &remote.Directory{
		Files: addFile("root file of a tree"), Directories: []*remote.DirectoryNode{{Name: "child", Digest: reapitest.ComputeDigest(reapitest.EncodeMessage(child))}},
	}}
	subdirectory := addBlob("subdirectory", reapitest.EncodeMessage(&remote.Directory{Files: addFile("file of a subdirectory")}))
	directory := &remote.Directory{Directories: []*remote.DirectoryNode{{Name: "child", Digest: subdirectory}}}
	return &remote.ActionResult{
		OutputFiles:  []*remote.OutputFile{{Path: "file", Digest: addBlob("file", reapitest.GenerateBlob(smallBytes))}},
		StdoutDigest: addBlob("stdout", reapitest.GenerateBlob(100)), StderrDigest: addBlob("stderr", reapitest.GenerateBlob(100)),
		OutputDirectories: []*remote.OutputDirectory{{
			Path: "tree", TreeDigest: addBlob("tree", reapitest.EncodeMessage(tree)), RootDirectoryDigest: addBlob("directory", reapitest.EncodeMessage(directory)),
		}},
	}, blobs
}

func listActionProbes() (probes []probe) {
	roundTrip := func(c *reapitest.Client, result *remote.ActionResult) string {
		action := generateDigest()
		return formatCode(c.WriteResult(action, result)) + ", " + formatCode(getError(c.ReadResult(action)))
	}
	for _, absentRole := range blobRoles {
		added := probe{name: "result without its " + absentRole, expected: "OK, NotFound, OK", ask: func(c *reapitest.Client) string {
			result, blobs := buildResult()
			for role, data := range blobs {
				if role != absentRole {
					storeBlob(c, data)
				}
			}
			action := generateDigest()
			answer := formatCode(c.WriteResult(action, result)) + ", " + formatCode(getError(c.ReadResult(action)))
			storeBlob(c, blobs[absentRole])
			return answer + ", " + formatCode(getError(c.ReadResult(action)))
		}}
		if strings.Contains(absentRole, "directory") {
			added.peerAnswer = "OK, OK, OK"
		}
		probes = append(probes, added)
	}
	return append(probes,
		probe{"absent result", func(c *reapitest.Client) string { return formatCode(getError(c.ReadResult(generateDigest()))) }, "NotFound", ""},
		probe{"empty result", func(c *reapitest.Client) string { return roundTrip(c, &remote.ActionResult{}) }, "OK, OK", ""},
		probe{"no result", func(c *reapitest.Client) string { return roundTrip(c, nil) }, "InvalidArgument, NotFound", "Unknown, NotFound"},
		probe{"output without a digest", func(c *reapitest.Client) string {
			return roundTrip(c, &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "file"}}})
		}, "InvalidArgument, NotFound", "Unknown, NotFound"},
		probe{"tree that is no Tree", func(c *reapitest.Client) string {
			tree := storeBlob(c, append([]byte{0}, reapitest.GenerateBlob(50)...))
			return roundTrip(c, &remote.ActionResult{OutputDirectories: []*remote.OutputDirectory{{Path: "tree", TreeDigest: tree}}})
		}, "OK, NotFound", "OK, Unknown"},
		probe{"inline output", func(c *reapitest.Client) string {
			data := reapitest.GenerateBlob(100)
			digest := reapitest.ComputeDigest(data)
			return roundTrip(c, &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "file", Digest: digest, Contents: data}}}) + ", " +
				describePresence(c, digest)
		}, "OK, OK, present", ""},
		probe{"result of 7 MB", func(c *reapitest.Client) string {
			result, digest := new(remote.ActionResult), storeBlob(c, reapitest.GenerateBlob(100))
			for number := range 40_000 {
				result.OutputFiles = append(result.OutputFiles, &remote.OutputFile{Path: fmt.Sprintf("%0100d", number), Digest: digest})
			}
			return roundTrip(c, result)
		}, "OK, OK", "ResourceExhausted, NotFound"},
	)
}

// listProbes returns the probes by the name of their group.
func listProbes() map[string][]probe {
	groups := map[string][]probe{"streams": listStreamProbes(), "batches": listBatchProbes(), "actions": listActionProbes()}
	for _, size := range []int{smallBytes, mediumBytes, largeBytes} {
		groups[fmt.Sprint("uploads of ", size)], groups[fmt.Sprint("downloads of ", size)] = listUploadProbes(size), listDownloadProbes(int64(size))
	}
	return groups
}
