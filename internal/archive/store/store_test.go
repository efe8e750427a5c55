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
	_, err = opened.List("a/", "", 1)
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
	memory, visitedCount := storetest.NewMemory(), 0
	for index := range 2000 {
		require.NoError(t, memory.Put(fmt.Sprintf("a/%04d", index)))
	}
	require.NoError(t, store.VisitFiles(memory, "a/", func(file store.File) error {
		require.Equal(t, fmt.Sprintf("a/%04d", visitedCount), file.Name)
		visitedCount++
		return nil
	}))
	require.Equal(t, 2000, visitedCount)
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
