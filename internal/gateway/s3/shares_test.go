package s3

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// createKey adds key to the store, and returns its credentials.
func (f *fixture) createKey(key *clustermap.AccessKey) aws.Credentials {
	key.Salt = []byte("salt")
	f.store.runLocked(func() { f.store.accessKeys[key.ID] = key })
	secret, err := accesskey.ResolveSecret(getTestOptions().ClusterSecret, key.ID, key.GetSecret())
	require.NoError(f.t, err)
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: secret}
}

func TestOneSenderCannotTakeAllMemory(t *testing.T) {
	const limitBytes = 16 << 20
	large, small := strings.Repeat("a", 32<<20), strings.Repeat("a", 20<<10)
	for name, test := range map[string]struct {
		encodeRequest func(f *fixture) string
		count         int
		// largeStatus is that of another key's large download.
		largeStatus int
	}{
		"downloads":        {func(f *fixture) string { return f.encodeSigned("GET", "/bucket/large", "") }, 20, 206},
		"small uploads":    {func(f *fixture) string { return strings.TrimSuffix(f.encodeSigned("PUT", "/bucket/key", small), "a") }, 320, 0},
		"unfinished heads": {func(*fixture) string { return "GET / HTTP/1.1\r\n" }, 200, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var refusedKeys sync.Map
			f := startFixture(t, func(options *Options) {
				options.MaxBufferedBytes, options.HeaderTimeout, options.StallTimeout = limitBytes, time.Hour, time.Hour
				options.RecordRefusal = func(accessKey, _ string) { refusedKeys.Store(accessKey, true) }
			})
			f.sendSigned("PUT", "/bucket/large", large, unsignedPayloadHeader).requireStatus(t, 200, "")
			for range test.count {
				f.openConnection().sendText(test.encodeRequest(f))
			}
			waitUntil(t, func() bool { return f.server.GetStatistics().RefusalCounts[RefusalOverload] > 0 })
			f.credentials = f.createKey(&clustermap.AccessKey{ID: "light", Administrator: true})
			for range 3 {
				f.sendSigned("PUT", "/bucket/light", strings.Repeat("a", 100<<10)).requireStatus(t, 200, "")
				if test.largeStatus != 0 {
					f.sendSigned("GET", "/bucket/large", "", "Range: bytes=0-2000000").requireStatus(t, test.largeStatus, "")
				}
			}
			_, isRootRefused := refusedKeys.Load(rootCredentials.AccessKeyID)
			require.Equal(t, name != "unfinished heads", isRootRefused)
		})
	}
}

func TestLargeRequestWaitsForMemory(t *testing.T) {
	const limitBytes = 16 << 20
	f := startFixture(t, func(options *Options) { options.MaxBufferedBytes = limitBytes })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 2<<20)).requireStatus(t, 200, "")
	f.server.memory.usedBytes.Add(limitBytes * 7 / 8)
	connection := f.openConnection().sendText(f.encodeSigned("GET", "/bucket/large", ""))
	waitUntil(t, func() bool {
		return f.server.memory.shares.GetAdmissionTimeout(flow.MemoryAccount{AccessKey: rootCredentials.AccessKeyID}, 1) == 0
	})
	f.server.memory.usedBytes.Add(-limitBytes * 7 / 8)
	connection.readReply().requireStatus(t, 200, "")
}

func TestHeldListingsLeaveMemoryForTheirSendersDownloads(t *testing.T) {
	const limitBytes = 256 << 20
	f := startFixture(t, func(options *Options) { options.MaxBufferedBytes = limitBytes })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 2<<20)).requireStatus(t, 200, "")
	listings := reservation{budget: &f.server.memory}
	defer listings.release()
	require.NoError(t, listings.identifySender(&f.server.authenticator.rootKey, true))
	for listings.ReserveMemory(object.ListEntryBytes*100, 0) {
		require.Less(t, listings.byteCount, int64(limitBytes))
	}
	f.sendSigned("GET", "/bucket/large", "").requireStatus(t, 200, "")
}
