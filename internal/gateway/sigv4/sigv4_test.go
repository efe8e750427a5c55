package sigv4

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

// The example credential and time of the S3 API reference.
const (
	exampleSecret    = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	exampleTimestamp = "20130524T000000Z"
)

// newExampleSigner returns a function that returns the Authorization header of the reference example.
func newExampleSigner() func() []byte {
	request := Request{
		Method: []byte("GET"), Path: []byte("/test.txt"), PayloadHash: []byte(EmptyPayloadHash),
		Headers: []Header{
			{[]byte("host"), []byte("examplebucket.s3.amazonaws.com")},
			{[]byte("range"), []byte("bytes=0-9")},
			{[]byte("x-amz-content-sha256"), []byte(EmptyPayloadHash)},
			{[]byte("x-amz-date"), []byte(exampleTimestamp)},
		},
	}
	var cache KeyCache
	text, timestamp := make([]byte, 0, 1024), []byte(exampleTimestamp)
	return func() []byte {
		key, _ := cache.GetKey([]byte("ID"), timestamp[:8], []byte("us-east-1"), func() (string, error) { return exampleSecret, nil })
		return request.AppendAuthorization(text[:0], "ID", key, timestamp)
	}
}

func TestAuthorizationMatchesReferenceExample(t *testing.T) {
	signExample := newExampleSigner()
	signExample() // The second call uses the cached key and a used HMAC state.
	require.Equal(t, "AWS4-HMAC-SHA256 Credential=ID/20130524/us-east-1/s3/aws4_request, "+
		"SignedHeaders=host;range;x-amz-content-sha256;x-amz-date, "+
		"Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41", string(signExample()))
}

func TestChunkSignatureMatchesReferenceExample(t *testing.T) {
	seed := Signature([]byte("4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"))
	chunkHash := sha256.Sum256(bytes.Repeat([]byte("a"), 65536))
	signature := NewKey(exampleSecret, "20130524", "us-east-1").SignChunk([]byte(exampleTimestamp), seed, chunkHash)
	require.Equal(t, "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648", string(signature[:]))
}

func TestCanonicalRequestJoinsAndCollapsesValues(t *testing.T) {
	request := Request{Method: []byte("PUT"), Path: AppendEncodedPath(nil, "/a b+~/é"), Headers: []Header{
		{[]byte("a"), []byte("  x   y ")}, {[]byte("a"), []byte("z")}, {[]byte("b"), nil},
	}}
	require.Equal(t, "PUT\n/a%20b%2B~/%C3%A9\n\na:x y,z\nb:\n\na;b\n", string(request.AppendCanonical(nil)))
}

func TestDeriveSecretSeparatesIDFromSalt(t *testing.T) {
	secret := DeriveSecret([]byte("cluster"), "ab", []byte("c"))
	require.Len(t, secret, 40)
	require.NotEqual(t, secret, DeriveSecret([]byte("cluster"), "a", []byte("bc")))
	require.NotEqual(t, secret, DeriveSecret([]byte("other"), "ab", []byte("c")))
}

func BenchmarkSignString(b *testing.B) {
	key, timestamp := NewKey(exampleSecret, "20130524", "us-east-1"), []byte(exampleTimestamp)
	b.ReportAllocs()
	for b.Loop() {
		key.signString(Algorithm, timestamp, nil, [sha256.Size]byte{})
	}
}
