package gateway_test

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// delayedBody calls wait before each read.
type delayedBody struct {
	object.Body
	wait func()
}

func (b delayedBody) Read(data []byte) (int, error) {
	b.wait()
	return b.Body.Read(data)
}

func TestPutWhoseBodyEndsAfterTheExpiryOnlyQueriesItsOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		putAcrossExpiry := func(content, requestID string) (object.WriteResult, error) {
			put := newPut("key", content, requestID, unconditional)
			put.ExpiresAt = f.process.GetWallTime().Add(time.Second).UnixMilli()
			put.Body = delayedBody{put.Body, func() { f.Sleep(time.Second) }}
			return f.PutObject(put)
		}
		timely := newPut("key", "first", "first", unconditional)
		timely.ExpiresAt = f.process.GetWallTime().Add(time.Minute).UnixMilli()
		first := f.requirePut(timely)
		for _, requestID := range []string{"", "second"} {
			require.ErrorIs(t, getError(putAcrossExpiry("second", requestID)), object.ErrCredentialsExpired)
			f.requireContent("key", "first")
		}
		f.requirePut(newPut("key", "second", "second", unconditional)) // The refusal was not recorded.
		replayed, err := putAcrossExpiry("first", "first")
		require.NoError(t, err)
		require.Equal(t, first, replayed)
		f.requireContent("key", "second")
	})
}

func TestRevocationEndsDownloadsInProgress(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "content", "", unconditional))
		version := f.requireContent("key", "content")
		f.authorizeKey(clustermap.AccessKey{ID: "other", Salt: []byte("other")})
		input := object.LookupInput{Name: getName("key"), Authorization: f.authorizeKey(newRunnerKey("first", "", false))}
		reader, err := f.DownloadObject(input, version, 0, version.Size)
		require.NoError(t, err)
		defer reader.Close()

		f.publishDraft(func(draft *clustermap.Draft) { draft.RemoveAccessKey("other") })
		require.NoError(t, getError(reader.Read(make([]byte, 1))))
		f.publishDraft(func(draft *clustermap.Draft) { draft.RemoveAccessKey("runner") })
		require.ErrorIs(t, getError(reader.Read(make([]byte, 1))), object.ErrAccessRevoked)
		require.ErrorIs(t, getError(io.Copy(io.Discard, reader)), object.ErrAccessRevoked)
	})
}

func TestPutUsesTheExpiryThatItsAccessKeyHasAfterTheBody(t *testing.T) {
	for name, test := range map[string]struct {
		// lifetime is the key's when the put begins, or 0. The body lasts longer.
		lifetime time.Duration
		update   func(key *clustermap.AccessKey, now int64)
		expected error
	}{
		"earlier expiry": {0, func(key *clustermap.AccessKey, now int64) { key.ExpiresAt = now }, object.ErrCredentialsExpired},
		"renewal":        {time.Second, func(key *clustermap.AccessKey, _ int64) { key.ExpiresAt = 0 }, nil},
		"ended overlap":  {0, func(key *clustermap.AccessKey, now int64) { rotateSecret(key, now) }, object.ErrCredentialsExpired},
		"open overlap":   {0, func(key *clustermap.AccessKey, now int64) { rotateSecret(key, now+time.Hour.Milliseconds()) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				key := newRunnerKey("first", "", true)
				if test.lifetime != 0 {
					key.ExpiresAt = f.process.GetWallTime().Add(test.lifetime).UnixMilli()
				}
				put := newAuthorizedPut("key", "request", f.authorizeKey(key))
				put.AccessKeyID, put.ExpiresAt = key.ID, key.ExpiresAt
				put.Body = delayedBody{put.Body, sync.OnceFunc(func() {
					test.update(&key, f.process.GetWallTime().UnixMilli())
					f.authorizeKey(key)
					f.Sleep(2 * time.Second)
				})}
				require.ErrorIs(t, getError(f.PutObject(put)), test.expected)
			})
		})
	}
}

func rotateSecret(key *clustermap.AccessKey, overlapEnd int64) {
	key.Previous, key.PreviousExpiresAt, key.Salt = new(key.GetSecret()), overlapEnd, []byte("second")
}
