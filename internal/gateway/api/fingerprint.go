package api

import "github.com/zeebo/xxh3"

// BodyFingerprint computes the result of object.Body.GetFingerprint. Outcomes store it (R15), so it must not
// change, or differ between front ends. It is reusable: call Reset before each body.
type BodyFingerprint struct {
	// stream is large, and is kept for later bodies. It replaces wholeSum once isStreaming is set.
	stream      *xxh3.Hasher
	isStreaming bool
	wholeSum    uint64
}

// Reset starts a body.
func (f *BodyFingerprint) Reset() { f.SetBytes(nil) }

// SetBytes is Reset and AddBytes for a whole body. AddBytes must not follow it.
func (f *BodyFingerprint) SetBytes(data []byte) { f.isStreaming, f.wholeSum = false, xxh3.Hash(data) }

// AddBytes takes the next bytes of the body, without any framing.
func (f *BodyFingerprint) AddBytes(data []byte) {
	if f.stream == nil {
		f.stream = xxh3.New()
	} else if !f.isStreaming {
		f.stream.Reset()
	}
	f.isStreaming = true
	_, _ = f.stream.Write(data)
}

// GetSum takes the value of the checksum that the request declares, or nil.
func (f *BodyFingerprint) GetSum(declaredChecksum []byte) uint64 {
	if f.isStreaming {
		return xxh3.HashSeed(declaredChecksum, f.stream.Sum64())
	}
	return xxh3.HashSeed(declaredChecksum, f.wholeSum)
}
