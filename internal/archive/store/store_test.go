package store_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/platform/buffer"
)

func TestMemoryKeepsTheContract(t *testing.T) { storetest.CheckContract(t, storetest.NewMemory()) }

func TestDirectoryKeepsTheContract(t *testing.T) {
	created, err := store.Create(store.Location{URL: filepath.Join(t.TempDir(), "new", "archive")})
	require.NoError(t, err)
	storetest.CheckContract(t, created)
}

func TestDirectoryStoresAlignedPartsAmongOthers(t *testing.T) {
	opened, err := store.Open(store.Location{URL: t.TempDir()})
	require.NoError(t, err)
	const partBytes = 1 << 20
	content := buffer.AllocateZeros(2 * partBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	aligned, unaligned, short := content[:partBytes], content[1:partBytes+1], content[:100]
	for index, parts := range [][][]byte{{aligned, content[partBytes:], short}, {aligned, short, aligned}, {nil, aligned, unaligned}} {
		name := fmt.Sprint("packs/", index)
		require.NoError(t, opened.Put(name, parts...))
		expected := slices.Concat(parts...)
		actual, err := opened.Get(name, 0, int64(len(expected)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestAbsentDirectoryIsNeitherEmptyNorCreated(t *testing.T) {
	root := filepath.Join(t.TempDir(), "unmounted")
	opened, err := store.Open(store.Location{URL: root})
	require.NoError(t, err)
	require.ErrorIs(t, opened.Put("a/b"), fs.ErrNotExist)
	require.ErrorIs(t, opened.Delete("a/b"), fs.ErrNotExist)
	_, _, err = opened.List("a/", "")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = opened.Get("a/b", 0, 0)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NotErrorIs(t, err, store.ErrNotFound)
	require.NoDirExists(t, root)
}

func TestPutDeletesOnlyAbandonedFiles(t *testing.T) {
	root := t.TempDir()
	abandoned, recent := filepath.Join(root, ".incomplete", "1"), filepath.Join(root, ".incomplete", "2")
	require.NoError(t, os.Mkdir(filepath.Dir(abandoned), 0o700))
	require.NoError(t, os.WriteFile(abandoned, nil, 0o600))
	require.NoError(t, os.WriteFile(recent, nil, 0o600))
	require.NoError(t, os.Chtimes(abandoned, time.Time{}, time.Now().Add(-2*time.Hour)))
	opened, err := store.Open(store.Location{URL: root})
	require.NoError(t, err)
	require.NoError(t, opened.Put("a"))
	require.NoFileExists(t, abandoned)
	require.FileExists(t, recent)
}

func TestVisitFilesReadsEveryPage(t *testing.T) {
	root, memory := t.TempDir(), storetest.NewMemory()
	var expected []store.File
	for index := range 2000 {
		// The first page ends within a subdirectory. In the order of names, "a-1/" precedes "a-10".
		name := fmt.Sprintf([]string{"a-%d/b/%04d", "a-%d0%04d"}[index%800/600], index/800, index)
		expected = append(expected, store.File{Name: name})
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, memory.Put(expected[index].Name))
		require.NoError(t, os.WriteFile(filepath.Join(root, expected[index].Name), nil, 0o600))
	}
	directory, err := store.Open(store.Location{URL: root})
	require.NoError(t, err)
	for _, opened := range []store.Store{memory, directory} {
		actual, err := storetest.ListSortedFiles(opened, "a-")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestIncompleteLocationIsRefused(t *testing.T) {
	const endpoint = "http://127.0.0.1:1"
	for expected, location := range map[string]store.Location{
		"neither an absolute path": {URL: "gs://bucket"},
		"names no bucket":          {URL: "s3://", Endpoint: endpoint},
		"needs an endpoint":        {URL: "s3://bucket", AccessKeyID: "id", SecretAccessKey: "secret"},
		"needs an access key":      {URL: "s3://bucket", Endpoint: endpoint},
		"no PEM certificate":       {URL: "s3://bucket", Endpoint: endpoint, AccessKeyID: "id", SecretAccessKey: "secret", CACertificates: "text"},
	} {
		_, err := store.Open(location)
		require.ErrorContains(t, err, expected)
	}
}

func TestBucketRepeatsAnInterruptedDownload(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/bucket/prefix/file" {
			http.Error(writer, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
			return
		}
		writer.Header().Set("Content-Length", "10")
		_, _ = writer.Write([]byte("0123456789")[:min(10, 5*requestCount.Add(1))])
	}))
	defer server.Close()
	opened, err := store.Open(store.Location{URL: "s3://bucket/prefix/", Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	data, err := opened.Get("file", 2, 6) // This server ignores the range.
	require.NoError(t, err)
	require.Equal(t, "234567", string(data))
	_, err = opened.Get("other", 0, 0)
	require.ErrorContains(t, err, "s3://bucket/prefix/other")
	require.NotErrorIs(t, err, store.ErrNotFound)
}

func openServedBucket(t *testing.T, handle http.HandlerFunc) store.Store {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	opened, err := store.Open(store.Location{URL: "s3://bucket", Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return opened
}

// Bug 1342.
func TestOversizedFileIsAnError(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "header"), nil, 0o600))
	require.NoError(t, os.Truncate(filepath.Join(root, "header"), 1<<30))
	directory, err := store.Open(store.Location{URL: root})
	require.NoError(t, err)
	for name, opened := range map[string]store.Store{
		"directory": directory,
		"declared": openServedBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", fmt.Sprint(1<<62))
		}),
		"endless": openServedBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
				_, err = writer.Write(chunk)
			}
		}),
	} {
		_, err := opened.Get("header", 0, 0)
		require.ErrorContains(t, err, "too large", name)
	}
}

// Bug 1331. The service lists in descending order, and ignores start-after.
func TestVisitFilesNeedsNoOrder(t *testing.T) {
	const fileCount, pageSize = 2500, 1000
	opened := openServedBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		start, _ := strconv.Atoi(request.FormValue("continuation-token"))
		end := min(start+pageSize, fileCount)
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated>", end < fileCount)
		if request.FormValue("prefix") == "a/" {
			fmt.Fprintf(writer, "<NextContinuationToken>%d</NextContinuationToken>", end)
		}
		for index := start; index < end; index++ {
			fmt.Fprintf(writer, "<Contents><Key>%s%04d</Key></Contents>", request.FormValue("prefix"), fileCount-index)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	})
	isVisited := map[string]bool{}
	visit := func(file store.File) error {
		require.False(t, isVisited[file.Name], file.Name)
		isVisited[file.Name] = true
		return nil
	}
	require.NoError(t, store.VisitFiles(opened, "a/", visit))
	require.Len(t, isVisited, fileCount)
	require.ErrorContains(t, store.VisitFiles(opened, "without-token/", visit), "continuation token")
}
