package api_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/api"
)

func TestFingerprintDoesNotDependOnHowTheBodyArrives(t *testing.T) {
	data := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var reused api.BodyFingerprint
	for _, size := range []int{0, 1, 16, 240, 241, 1024, 1025, 8 << 10, len(data)} {
		reused.SetBytes(data[:size])
		expected := reused.GetSum([]byte("checksum"))
		reused.Reset()
		reused.AddBytes(data[:size/3])
		reused.AddBytes(data[size/3 : size])
		require.Equal(t, expected, reused.GetSum([]byte("checksum")), "size=%d", size)
	}
}
