package failover_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// readSourceTree returns the files of the standard library's net directory, by relative path.
func readSourceTree(t *testing.T) map[string][]byte {
	t.Helper()
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	tree := os.DirFS(filepath.Join(strings.TrimSpace(string(goRoot)), "src", "net"))
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = fs.ReadFile(tree, path)
		}
		return err
	}))
	require.Greater(t, len(files), 300)
	return files
}

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func TestRacingClientsPublishTree(t *testing.T) {
	const racerCount = 4
	runOnBothBackends(t, func(t *testing.T, f *fixture) {
		files := readSourceTree(t)
		files["empty"], files["large"] = []byte{}, generateContent(1, 101<<20)
		winnerCounts := map[string]*atomic.Int32{}
		var publishers errgroup.Group
		publishers.SetLimit(16 * racerCount)
		for key, content := range files {
			winnerCount := new(atomic.Int32)
			winnerCounts[key] = winnerCount
			for racer := range racerCount {
				publishers.Go(func() error {
					result, err := putObject(t.Context(), f.getClient(racer), key, content, "")
					if result.status == http.StatusOK {
						winnerCount.Add(1)
					}
					return err
				})
			}
		}
		require.NoError(t, publishers.Wait())

		var listedKeys []string
		pages := s3.NewListObjectsV2Paginator(f.clients[1], &s3.ListObjectsV2Input{Bucket: aws.String(bucket), MaxKeys: aws.Int32(100)})
		for pages.HasMorePages() {
			page, err := pages.NextPage(t.Context())
			require.NoError(t, err)
			for _, entry := range page.Contents {
				listedKeys = append(listedKeys, *entry.Key)
			}
		}
		require.Len(t, listedKeys, len(files))
		require.True(t, slices.IsSorted(listedKeys))
		for _, key := range listedKeys {
			require.EqualValues(t, 1, winnerCounts[key].Load(), "winners of key %q", key)
			f.requireContent(key, files[key])
		}
	})
}

func TestAcknowledgedWritesSurviveKillOfEveryProcess(t *testing.T) {
	const writerCount, acknowledgedTarget = 16, 1000
	runOnBothBackends(t, func(t *testing.T, f *fixture) {
		var acknowledged sync.Map
		var acknowledgedCount atomic.Int64
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for number := 0; ; number++ {
					key, content := fmt.Sprintf("writer-%d/%d", writer, number), generateContent(byte(writer), 1+number*97%20000)
					result, err := putObject(t.Context(), f.getClient(writer), key, content, "", func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
					if err != nil || result.status != http.StatusOK {
						return
					}
					acknowledged.Store(key, content)
					acknowledgedCount.Add(1)
				}
			})
		}
		require.Eventually(t, func() bool { return acknowledgedCount.Load() >= acknowledgedTarget }, time.Minute, time.Millisecond)
		f.KillAll()
		writers.Wait()
		f.StartAll()
		for key, content := range acknowledged.Range {
			f.requireContent(key.(string), content.([]byte))
		}
		f.requirePut("after-restart", "content", "")
	})
}
