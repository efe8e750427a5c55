package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strings"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/hashbatch"
)

var (
	errMissingLength = newError(411, "MissingContentLength", "The request needs Content-Length, or x-amz-decoded-content-length for a streaming payload.")
	errPayloadHash   = newError(400, "XAmzContentSHA256Mismatch", "The body's SHA-256 differs from x-amz-content-sha256.")
	errContentMD5    = newError(400, "BadDigest", "The body's MD5 differs from Content-MD5.")
)

// payload is a request body that decodes and verifies itself. It implements object.Body.
type payload struct {
	payloadState
	// The hashes and the decoder's buffer are reused between requests.
	md5Hash, sha256Hash, reusedContentHash hash.Hash
	checksumHashes                         [len(checksumKinds)]hash.Hash
	chunks                                 chunkReader
	digest                                 [sha256.Size]byte
	md5Job, sha256Job                      hashbatch.Job
	fingerprint                            api.BodyFingerprint
}

type payloadState struct {
	request *request
	source  io.Reader
	// size is the declared length after decoding, or -1 if there is none. receiveBody replaces that.
	size, readCount int64
	// err is the sticky result of Read.
	err error
	// pipeline, if set, feeds md5Hash.
	pipeline *hashPipeline
	// md5Queue, if set, computes the MD5 in place of md5Hash.
	md5Queue *hashbatch.Queue
	// sha256Queue is set from ReadBuffered until VerifyBuffered has compared expectedSHA256.
	sha256Queue *hashbatch.Queue
	// isStreaming is set once md5Hash and sha256Hash have been reset for this body. Hashing a small body at once needs neither.
	isStreaming bool
	// contentHash is set by RequireSHA256.
	contentHash hash.Hash

	expectedSHA256, expectedMD5, expectedChecksum []byte
	checksumKind                                  *checksumKind
	checksumHash                                  hash.Hash
	hasTrailer                                    bool
}

// openPayload selects the decoder and the digests. If hasChecksum is false, the
// x-amz-checksum headers describe something other than the body.
func openPayload(r *request, hasChecksum bool) (*payload, error) {
	p := &r.payload
	p.payloadState = payloadState{request: r, source: (*wireReader)(r), size: r.contentLength}
	p.fingerprint.Reset()
	if err := p.selectFormat(&r.message, &r.credentials.signer); err != nil {
		return nil, err
	}
	if p.source != &p.chunks {
		if err := p.applyDecodedLength(&r.message); err != nil {
			return nil, err
		}
	}
	if r.hasField(fieldContentMD5) {
		if p.expectedMD5 = r.decodeBase64(r.getField(fieldContentMD5), md5.Size); p.expectedMD5 == nil {
			return nil, newError(400, "InvalidDigest", "Content-MD5 is not the base64 encoding of 16 bytes.")
		}
	}
	if hasChecksum || r.hasField(fieldTrailer) {
		return p, p.selectChecksum(&r.message)
	}
	return p, nil
}

// startStreaming must precede the use of md5Hash and sha256Hash.
func (p *payload) startStreaming() {
	if p.isStreaming {
		return
	}
	if p.isStreaming = true; p.md5Hash == nil {
		p.md5Hash, p.sha256Hash = md5.New(), sha256.New()
	}
	p.md5Hash.Reset()
	p.sha256Hash.Reset()
}

// applyDecodedLength is for a format without aws-chunked framing. It keeps such framing, and a short body, from being stored as content.
func (p *payload) applyDecodedLength(m *message) error {
	if !m.hasField(fieldDecodedLength) {
		if p.size != 0 && hasChunkedEncoding(m.getField(fieldContentEncoding)) {
			return newRequestError("Content-Encoding has aws-chunked, but x-amz-content-sha256 names no streaming format.")
		}
		return nil
	}
	decodedLength, isValid := parseDecimal(m.getField(fieldDecodedLength))
	if !isValid || p.size >= 0 && decodedLength != p.size {
		return newRequestError("x-amz-decoded-content-length is not the body's length, but x-amz-content-sha256 names no streaming format.")
	}
	p.size = decodedLength
	return nil
}

