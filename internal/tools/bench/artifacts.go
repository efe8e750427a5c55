package bench

import (
	"bytes"
	"fmt"
	"math"
	"net/http"

	"tenure/internal/tools/s3client"
)

// racerCount is the number of creates, each with its own body, that race for a duplicated key.
const racerCount = 2

// ArtifactSet describes the immutable objects that one process created. It
// suffices to regenerate each of their keys and bodies.
type ArtifactSet struct {
	Seed           uint64  `json:"seed"`
	ClientIndex    uint64  `json:"client_index"`
	Sizes          Sizes   `json:"sizes"`
	DuplicateRatio float64 `json:"duplicate_ratio"`
	// MayBeRemoved is set if the store may have evicted or expired any of the artifacts.
	MayBeRemoved bool `json:"may_be_removed,omitempty"`
	// KeyCount bounds the key numbers, which start at 0.
	KeyCount uint64 `json:"key_count"`
	// Unacknowledged holds the key numbers that may or may not exist.
	Unacknowledged NumberSet `json:"unacknowledged,omitempty"`
}

func (s *ArtifactSet) getID(number uint64) artifactID {
	return artifactID{seed: s.Seed, clientIndex: s.ClientIndex, number: number}
}

func (s *ArtifactSet) getAcknowledgedCount() uint64 {
	return s.KeyCount - s.Unacknowledged.countNumbers()
}

func (s *ArtifactSet) isAcknowledged(number uint64) bool {
	return number < s.KeyCount && !s.Unacknowledged.hasNumber(number)
}

// artifactSource regenerates the objects of an ArtifactSet.
type artifactSource struct {
	ArtifactSet
	generator generator
	sizeTable sizeTable
}

func newArtifactSource(set ArtifactSet) *artifactSource {
	return &artifactSource{ArtifactSet: set, generator: newGenerator(), sizeTable: newSizeTable(set.Sizes)}
}

func (s *artifactSource) getKey(number uint64) string {
	return s.generator.formatKey(artifactPrefix, s.getID(number))
}

// getSize does not depend on the seed, so that the hottest keys have the same sizes in every run.
func (s *artifactSource) getSize(number uint64) int {
	return s.sizeTable.selectSize(s.ClientIndex, number)
}

// getVariantCount returns the number of different bodies that are sent for a key.
func (s *artifactSource) getVariantCount(number uint64) uint64 {
	if float64(hashIntegers(s.Seed, s.ClientIndex, number).Hi)/math.MaxUint64 < s.DuplicateRatio {
		return racerCount
	}
	return 1
}

func (s *artifactSource) fillBody(storage []byte, number, variant uint64) []byte {
	return s.generator.fillBody(storage, s.getSize(number), s.Seed, s.ClientIndex, number, variant)
}

// checkRead checks the response to a GET or HEAD of an acknowledged key. If
// expectedETag is empty, it is computed from the body. scratch is reused.
func (s *artifactSource) checkRead(method string, number uint64, response *s3client.Response, expectedETag string, scratch *[]byte) error {
	if response.Status != http.StatusOK {
		return fmt.Errorf("%s of acknowledged key %q returned status %d", method, s.getKey(number), response.Status)
	}
	if method == http.MethodHead && response.ContentLength != s.getSize(number) {
		return fmt.Errorf("HEAD of key %q returned size %d, expected %d", s.getKey(number), response.ContentLength, s.getSize(number))
	}
	variantCount := s.getVariantCount(number)
	if method == http.MethodHead && expectedETag != "" && response.ETag == expectedETag {
		return nil
	}
	for variant := range variantCount {
		*scratch = s.fillBody(*scratch, number, variant)
		if method == http.MethodGet && !bytes.Equal(*scratch, response.Body) {
			continue
		}
		// The body of a raced key is always hashed, to exclude the loser's body under the winner's ETag.
		isKnown := expectedETag != "" && variantCount == 1
		if (expectedETag == "" || response.ETag == expectedETag) && (isKnown || response.ETag == computeETag(*scratch)) {
			return nil
		}
	}
	return fmt.Errorf("%s of key %q returned ETag %q and %d body bytes, which do not match the acknowledged write", method, s.getKey(number), response.ETag, len(response.Body))
}
