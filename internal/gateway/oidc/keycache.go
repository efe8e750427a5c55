package oidc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	fetchTimeout = 5 * time.Second
	// minFetchInterval keeps tokens with invented key IDs from loading the issuer.
	minFetchInterval = time.Second
	// keyRefreshAge is how long a key that the issuer has withdrawn stays valid, and maxKeyAge how long any does while the issuer fails.
	keyRefreshAge, maxKeyAge = 5 * time.Minute, 24 * time.Hour
)

// keyCache holds the published keys of one issuer.
type keyCache struct {
	issuer   string
	discover func(ctx context.Context, issuer string) ([]publicKey, error)
	logger   *slog.Logger

	mutex sync.Mutex
	keys  []publicKey
	// keysAt is the start of the fetch that returned keys, and attemptedAt that of the latest one that has ended, with lastErr.
	keysAt, attemptedAt time.Time
	lastErr             error
	// fetchDone is nil unless a fetch is scheduled or running.
	fetchDone chan struct{}
}

// findKeys returns the keys with keyID, or all keys if that is empty, apart from those in excluded. It waits for the issuer if it knows none, or if
// they are due for a refresh, unless that has failed within keyRefreshAge. So neither a token with an unknown key nor a failed issuer delays many others.
func (c *keyCache) findKeys(keyID string, excluded ...publicKey) ([]publicKey, error) {
	calledAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		var found []publicKey
		age := calledAt.Sub(c.keysAt)
		if age < maxKeyAge {
			found = slices.DeleteFunc(selectKeys(c.keys, keyID), func(key publicKey) bool {
				return slices.ContainsFunc(excluded, func(other publicKey) bool {
					return other.thumbprint == key.thumbprint && other.Algorithm == key.Algorithm
				})
			})
		}
		// A fetch that began before the call may precede the publication of the token's key.
		isCurrent := !c.attemptedAt.Before(calledAt)
		switch {
		case len(found) > 0 && age < keyRefreshAge, isCurrent && c.lastErr == nil:
			return found, nil
		case len(found) == 0 && c.lastErr != nil && (isCurrent || time.Since(calledAt) >= minFetchInterval):
			return nil, fmt.Errorf("%w: %w", ErrIssuerUnavailable, c.lastErr)
		}
		done := c.startFetch()
		if len(found) > 0 && c.lastErr != nil && calledAt.Sub(c.attemptedAt) < keyRefreshAge {
			return found, nil
		}
		c.mutex.Unlock()
		<-done
		c.mutex.Lock()
	}
}

func selectKeys(keys []publicKey, keyID string) []publicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key publicKey) bool { return keyID != "" && key.KeyID != "" && key.KeyID != keyID })
}

// startFetch requires the mutex. It returns a channel that is closed when the only fetch has ended.
func (c *keyCache) startFetch() <-chan struct{} {
	if c.fetchDone == nil {
		c.fetchDone = make(chan struct{})
		time.AfterFunc(time.Until(c.attemptedAt.Add(minFetchInterval)), c.fetchKeys)
	}
	return c.fetchDone
}

func (c *keyCache) fetchKeys() {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	keys, err := c.discover(ctx, c.issuer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, errNoUsableKey) {
		if len(c.keys) > 0 || c.keysAt.IsZero() {
			c.logger.Warn("a role's issuer publishes no usable key", "issuer", c.issuer, "error", err)
		}
		err = nil
	}
	if err == nil {
		c.keys, c.keysAt = keys, startedAt
	} else if c.lastErr == nil {
		c.logger.Warn("cannot read the keys of a role's issuer", "issuer", c.issuer, "error", err)
	}
	close(c.fetchDone)
	c.attemptedAt, c.lastErr, c.fetchDone = startedAt, err, nil
}
