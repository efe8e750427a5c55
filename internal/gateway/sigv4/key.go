package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"sync"
)

const maxCachedKeys = 4096

// DeriveSecret returns the secret of an access key: 40 characters that are safe in URLs and shells.
func DeriveSecret(clusterSecret []byte, accessKeyID string, salt []byte) string {
	message := binary.AppendUvarint([]byte("tenure access key v1\n"), uint64(len(accessKeyID)))
	digest := computeHMAC(clusterSecret, append(append(message, accessKeyID...), salt...))
	return base32.StdEncoding.EncodeToString(digest[:25])
}

// Key is the signing key of one secret, day and region. It is immutable.
type Key struct {
	scope              string
	innerPad, outerPad [sha256.BlockSize]byte
}

// NewKey derives the S3 signing key for date, which has the form YYYYMMDD.
func NewKey(secret, date, region string) *Key {
	digest := []byte("AWS4" + secret)
	for _, component := range []string{date, region, "s3", "aws4_request"} {
		digest = computeHMAC(digest, []byte(component))
	}
	key := &Key{scope: date + "/" + region + ScopeSuffix}
	copy(key.innerPad[:], digest)
	copy(key.outerPad[:], digest)
	for index := range sha256.BlockSize {
		key.innerPad[index] ^= 0x36
		key.outerPad[index] ^= 0x5c
	}
	return key
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// SignRequest signs a canonical request. timestamp has the layout TimeFormat.
func (k *Key) SignRequest(timestamp, canonicalRequest []byte) Signature {
	return k.signString(Algorithm, timestamp, nil, sha256.Sum256(canonicalRequest))
}

// SignChunk signs the chunk of a streaming payload that follows the chunk or request signed by previous.
func (k *Key) SignChunk(timestamp []byte, previous Signature, chunkHash [sha256.Size]byte) Signature {
	var storage [160]byte
	chain := append(append(storage[:0], previous[:]...), "\n"+EmptyPayloadHash+"\n"...)
	return k.signString(Algorithm+"-PAYLOAD", timestamp, chain, chunkHash)
}

// SignTrailer signs the trailer of a streaming payload: lines of "name:value", each ended by a line feed.
func (k *Key) SignTrailer(timestamp []byte, previous Signature, trailer []byte) Signature {
	return k.signString(Algorithm+"-TRAILER", timestamp, append(previous[:], '\n'), sha256.Sum256(trailer))
}

// signString computes the HMAC from the padded keys, because crypto/hmac allocates for each use. BenchmarkSignString compares the two.
func (k *Key) signString(algorithm string, timestamp, chain []byte, digest [sha256.Size]byte) (signature Signature) {
	var storage [448]byte
	message := append(storage[:0], k.innerPad[:]...)
	message = append(append(message, algorithm...), '\n')
	message = append(append(message, timestamp...), '\n')
	message = append(append(message, k.scope...), '\n')
	digest = sha256.Sum256(hex.AppendEncode(append(message, chain...), digest[:]))
	digest = sha256.Sum256(append(append(storage[:0], k.outerPad[:]...), digest[:]...))
	hex.Encode(signature[:], digest[:])
	return signature
}

// KeyCache is a bounded cache of signing keys. Its zero value is ready for concurrent use.
type KeyCache struct {
	mutex sync.RWMutex
	keys  map[string]*Key
}

// GetKey returns the signing key for date and region. identity must determine
// the result of getSecret, which is called only on a cache miss.
func (c *KeyCache) GetKey(identity, date, region []byte, getSecret func() (string, error)) (*Key, error) {
	var storage [192]byte
	name := append(append(storage[:0], date...), '/')
	name = append(append(append(name, region...), '/'), identity...)
	c.mutex.RLock()
	key := c.keys[string(name)]
	c.mutex.RUnlock()
	if key != nil {
		return key, nil
	}
	secret, err := getSecret()
	if err != nil {
		return nil, err
	}
	key = NewKey(secret, string(date), string(region))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedKeys {
		c.keys = make(map[string]*Key)
	}
	c.keys[string(name)] = key
	return key, nil
}
