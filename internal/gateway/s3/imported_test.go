package s3

import (
	"math"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
)

func TestSecretImportedUnderAnotherClusterSecretMatchesNothing(t *testing.T) {
	f := startFixture(t)
	invalidated, err := accesskey.ImportSecret([]byte("former cluster secret"), "ci", "invalidated")
	require.NoError(t, err)
	valid, err := accesskey.ImportSecret(getTestOptions().ClusterSecret, "ci", "still-valid")
	require.NoError(t, err)
	for _, secrets := range [][2]clustermap.Secret{{invalidated, valid}, {valid, invalidated}} {
		f.store.runLocked(func() {
			f.store.accessKeys["ci"] = &clustermap.AccessKey{
				ID: "ci", Administrator: true, Salt: secrets[0].Salt, Ciphertext: secrets[0].Ciphertext, Previous: &secrets[1], PreviousExpiresAt: math.MaxInt64,
			}
		})
		for secret, expected := range map[string]struct{ signedStatus, basicStatus int }{
			"still-valid": {http.StatusOK, http.StatusOK},
			"invalidated": {http.StatusForbidden, http.StatusUnauthorized},
			"":            {http.StatusForbidden, http.StatusUnauthorized},
		} {
			f.credentials = aws.Credentials{AccessKeyID: "ci", SecretAccessKey: secret}
			assert.Equal(t, expected.signedStatus, f.sendSigned("PUT", "/bucket/key", "").status, secret)
			assert.Equal(t, expected.basicStatus, f.sendPlain("PUT", "/bucket/key", "", formatBasicHeader("ci", secret)).status, secret)
		}
	}
}
