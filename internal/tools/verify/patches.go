package verify

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"net/http"
	"strings"

	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

// documentName is the key of each group that receives patches among puts and deletes.
const documentName = mutableDirectory + "document.json"

func isDocumentKey(key string) bool { return strings.HasSuffix(key, documentName) }

// lacksPatches reports whether the store answers a patch of an absent key with anything but 404, as other S3 stores do.
func (v *Verifier) lacksPatches(ctx context.Context) bool {
	var response s3client.Response
	return v.store.Do(ctx, s3client.NewPatch(v.prefix+"absent", []byte("[]")), &response) == nil && response.Status != http.StatusNotFound
}

func (c *client) newDocumentWrite(api history.API, t target) *request {
	r := c.newWrite(api, t)
	r.element = cryptorand.Text()
	return r
}

// mutateDocument needs request IDs, since a store accepts no patch without one.
func (c *client) mutateDocument() {
	if !c.options.isEnabled(FeaturePatch) || c.options.IgnoresRequestIDs {
		return
	}
	key := c.group.prefix + documentName
	if rand.IntN(2) == 0 {
		c.rememberVersion(c.readKey(key))
	}
	var writes []*request
	switch choice := rand.IntN(40); {
	case choice == 0:
		writes = append(writes, c.newWrite(history.APIDeleteObject, c.drawDeletion(key)))
	case choice < 3:
		writes = append(writes, c.newDocumentWrite(history.APIPutObject, target{kind: history.KindPut, key: key}))
	case choice < 6 && c.etags[key] != "":
		writes = append(writes, c.newDocumentWrite(history.APIPutObject, target{history.KindPutIfMatch, key, c.etags[key]}))
	}
	// Simultaneous patches make the store decide several together.
	for range 1 + rand.IntN(racerCount) - len(writes) {
		writes = append(writes, c.drawPatch(key))
	}
	result := c.sendWrites(writes...)[0]
	if result.Outcome == history.OutcomeNotFound {
		result = c.sendWrites(c.newDocumentWrite(history.APIPutObject, target{kind: history.KindPutIfAbsent, key: key}))[0]
	}
	c.rememberVersion(result)
}

func (c *client) drawPatch(key string) *request {
	r := c.newDocumentWrite(history.APIPatchObject, target{kind: history.KindPatch, key: key})
	switch rand.IntN(5) {
	case 0:
		r.targets[0].ifMatch = c.etags[key]
	case 1:
		r.ifContent = c.lastElement
	}
	return r
}

func (c *client) rememberVersion(operation history.Operation) {
	if c.rememberETag(operation); operation.Outcome == history.OutcomeSuccess && operation.Content != "" {
		c.lastElement = operation.Content
	}
}
