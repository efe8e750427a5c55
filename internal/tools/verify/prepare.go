package verify

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

func (c *client) newWrite(api history.API, targets ...target) *request {
	r := &request{api: api, targets: targets, bodySeed: rand.Uint64(), creationTime: time.Now()}
	if !c.options.IgnoresRequestIDs {
		r.id = cryptorand.Text()
	}
	return r
}

// preparePut returns a request that writes new content to t: a PutObject, a copy of a new
// object, or the completion of a new upload. It returns a PutObject if the preparation fails.
func (c *client) preparePut(t target) *request {
	var r *request
	switch choice := rand.IntN(8); {
	case choice == 0 && c.options.isEnabled(FeatureCopy):
		r = c.prepareCopy(t)
	case choice == 1 && c.options.isEnabled(FeatureMultipart):
		r = c.prepareCompletion(t)
	}
	if r == nil {
		r = c.newWrite(history.APIPutObject, t)
	}
	return r
}

func (c *client) prepareCopy(t target) *request {
	source := c.send(c.newWrite(history.APIPutObject, target{kind: history.KindPut, key: c.group.formatKey("sources/" + cryptorand.Text())}))
	if source.Outcome != history.OutcomeSuccess {
		return nil
	}
	r := c.newWrite(history.APICopyObject, t)
	r.sourceKey, r.content = source.Key, source.Content
	return r
}

func (c *client) prepareCompletion(t target) *request {
	r := c.newWrite(history.APIComplete, t)
	body := generateBody(r.bodySeed)
	r.content = computeContent(body)
	creation := c.sendUnrecorded(&s3client.Request{Method: http.MethodPost, Key: t.key, Query: url.Values{"uploads": {""}}, Headers: buildMetadataHeaders(t.key, r.content)})
	if creation == nil {
		return nil
	}
	r.uploadID = creation.FindElement("UploadId")
	part := c.sendUnrecorded(&s3client.Request{Method: http.MethodPut, Key: t.key, Query: url.Values{"uploadId": {r.uploadID}, "partNumber": {"1"}}, Body: body})
	if part == nil {
		return nil
	}
	r.partETag = part.ETag
	return r
}

// abortUpload deletes the upload of a refused completion, unless the refusal already has.
func (c *client) abortUpload(r *request) {
	message := &s3client.Request{Method: http.MethodDelete, Key: r.targets[0].key, Query: url.Values{"uploadId": {r.uploadID}}, EndpointIndex: rand.IntN(1 << 30)}
	_ = c.store.Do(c.ctx, message, &s3client.Response{}) // An upload that remains changes no key.
}

// sendUnrecorded sends a request that changes no key. It returns nil unless the status is 200.
func (c *client) sendUnrecorded(message *s3client.Request) *s3client.Response {
	var response s3client.Response
	message.EndpointIndex = rand.IntN(1 << 30)
	if c.store.Do(c.ctx, message, &response) != nil {
		return nil
	}
	if response.Status != http.StatusOK {
		c.recordFailure(fmt.Errorf("%s %q?%s: %w", message.Method, message.Key, message.Query.Encode(), response.GetError()))
		return nil
	}
	return &response
}

// newSelfCopy returns a copy of key onto itself. With a checksum algorithm the store must read the body, and without one it need not.
func (c *client) newSelfCopy(key string) *request {
	r := c.newWrite(history.APICopyObject, target{kind: history.KindSelfCopy, key: key})
	r.sourceKey = key
	// S3 refuses a self-copy that changes nothing, and the metadata of the longest keys must not change.
	if rand.IntN(2) == 0 || len(key) == maximumKeySize {
		r.checksumAlgorithm = []string{"CRC32", "CRC32C", "SHA256"}[rand.IntN(3)]
	}
	return r
}
