package session

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

var clusterSecret = []byte("cluster secret")

func TestLargestSessionIsVerified(t *testing.T) {
	largest := &Session{
		RoleName: strings.Repeat("r", 64), SecretID: 1 << 63, MapVersion: 1 << 63, IssuedAt: 1 << 40, DurationSeconds: 43200, Name: strings.Repeat("n", 64),
		Job: clustermap.Job(strings.Repeat("j", clustermap.MaxJobBytes)),
	}
	credentials := Issue(clusterSecret, largest)
	require.True(t, IsSessionID([]byte(credentials.AccessKeyID)))
	require.Regexp(t, `^\w{16,128}:[\w.-]+$`, credentials.GetBearerToken(), "no URL or shell needs an escape")
	verified, err := Verify(clusterSecret, []byte(credentials.AccessKeyID), []byte(credentials.SessionToken))
	require.NoError(t, err)
	require.Equal(t, largest, verified)
}

func FuzzVerify(f *testing.F) {
	valid := Issue(clusterSecret, &Session{RoleName: "ci", SecretID: 3, Job: "subject 1\nref=main"})
	encoded, err := base64.RawURLEncoding.DecodeString(valid.SessionToken)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		token := base64.RawURLEncoding.AppendEncode(nil, encoded)
		_, err := Verify(clusterSecret, []byte(valid.AccessKeyID), token)
		require.Equal(t, string(token) == valid.SessionToken, err == nil)
		// A valid signature lets the input reach the decoder.
		verified, err := Verify(clusterSecret, []byte(computeID(clusterSecret, token)), token)
		require.Equal(t, verified == nil, err != nil)
	})
}
