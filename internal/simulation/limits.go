package simulation

import (
	"strings"

	"tenure/internal/object"
)

// The limits that the S3 front end enforces.
const (
	maxKeyBytes          = 1024
	maxStoredHeaderBytes = 8 << 10
	// sharedPrefixBytes is the length of the prefix that long keys have in common.
	sharedPrefixBytes = 900
)

// generateKey returns a new key under prefix, which has the maximum size with Scenario.LongKeyProbability.
func (w *workload) generateKey(prefix string) string {
	if !w.DrawChance(w.scenario.LongKeyProbability) {
		return w.generateName(prefix)
	}
	key := w.generateName(prefix + strings.Repeat("p", sharedPrefixBytes))
	return key + strings.Repeat("s", maxKeyBytes-len(key))
}

// deriveHeaders returns the stored headers of an object. Those of a key of the maximum size
// have the maximum size too, and repeat content, so that a reader can verify them.
func deriveHeaders(key, content string) []object.Header {
	if len(key) < maxKeyBytes {
		return nil
	}
	const name = "content-disposition"
	return []object.Header{{Name: name, Value: strings.Repeat(content, maxStoredHeaderBytes/len(content))[len(name):]}}
}
