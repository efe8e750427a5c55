package bench

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	artifactPrefix = "cas/"
	// artifactKeySize is the length in bytes of the binary form of an artifact's key.
	artifactKeySize = 28
	keyNumberBits   = 40
	// missingNumberBase is the lowest key number that no run ever writes.
	missingNumberBase = 1 << (keyNumberBits - 1)
	// maximumClientCount is the number of client indexes that fit in a key.
	maximumClientCount = 1 << (64 - keyNumberBits)
	sizeQuantileCount  = 1 << 16
	lognormalSigma     = 1.2
)

// Sizes describes the distribution of body sizes.
type Sizes struct {
	MeanBytes int `json:"mean_bytes"`
	// Fixed gives every body MeanBytes. Otherwise sizes are lognormal: the
	// median is 0.49, the 99th percentile 7.9 and the maximum 87 times the mean.
	Fixed bool `json:"fixed"`
	// IsBuildCache selects buildCacheQuantiles, and overrides the other fields.
	IsBuildCache bool `json:"is_build_cache,omitempty"`
}

// buildCacheQuantiles holds the share of the bodies with at most 10, 100, 1,000 and so on bytes. They are from the histogram
// of 101,472 stored blobs in BuildBuddy's load tool, tools/cacheload. The 0.1% beyond the last quantile get its size.
var buildCacheQuantiles = [...]float64{0, 0.33, 0.66, 0.86, 0.962, 0.994, 0.999}

// getBuildCacheSize interpolates logarithmically between buildCacheQuantiles.
func getBuildCacheSize(quantile float64) float64 {
	upper, _ := slices.BinarySearch(buildCacheQuantiles[:], quantile)
	if upper == len(buildCacheQuantiles) {
		return math.Pow10(upper)
	}
	lowerShare, upperShare := buildCacheQuantiles[upper-1], buildCacheQuantiles[upper]
	return math.Pow(10, float64(upper)+(quantile-lowerShare)/(upperShare-lowerShare))
}

// sizeTable holds equally likely sizes.
type sizeTable []int

func newSizeTable(sizes Sizes) sizeTable {
	if sizes.Fixed && !sizes.IsBuildCache {
		return sizeTable{sizes.MeanBytes}
	}
	table := make(sizeTable, sizeQuantileCount)
	for index := range table {
		quantile := (float64(index) + 0.5) / sizeQuantileCount
		if sizes.IsBuildCache {
			table[index] = int(math.Round(getBuildCacheSize(quantile)))
			continue
		}
		deviation := math.Sqrt2 * math.Erfinv(2*quantile-1)
		table[index] = int(math.Round(float64(sizes.MeanBytes) * math.Exp(lognormalSigma*deviation-lognormalSigma*lognormalSigma/2)))
	}
	return table
}

// selectSize returns the size that belongs to a pair of integers.
func (t sizeTable) selectSize(first, second uint64) int {
	return t[hashIntegers(first, second).Lo%uint64(len(t))]
}

func hashIntegers(values ...uint64) xxh3.Uint128 {
	encoded := make([]byte, 0, 64)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return xxh3.Hash128(encoded)
}

// artifactID identifies an immutable object. Its key and body are functions of the ID.
type artifactID struct {
	seed        uint64
	clientIndex uint64
	number      uint64
}

// generator derives keys and bodies. AES with a fixed key serves as a fast
// permutation and pseudorandom stream here; it protects nothing.
type generator struct{ block cipher.Block }

func newGenerator() generator {
	block, err := aes.NewCipher([]byte("tenure-bench-v1."))
	if err != nil {
		panic(err)
	}
	return generator{block}
}

// encodeID permutes id into the first 16 bytes of destination.
func (g generator) encodeID(destination []byte, id artifactID) {
	binary.BigEndian.PutUint64(destination, id.seed)
	binary.BigEndian.PutUint64(destination[8:], id.clientIndex<<keyNumberBits|id.number)
	g.block.Encrypt(destination, destination)
}

// formatKey returns prefix and 56 hexadecimal digits: the permuted id and a checksum of it.
func (g generator) formatKey(prefix string, id artifactID) string {
	var raw [2 * aes.BlockSize]byte
	g.encodeID(raw[:], id)
	g.block.Encrypt(raw[aes.BlockSize:], raw[:])
	return string(hex.AppendEncode(append(make([]byte, 0, 80), prefix...), raw[:artifactKeySize]))
}

// parseKey inverts formatKey for artifactPrefix.
func (g generator) parseKey(key string) (artifactID, bool) {
	raw, err := hex.DecodeString(strings.TrimPrefix(key, artifactPrefix))
	if err != nil || len(raw) != artifactKeySize {
		return artifactID{}, false
	}
	g.block.Decrypt(raw, raw)
	position := binary.BigEndian.Uint64(raw[8:])
	id := artifactID{seed: binary.BigEndian.Uint64(raw), clientIndex: position >> keyNumberBits, number: position & (1<<keyNumberBits - 1)}
	return id, g.formatKey(artifactPrefix, id) == key
}

// fillBody returns size incompressible bytes that depend only on identity. It reuses storage.
func (g generator) fillBody(storage []byte, size int, identity ...uint64) []byte {
	body := slices.Grow(storage[:0], size)[:size]
	clear(body)
	vector := hashIntegers(identity...).Bytes()
	cipher.NewCTR(g.block, vector[:]).XORKeyStream(body, body)
	return body
}

func computeETag(body []byte) string {
	digest := md5.Sum(body)
	return hex.EncodeToString(digest[:])
}

// isOpaqueETag reports whether etag has the form that Tenure gives a replace whose MD5 was recently the key's ETag.
func isOpaqueETag(etag string) bool {
	return len(etag) == 2*md5.Size+2 && strings.HasSuffix(etag, "-1")
}
