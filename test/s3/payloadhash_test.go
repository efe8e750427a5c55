package s3_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Concurrent bodies share batches, which are hashed together after their append.
func testPayloadHashes(t *testing.T, f *fixture) {
	const putCount = 48
	isCorrupt := func(index int) bool { return index%3 == 0 }
	getContent := func(index int) []byte { return generateContent(1, 1+index*index*20) }
	var puts sync.WaitGroup
	for index := range putCount {
		content := getContent(index)
		digest := sha256.Sum256(content)
		if isCorrupt(index) {
			content[len(content)/2] ^= 1
		}
		url := fmt.Sprintf("http://%s/%s/%d", f.GetEndpoints()[0], *f.bucket, index)
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(content)))(t)
		request.SetBasicAuth(f.Config.S3.AccessKey, f.Config.S3.SecretKey)
		request.Header.Set("X-Amz-Content-Sha256", hex.EncodeToString(digest[:]))
		puts.Go(func() {
			response, err := http.DefaultClient.Do(request)
			if assert.NoError(t, err) {
				defer response.Body.Close()
				text, _ := io.ReadAll(response.Body)
				assert.Equal(t, isCorrupt(index), bytes.Contains(text, []byte("XAmzContentSHA256Mismatch")), "index=%d response=%s", index, text)
			}
		})
	}
	puts.Wait()
	require.False(t, t.Failed())
	for index := range putCount {
		if key := fmt.Sprint(index); isCorrupt(index) {
			f.requireAbsent(key)
		} else {
			f.requireContent(key, getContent(index))
		}
	}
}
