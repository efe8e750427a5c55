package gateway

import (
	"io"

	"tenure/internal/object"
)

// trustedBody is an object.Body whose source verifies its bytes.
type trustedBody struct{ *digestingBody }

// NewTrustedBody returns a body for a caller in this process, whose retries always send the same bytes. checksumAlgorithm may be empty.
func NewTrustedBody(source io.Reader, checksumAlgorithm string) object.Body {
	return trustedBody{newDigestingBody(source, checksumAlgorithm)}
}

func (trustedBody) GetFingerprint() uint64 { return 0 }
