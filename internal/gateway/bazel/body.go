package bazel

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/object"
)

// bodyHash is the SHA-256 of a body. It also yields the opaque ETag, since an MD5 would take three times as long. See journal/bazel-cache.md.
type bodyHash [sha256.Size]byte

func (h *bodyHash) GetDigests() ([md5.Size]byte, object.Checksum) {
	return [md5.Size]byte(h[:]), object.Checksum{}
}

// GetFingerprint need not equal that of another front end: the protocol has no request IDs, so only the gateway repeats a write.
func (h *bodyHash) GetFingerprint() uint64 { return binary.LittleEndian.Uint64(h[md5.Size:]) }

func (*bodyHash) RequireSHA256() {}

func (h *bodyHash) GetSHA256() [sha256.Size]byte { return *h }

// checkDigest returns ErrInvalid unless a body of size bytes has digest.
func (h *bodyHash) checkDigest(digest *remote.Digest, size int64) error {
	if size != digest.GetSizeBytes() || object.CheckContent(digest.GetHash(), *h) != object.ContentMatches {
		return NewInvalidError("the data has the digest %x/%d, and not %s/%d", *h, size, digest.GetHash(), digest.GetSizeBytes())
	}
	return nil
}

// bufferedBody is an object.Body in memory, which the store appends without a copy of its own.
type bufferedBody struct {
	bytes.Reader
	bodyHash
	data []byte
}

func (b *bufferedBody) setData(data []byte) {
	b.Reset(data)
	b.data, b.bodyHash = data, sha256.Sum256(data)
}

func (b *bufferedBody) ReadBuffered() ([]byte, error) { return b.data, nil }

func (*bufferedBody) VerifyBuffered() error { return nil }

// streamedBody is an object.Body that verifies its digest as it is read.
type streamedBody struct {
	bodyHash
	digest    *remote.Digest
	source    io.Reader
	hash      hash.Hash
	readCount int64
	// err is the sticky result of Read.
	err error
}

func newStreamedBody(digest *remote.Digest, source io.Reader) *streamedBody {
	return &streamedBody{digest: digest, source: io.LimitReader(source, digest.GetSizeBytes()+1), hash: sha256.New()}
}

func (b *streamedBody) Read(data []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	count, b.err = b.source.Read(data)
	b.hash.Write(data[:count])
	if b.readCount += int64(count); b.readCount > b.digest.GetSizeBytes() {
		count, b.err = 0, NewInvalidError("the data exceeds the %d bytes of its digest", b.digest.GetSizeBytes())
	} else if errors.Is(b.err, io.EOF) {
		b.hash.Sum(b.bodyHash[:0])
		if err := b.checkDigest(b.digest, b.readCount); err != nil {
			count, b.err = 0, err
		}
	}
	return count, b.err
}
