package accesskey

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/sigv4"
)

func TestImportedSecretResolvesOnlyForItsClusterAndKey(t *testing.T) {
	plaintext := strings.Repeat("a/b+", 32)
	secret, err := ImportSecret([]byte("cluster"), "runner", plaintext)
	require.NoError(t, err)
	require.NotContains(t, string(secret.Ciphertext), "a/b+")
	resolved, err := ResolveSecret([]byte("cluster"), "runner", secret)
	require.NoError(t, err)
	require.Equal(t, plaintext, resolved)
	_, err = ResolveSecret([]byte("other"), "runner", secret)
	require.ErrorContains(t, err, "cluster.secret")
	_, err = ResolveSecret([]byte("cluster"), "other", secret)
	require.Error(t, err)
}

func TestGeneratedSecretIsDerivedFromItsSalt(t *testing.T) {
	secret := GenerateSecret()
	resolved, err := ResolveSecret([]byte("cluster"), "runner", secret)
	require.NoError(t, err)
	require.Equal(t, sigv4.DeriveSecret([]byte("cluster"), "runner", secret.Salt), resolved)
}

func TestInvalidCredentialsAreRefusedWithoutEchoingTheSecret(t *testing.T) {
	for _, plaintext := range []string{"short", "two words here", "line\nline\n", strings.Repeat("s", 129)} {
		_, err := ImportSecret([]byte("cluster"), "runner", plaintext)
		require.Error(t, err)
		require.NotContains(t, err.Error(), plaintext)
	}
	for _, id := range []string{"", "a/b", "a:b", "a,b", "a b", strings.Repeat("i", 129)} {
		require.Error(t, ValidateID(id), id)
	}
}
