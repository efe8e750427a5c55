package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tenure/internal/archive/store"
)

const (
	// fillerPrefix has the files of ProbeCapacity. No record refers to them. They are beside the packs, whose quota they measure.
	fillerPrefix = "packs/filler/"
	// A probe stores at least minFillerCount files, each of at most maxFillerBytes.
	minFillerCount = 32
	maxFillerBytes = 16 << 20
)

// measureFreeBytes returns the free space that source reports, or else what its files leave of capacityBytes.
func measureFreeBytes(source store.Store, capacityBytes int64) (freeBytes int64, isReported bool, err error) {
	if freeBytes, err = source.GetFreeBytes(); err != nil || freeBytes != store.UnlimitedBytes {
		return freeBytes, true, err
	}
	usedBytes, err := measureUsedBytes(source)
	return max(0, capacityBytes-usedBytes), false, err
}

// measureUsedBytes omits the files of a probe.
func measureUsedBytes(source store.Store) (usedBytes int64, err error) {
	err = store.VisitFiles(source, "", func(file store.File) error {
		if !strings.HasPrefix(file.Name, fillerPrefix) {
			usedBytes += file.SizeBytes
		}
		return nil
	})
	return usedBytes, err
}

// ProbeCapacity stores up to byteCount bytes in temporary files, and returns a total size that target has thus been shown to accept.
// isLimited is set if a put has failed, or isCanceled has ended the probe.
func ProbeCapacity(target store.Store, byteCount int64, nonce uint64, isCanceled func() bool) (capacityBytes int64, isLimited bool, err error) {
	usedBefore, err := measureUsedBytes(target)
	if err != nil {
		return 0, false, err
	}
	// The content is random, since a store may compress or deduplicate it.
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], nonce)
	random, content := rand.NewChaCha8(seed), make([]byte, min(maxFillerBytes, byteCount/minFillerCount+1))
	var storedBytes int64
	for ; storedBytes < byteCount; storedBytes += int64(len(content)) {
		// A put that has timed out may still read content, so none follows a failed one.
		_, _ = random.Read(content)
		if isLimited = isCanceled() || target.Put(fmt.Sprintf("%s%016x-%d", fillerPrefix, nonce, storedBytes), content) != nil; isLimited {
			// A store may accept the put that exceeds its quota.
			storedBytes = max(0, storedBytes-int64(len(content)))
			break
		}
	}
	deleteErr := DeleteFillers(target)
	// A pruning may have freed some of the space that the probe has used.
	usedAfter, err := measureUsedBytes(target)
	return min(usedBefore, usedAfter) + storedBytes, isLimited, cmp.Or(deleteErr, err)
}

// DeleteFillers deletes the files of every ProbeCapacity, also of one whose process has crashed.
func DeleteFillers(target store.Store) error {
	var names []string
	err := store.VisitFiles(target, fillerPrefix, func(file store.File) error {
		names = append(names, file.Name)
		return nil
	})
	for batch := range slices.Chunk(names, deleteBatchSize) {
		err = cmp.Or(err, target.Delete(batch...))
	}
	return err
}
