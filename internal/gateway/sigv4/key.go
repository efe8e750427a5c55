package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"sync"
)

// maxCachedKeys exceeds the jobs that use a gateway at one time, each of which has its own key.
const maxCachedKeys = 16384

// DeriveSecret returns the secret of an access key: 40 characters that are safe in URLs and shells.
func DeriveSecret(clusterSecret []byte, accessKeyID string, salt []byte) string {
	message := binary.AppendUvarint([]byte("tenure access key v1\n"), uint64(len(accessKeyID)))
	digest := computeHMAC(clusterSecret, append(append(message, accessKeyID...), salt...))
	return base32.StdEncoding.EncodeToString(digest[:25])
}

// Key is the signing key of one secret, day and region. It is safe for concurrent use.
type Key struct {
	scope string
	// signers holds *signer, because hmac.New allocates and hashes the key for each use.
	signers sync.Pool
}

// signer is a reusable HMAC of one Key, with a buffer for its input and output.
type signer struct {
	mac     hash.Hash
	storage [384]byte
}

// NewKey derives the S3 signing key for date, which has the form YYYYMMDD.
func NewKey(secret, date, region string) *Key { return newKey(secret, date, region, "s3") }

// NewSTSKey is NewKey for a request of STS.
func NewSTSKey(secret, date, region string) *Key { return newKey(secret, date, region, "sts") }

func newKey(secret, date, region, service string) *Key {
	digest := []byte("AWS4" + secret)
	for _, component := range []string{date, region, service, "aws4_request"} {
		digest = computeHMAC(digest, []byte(component))
	}
	key := &Key{scope: date + "/" + region + "/" + service + "/aws4_request"}
	key.signers.New = func() any { return &signer{mac: hmac.New(sha256.New, digest)} }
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

func (k *Key) signString(algorithm string, timestamp, chain []byte, digest [sha256.Size]byte) (signature Signature) {
	reused := k.signers.Get().(*signer)
	defer k.signers.Put(reused)
	message := append(append(reused.storage[:0], algorithm...), '\n')
	message = append(append(message, timestamp...), '\n')
	message = append(append(message, k.scope...), '\n')
	reused.mac.Reset()
	reused.mac.Write(hex.AppendEncode(append(message, chain...), digest[:]))
	hex.Encode(signature[:], reused.mac.Sum(reused.storage[:0]))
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