// selectFormat uses seed, which has no key unless the request is signed, to verify signed chunks.
func (p *payload) selectFormat(m *message, seed *chunkSigner) (err error) {
	var signer *chunkSigner
	switch format := m.getField(fieldPayloadHash); string(format) {
	case "", sigv4.UnsignedPayload:
		return nil
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		p.hasTrailer = true
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD":
		signer = seed
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		signer, p.hasTrailer = seed, true
	default:
		if bytes.HasPrefix(format, []byte("STREAMING-AWS4-ECDSA-")) {
			return newHeaderError(fieldNames[fieldPayloadHash])
		}
		start := len(m.arena)
		if m.arena, err = hex.AppendDecode(m.arena, format); err != nil || len(format) != 2*sha256.Size {
			return newArgumentError("x-amz-content-sha256 must be a hexadecimal SHA-256, UNSIGNED-PAYLOAD or a streaming format.")
		}
		p.expectedSHA256 = m.arena[start:]
		return nil
	}
	if signer != nil && signer.key == nil {
		return newRequestError("Signed chunks need a request with a signature.")
	}
	var ok bool
	if p.size, ok = parseDecimal(m.getField(fieldDecodedLength)); !ok {
		return errMissingLength
	}
	p.startStreaming()
	p.chunks.reset(p.source, signer, p.sha256Hash, p.hasTrailer)
	p.source = &p.chunks
	return nil
}

func (p *payload) selectChecksum(m *message) (err error) {
	if p.checksumKind, err = findChecksumHeader(m); err != nil {
		return err
	}
	if m.hasField(fieldTrailer) {
		if p.checksumKind != nil || !p.hasTrailer {
			return newRequestError("x-amz-trailer needs a payload format with a trailer, and no x-amz-checksum header.")
		}
		for index, kind := range checksumKinds {
			if bytes.EqualFold(m.getField(fieldTrailer), []byte(fieldNames[kind.field])) {
				p.checksumKind = &checksumKinds[index]
			}
		}
		if p.checksumKind == nil {
			return newAlgorithmError(strings.TrimPrefix(strings.ToLower(string(m.getField(fieldTrailer))), "x-amz-checksum-"))
		}
		p.chunks.trailerName = fieldNames[p.checksumKind.field]
	} else if p.checksumKind == nil {
		return nil
	} else if p.expectedChecksum = m.decodeBase64(m.getField(p.checksumKind.field), p.checksumKind.size); p.expectedChecksum == nil {
		return newChecksumFormatError(p.checksumKind)
	}
	p.startChecksum(p.checksumKind)
	return nil
}

// requireChecksum makes p compute the checksum of algorithm, unless that is empty. It must precede the first Read.
func (p *payload) requireChecksum(algorithm string) error {
	switch {
	case algorithm == "":
	case p.checksumKind == nil:
		p.startChecksum(findChecksumKind(algorithm))
	case p.checksumKind.algorithm != algorithm:
		return newRequestError("The request has a %s checksum, but its x-amz-checksum-algorithm, or that of its upload, is %s.", p.checksumKind.algorithm, algorithm)
	}
	return nil
}

// startChecksum makes p compute a checksum of its content. It must precede the first Read.
func (p *payload) startChecksum(kind *checksumKind) {
	p.checksumKind = kind
	cached := &p.checksumHashes[p.checksumKind.field-fieldChecksumCRC32]
	if *cached == nil {
		*cached, _ = checksum.New(p.checksumKind.algorithm)
	}
	p.checksumHash = *cached
	p.checksumHash.Reset()
}

// findChecksumHeader returns the kind of the request's only checksum header, or nil.
func findChecksumHeader(m *message) (found *checksumKind, err error) {
	for index := range checksumKinds {
		if kind := &checksumKinds[index]; m.hasField(kind.field) {
			if found != nil {
				return nil, newRequestError("The request has more than one x-amz-checksum header.")
			}
			found = kind
		}
	}
	return found, nil
}

func newChecksumFormatError(kind *checksumKind) error {
	return newRequestError("The %s checksum is not the base64 encoding of %d bytes.", kind.algorithm, kind.size)
}

// Read withholds the last bytes of the body unless the whole body is valid.
func (p *payload) Read(data []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	p.startStreaming()
	var count int
	var err error
	if p.size >= 0 {
		data = data[:min(int64(len(data)), p.size-p.readCount)]
	}
	if len(data) > 0 {
		count, err = p.source.Read(data)
		p.readCount += int64(count)
		p.updateHashes(data[:count])
	}
	if p.readCount > object.MaxPutBytes { // Only a body of an unknown size gets here.
		err = errTooLarge
	}
	if err == nil && p.readCount == p.size {
		err = p.readEnd()
	}
	if errors.Is(err, io.EOF) {
		if err = p.verifyDigests(); err == nil {
			p.err = io.EOF
			return count, io.EOF
		}
	}
	if p.err = err; err != nil {
		return 0, err
	}
	return count, nil
}

