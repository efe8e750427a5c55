package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

func TestOperationsAreRefusedOnceAuthenticatedCredentialsHaveExpired(t *testing.T) {
	service, store := newService()
	store.key.ExpiresAt = time.Now().Add(-time.Minute).UnixMilli()
	request := service.NewRequest()
	secret := sigv4.DeriveSecret(clusterSecret, "team", []byte("salt"))
	require.NoError(t, request.AuthenticatePassword([]byte("team"), []byte(secret), time.Now().Add(-time.Hour)))
	require.ErrorIs(t, getError(request.LookUpObject(granted, api.LookupContent)), object.ErrCredentialsExpired)
	for name, execute := range listOperations(granted) {
		require.ErrorIs(t, execute(&request), object.ErrCredentialsExpired, name)
	}

	request.ID = "retry"
	require.Error(t, getError(request.PutObject(&object.PutInput{Write: object.Write{Name: granted}})))
	require.ErrorIs(t, store.lastCaller.Denial, object.ErrCredentialsExpired, "a retry queries its outcome")
	require.Equal(t, store.key.ExpiresAt, store.lastCaller.ExpiresAt)
}
