package gateway

import (
	"bytes"
	"cmp"
	"io"
	"os"

	"tenure/internal/clustermap"
	"tenure/internal/object"
	"tenure/internal/sched"
)

const maxInlineBytes = 64 << 10

// overlapSyncs enables a prototype, for measurement only.
var overlapSyncs = os.Getenv("TENURE_OVERLAP_SYNCS") != ""

// replaceWithOverlap commits the body inside its entry while the storage servers
// sync it, so a reader never finds a pointer to unsynced bytes. The prototype omits
// the second commit that would exchange the inline body for its pieces.
func (g *Gateway) replaceWithOverlap(write *pendingWrite, input *object.PutInput) (object.WriteResult, error) {
	body, err := io.ReadAll(input.Body)
	if err != nil {
		return object.WriteResult{}, err
	}
	version, runtime := &write.Object, g.endpoint.Runtime
	version.Size, version.Inline = input.Size, body
	version.ETag.Digest, version.Attributes.Checksum = input.Body.GetDigests()
	version.Creator.Fingerprint = computeFingerprint(&input.Write, input.Headers, appendPutTarget(bytes.Clone(version.ETag.Digest[:]), input))
	var storeErr error
	stored := runtime.NewSignal()
	runtime.Go(func() {
		_, storeErr = g.data.Write(bytes.NewReader(body), version.Size, clustermap.ClassVolatile)
		stored.Notify()
	})
	outcome, err := g.commitWrite(write)
	stored.Wait(sched.Forever)
	return outcome.Result, cmp.Or(err, storeErr)
}
