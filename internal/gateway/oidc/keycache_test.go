package oidc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
)

// cacheFixture runs in virtual time. Its issuer publishes the key keyID, or stalls if that is empty.
type cacheFixture struct {
	*keyCache
	t          *testing.T
	stateMutex sync.Mutex
	keyID      string
	fetchCount int
}

func runCacheFixture(t *testing.T, test func(*cacheFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &cacheFixture{t: t, keyID: "first"}
		f.keyCache = &keyCache{logger: discardLogger, discover: f.fetchKey}
		f.requireLookup("first", 1, nil, time.Millisecond)
		test(f)
		time.Sleep(time.Minute) // A fetch may still run.
	})
}

func (f *cacheFixture) fetchKey(ctx context.Context, _ string) ([]publicKey, error) {
	f.stateMutex.Lock()
	keyID := f.keyID
	f.fetchCount++
	f.stateMutex.Unlock()
	if time.Sleep(time.Millisecond); keyID == "" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []publicKey{{JSONWebKey: jose.JSONWebKey{KeyID: keyID}}}, nil
}

func (f *cacheFixture) publishKey(keyID string) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.keyID = keyID
}

func (f *cacheFixture) requireLookup(keyID string, keyCount int, expected error, maxDelay time.Duration) {
	f.t.Helper()
	startedAt := time.Now()
	keys, err := f.findKeys(keyID)
	require.ErrorIs(f.t, err, expected)
	require.Len(f.t, keys, keyCount)
	require.LessOrEqual(f.t, time.Since(startedAt), maxDelay)
}

func TestNewKeyIsFoundAtOnceAndAWithdrawnOneEnds(t *testing.T) {
	runCacheFixture(t, func(f *cacheFixture) {
		f.publishKey("second")
		f.requireLookup("second", 1, nil, minFetchInterval)
		f.publishKey("third")
		f.requireLookup("second", 1, nil, 0)
		time.Sleep(keyRefreshAge)
		f.requireLookup("second", 0, nil, time.Millisecond)
	})
}

func TestStalledIssuerDelaysKnownKeysOnlyOnceInARefreshAge(t *testing.T) {
	runCacheFixture(t, func(f *cacheFixture) {
		f.publishKey("")
		time.Sleep(keyRefreshAge)
		f.requireLookup("first", 1, nil, fetchTimeout)
		for range 23 {
			time.Sleep(time.Hour - 10*time.Minute)
			f.requireLookup("first", 1, nil, fetchTimeout)
			for range 10 {
				time.Sleep(time.Minute)
				f.requireLookup("first", 1, nil, 0)
			}
			f.requireLookup("unknown", 0, ErrIssuerUnavailable, 2*fetchTimeout)
		}
		time.Sleep(time.Hour)
		f.requireLookup("first", 0, ErrIssuerUnavailable, fetchTimeout)
		f.publishKey("first")
		f.requireLookup("first", 1, nil, time.Millisecond)
	})
}

func TestUnknownKeyIDsNeitherLoadTheIssuerNorDelayOtherTokens(t *testing.T) {
	runCacheFixture(t, func(f *cacheFixture) {
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() { _, _ = f.findKeys("invented") })
			time.Sleep(10 * time.Millisecond)
			f.requireLookup("first", 1, nil, 0)
		}
		group.Wait()
		require.LessOrEqual(t, f.fetchCount, 12)
	})
}
