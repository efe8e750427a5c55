package api

import "github.com/zeebo/xxh3"

// BodyFingerprint computes the result of object.Body.GetFingerprint. Outcomes store it (R15), so it must not
// change, or differ between front ends. It is reusable: call Reset before each body.
type BodyFingerprint struct{ hash xxh3.Hasher }

// Reset starts a body.
func (f *BodyFingerprint) Reset() { f.hash.Reset() }

// AddBytes takes the next bytes of the body, without any framing.
func (f *BodyFingerprint) AddBytes(data []byte) { _, _ = f.hash.Write(data) }

// GetSum takes the value of the checksum that the request declares, or nil.
func (f *BodyFingerprint) GetSum(declaredChecksum []byte) uint64 {
	return xxh3.HashSeed(declaredChecksum, f.hash.Sum64())
}