// ReadBuffered returns the whole body, which is verified only once VerifyBuffered has succeeded. The bytes are valid until the store has its result.
// It returns nil and no error if the body has not been received whole. Read must then be used.
func (p *payload) ReadBuffered() ([]byte, error) {
	r := p.request
	data := r.received.data.GetBytes()
	if p.readCount > 0 || p.err != nil || r.body != nil || p.size <= 0 || p.size > int64(len(data)) {
		return nil, nil
	}
	queues := &r.server.hashQueues[r.server.loops.GetLoopIndex()]
	if p.expectedMD5 == nil { // Nothing needs the MD5 before the body is stored, so it is computed with those of the whole batch.
		p.md5Queue = queues.md5
	} else {
		p.startStreaming()
	}
	if p.source == &p.chunks {
		data = p.decodeReceived()
	} else {
		r.received.offset, p.readCount = len(data), int64(len(data))
		if p.expectedSHA256 != nil {
			p.sha256Queue = queues.sha256
			p.sha256Queue.AddJob(&p.sha256Job, data)
		}
		p.updateHashes(data)
		p.err = cmp.Or(p.verifyDigests(), io.EOF)
	}
	if !errors.Is(p.err, io.EOF) {
		return nil, cmp.Or(p.VerifyBuffered(), p.err)
	}
	if p.md5Queue != nil {
		p.md5Queue.AddJob(&p.md5Job, data)
	}
	return data, nil
}

// VerifyBuffered makes the check that ReadBuffered has left, so that the bodies of a batch are hashed together. It never waits.
func (p *payload) VerifyBuffered() error {
	queue := p.sha256Queue
	if p.sha256Queue = nil; queue == nil || bytes.Equal(queue.GetDigest(&p.sha256Job), p.expectedSHA256) {
		return nil
	}
	p.err = errPayloadHash
	return p.err
}

// decodeReceived replaces the received bytes with their content, without the aws-chunked framing. It sets p.err.
func (p *payload) decodeReceived() []byte {
	r := p.request
	if p.err = r.api.Memory.Grow(int64(buffer.GetCapacity(int(p.size)))); p.err != nil {
		return nil
	}
	decoded := buffer.Allocate(int(p.size))
	_, _ = io.ReadFull(p, decoded.Bytes)
	r.releaseReceived()
	r.received = receivedBody{data: decoded, offset: len(decoded.Bytes)}
	return decoded.Bytes
}

// updateHashes takes the whole body, unless isStreaming is set.
func (p *payload) updateHashes(data []byte) {
	if p.isStreaming {
		p.fingerprint.AddBytes(data)
	} else {
		p.fingerprint.SetBytes(data)
	}
	if p.pipeline != nil {
		p.pipeline.addBytes(data)
	} else if p.md5Queue == nil {
		p.md5Hash.Write(data)
	}
	if p.expectedSHA256 != nil && p.sha256Queue == nil {
		p.sha256Hash.Write(data)
	}
	if p.checksumHash != nil {
		p.checksumHash.Write(data)
	}
	if p.contentHash != nil {
		p.contentHash.Write(data)
	}
}

// readEnd consumes the framing after the last byte, and returns io.EOF if no data follows.
func (p *payload) readEnd() error {
	count, err := io.ReadFull(p.source, p.digest[:1])
	if count > 0 {
		return errIncompleteBody
	}
	return err
}

func (p *payload) verifyDigests() error {
	p.finishPipeline()
	if p.size >= 0 && p.size != object.UnknownSize && p.readCount != p.size {
		return errIncompleteBody
	}
	if p.expectedSHA256 != nil && p.sha256Queue == nil && !bytes.Equal(p.sha256Hash.Sum(p.digest[:0]), p.expectedSHA256) {
		return errPayloadHash
	}
	if p.checksumHash != nil {
		if p.hasTrailer && p.chunks.trailerName != "" {
			p.expectedChecksum = p.chunks.trailerValue
		}
		if p.expectedChecksum != nil && !bytes.Equal(p.checksumHash.Sum(p.digest[:0]), p.expectedChecksum) {
			return newError(400, "BadDigest", "The body's %s differs from the declared checksum.", p.checksumKind.algorithm)
		}
	}
	if p.expectedMD5 != nil && !bytes.Equal(p.md5Hash.Sum(p.digest[:0]), p.expectedMD5) {
		return errContentMD5
	}
	return nil
}

// GetDigests implements object.Body.
func (p *payload) GetDigests() ([md5.Size]byte, object.Checksum) {
	var result object.Checksum
	if p.checksumKind != nil {
		result = object.Checksum{Algorithm: p.checksumKind.algorithm, Value: p.checksumHash.Sum(nil)}
	}
	if p.md5Queue != nil {
		return [md5.Size]byte(p.md5Queue.GetDigest(&p.md5Job)), result
	}
	p.startStreaming()
	return [md5.Size]byte(p.md5Hash.Sum(p.digest[:0])), result
}

// GetFingerprint implements object.Body.
func (p *payload) GetFingerprint() uint64 {
	return p.fingerprint.GetSum(p.expectedChecksum)
}
