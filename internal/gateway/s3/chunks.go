package s3

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"hash"
	"io"
	"strconv"

	"tenure/internal/gateway/sigv4"
)

const (
	chunkBufferBytes    = 4096
	maxTrailerLineCount = 8
)

var (
	errChunkFraming = newRequestError("The body is not valid aws-chunked encoding.")
	errTrailer      = newError(400, "MalformedTrailerError", "The trailer is malformed, or differs from x-amz-trailer.")
)

// chunkSigner is the chain of signatures that starts with the request's.
type chunkSigner struct {
	key       *sigv4.Key
	timestamp []byte
	previous  sigv4.Signature
}

// chunkReader decodes aws-chunked. It returns a chunk's bytes before it has
// verified them, but io.EOF only after every signature and the trailer.
type chunkReader struct {
	source *bufio.Reader
	// signer is nil if the chunks are unsigned.
	signer     *chunkSigner
	chunkHash  hash.Hash
	hasTrailer bool
	// trailerName is the checksum that the trailer must hold, if any. trailerValue is its decoded value.
	trailerName  string
	trailerValue []byte

	isInChunk      bool
	remainingBytes uint64
	signature      sigv4.Signature
	digest         [sha256.Size]byte
}

func (c *chunkReader) reset(source io.Reader, signer *chunkSigner, chunkHash hash.Hash, hasTrailer bool) {
	if c.source == nil {
		c.source = bufio.NewReaderSize(source, chunkBufferBytes)
	}
	c.source.Reset(source)
	*c = chunkReader{source: c.source, signer: signer, chunkHash: chunkHash, hasTrailer: hasTrailer}
}

// Read must not be called again after it has returned an error.
func (c *chunkReader) Read(data []byte) (int, error) {
	if c.remainingBytes == 0 {
		if err := c.advanceChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.source.Read(data[:min(uint64(len(data)), c.remainingBytes)])
	c.remainingBytes -= uint64(count)
	if c.signer != nil {
		c.chunkHash.Write(data[:count])
	}
	if errors.Is(err, io.EOF) {
		err = errIncompleteBody
	}
	return count, err
}

// advanceChunk finishes the current chunk and starts the next. After the last it returns io.EOF.
func (c *chunkReader) advanceChunk() error {
	if c.isInChunk {
		if line, err := c.readFramingLine(); err != nil {
			return err
		} else if len(line) > 0 {
			return errChunkFraming
		}
		if err := c.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := c.readFramingLine()
	if err != nil {
		return err
	}
	size, signature, isSigned := bytes.Cut(line, []byte(";chunk-signature="))
	c.remainingBytes, err = strconv.ParseUint(string(size), 16, 63)
	if err != nil || isSigned != (c.signer != nil) || (isSigned && len(signature) != len(c.signature)) {
		return errChunkFraming
	}
	copy(c.signature[:], signature)
	if c.isInChunk = true; c.remainingBytes > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *chunkReader) verifyChunk() error {
	if c.signer == nil {
		return nil
	}
	c.chunkHash.Sum(c.digest[:0])
	c.chunkHash.Reset()
	c.signer.previous = c.signer.key.SignChunk(c.signer.timestamp, c.signer.previous, c.digest)
	if subtle.ConstantTimeCompare(c.signer.previous[:], c.signature[:]) != 1 {
		return errSignatureMismatch
	}
	return nil
}

// readTrailer reads to the end of the body. It skips empty lines, whose placement differs between clients.
func (c *chunkReader) readTrailer() error {
	var signedText, signature []byte
	for range maxTrailerLineCount {
		line, err := c.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case len(line) == 0:
		case c.trailerValue == nil && c.trailerName != "" && bytes.EqualFold(name, []byte(c.trailerName)):
			decoded, err := base64.StdEncoding.AppendDecode(nil, value)
			if err != nil {
				return errTrailer
			}
			c.trailerValue = decoded
			signedText = append(append([]byte(c.trailerName+":"), value...), '\n')
		case signature == nil && string(name) == "x-amz-trailer-signature":
			signature = bytes.Clone(value)
		default:
			return errTrailer
		}
		if err != nil {
			return c.verifyTrailer(signedText, signature)
		}
	}
	return errTrailer
}

// verifyTrailer returns io.EOF if the trailer is complete and authentic.
func (c *chunkReader) verifyTrailer(signedText, signature []byte) error {
	if c.trailerName != "" && c.trailerValue == nil {
		return errTrailer
	}
	if c.signer != nil && c.hasTrailer {
		expected := c.signer.key.SignTrailer(c.signer.timestamp, c.signer.previous, signedText)
		if subtle.ConstantTimeCompare(expected[:], signature) != 1 {
			return errSignatureMismatch
		}
	}
	return io.EOF
}

func (c *chunkReader) readFramingLine() ([]byte, error) {
	line, err := c.readLine()
	if errors.Is(err, io.EOF) {
		err = errIncompleteBody
	}
	return line, err
}

func (c *chunkReader) readLine() ([]byte, error) {
	line, err := c.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		err = errChunkFraming
	}
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r")), err
}
