package s3

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// The SDK refreshes the credentials of a credential_process only once they have expired, and signs each attempt anew.
func TestSDKRetriesARequestWhoseCredentialsExpireInProgress(t *testing.T) {
	response := convertError(object.ErrCredentialsExpired)
	require.Equal(t, http.StatusForbidden, response.status)
	require.True(t, retry.NewStandard().IsErrorRetryable(&smithy.GenericAPIError{Code: response.code}), "code=%s", response.code)
}
