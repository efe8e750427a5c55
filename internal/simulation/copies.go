package simulation

import (
	"fmt"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

// putSource stores body under a new key.
func (c *client) putSource(body *payload) (source object.CopySource, isStored bool) {
	write := object.Write{Caller: c.newCaller(), Name: getName(c.generateKey(sourcePrefix))}
	operation := history.Operation{Kind: history.KindPut, Key: write.Key, RequestID: write.IdempotencyKey, Content: body.getContent()}
	return object.CopySource{Name: write.Name}, c.sendUntilDefinite(c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.PutObject(body.newInput(write))
	})) == nil
}

// sendCopy copies a new object to key, deletes the source, and replays the copy (R15).
func (c *client) sendCopy(key string) {
	body := c.newPayload()
	source, isStored := c.putSource(body)
	if !isStored {
		return
	}
	write, operation := c.newPut(key, body)
	operation.API = history.APICopyObject
	r := c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		headers := deriveHeaders(key, body.getContent())
		return request.CopyObject(&object.CopyInput{Write: write, Source: source, Headers: headers, KeepSourceHeaders: len(key) == len(source.Key)})
	})
	if isDefinite(c.sendUntilDefinite(r)) {
		c.sendDelete(c.newCaller(), source.Key, false)
		_ = c.sendAttempt(r)
	}
}

// sendSelfCopy copies key onto itself, often while another request writes it. With a
// checksum algorithm the gateway rewrites the body, and must not bring back a replaced version.
func (c *client) sendSelfCopy(key string) {
	input := object.CopyInput{
		Write: object.Write{Caller: c.newCaller(), Name: getName(key)}, Source: object.CopySource{Name: getName(key)},
		KeepSourceHeaders: true, ChecksumAlgorithm: chooseOne(c.GetRandom(), "", "CRC32", "SHA256"),
	}
	if racer := *c; c.DrawChance(0.5) {
		c.startTask(func() {
			if c.DrawChance(0.7) {
				racer.sendPut(key)
			} else {
				racer.sendDelete(c.newCaller(), key, true)
			}
			_ = racer.sendUntilDefinite(racer.newGet(key))
		})
	}
	operation := history.Operation{Kind: history.KindSelfCopy, API: history.APICopyObject, Key: key, RequestID: input.IdempotencyKey}
	if c.sendWrite(c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) { return request.CopyObject(new(input)) })) == nil {
		c.CountFault("reached: self-copy")
	}
}

// sendMultipartUpload writes key through an upload with one part, which it may upload twice.
// The condition is on the creation or on the completion.
func (c *client) sendMultipartUpload(key string) {
	body := c.newPayload()
	completion, operation := c.newPut(key, body)
	operation.API = history.APIComplete
	creation := object.Write{Caller: c.newCaller(), Name: getName(key)}
	if c.DrawChance(0.3) {
		creation.Conditions, completion.Conditions = completion.Conditions, object.Conditions{}
	}
	uploadID, isCreated := c.createUpload(creation, body)
	if !isCreated || c.DrawChance(0.5) && !c.sendPart(key, uploadID, c.newPayload()) || !c.sendPart(key, uploadID, body) {
		return
	}
	c.Sleep(c.DrawSkewedDuration(4 * c.scenario.MaxThinkTime))
	parts := []object.CompletedPart{{Number: 1, ETag: body.getContent()}}
	err := c.sendWrite(c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.CompleteUpload(&object.CompleteInput{Write: completion, UploadID: uploadID, Parts: parts})
	}))
	if err != nil && isDefinite(err) {
		c.expectResult("AbortUpload after a refused completion", c.sendCall(creation.IdempotencyKey, func(request *api.Request) error {
			return request.AbortUpload(&object.Write{Name: creation.Name}, uploadID)
		}), nil)
	}
}

func (c *client) createUpload(creation object.Write, body *payload) (uploadID string, isCreated bool) {
	isCreated = c.expectResult("CreateUpload", c.sendCall(creation.IdempotencyKey, func(request *api.Request) error {
		created, err := request.CreateUpload(new(creation), object.Attributes{Headers: deriveHeaders(creation.Key, body.getContent())})
		if err == nil && uploadID != "" && created != uploadID {
			c.Fail(fmt.Errorf("P4: one CreateUpload request returned the upload IDs %s and %s", uploadID, created))
		} else if err == nil {
			uploadID = created
		}
		return err
	}), nil)
	return uploadID, isCreated
}

// sendPart uploads body, or copies it from a new object.
func (c *client) sendPart(key, uploadID string, body *payload) (isStored bool) {
	write, name := object.Write{Caller: c.newCaller(), Name: getName(key)}, object.PartName{UploadID: uploadID, PartNumber: 1}
	if c.DrawChance(0.2) {
		source, isStored := c.putSource(body)
		return isStored && c.expectResult("UploadPartCopy", c.sendCall(write.IdempotencyKey, func(request *api.Request) error {
			_, err := request.UploadPartCopy(&object.PartCopyInput{Write: write, PartName: name, Source: source})
			return err
		}), nil)
	}
	return c.expectResult("UploadPart", c.sendCall(write.IdempotencyKey, func(request *api.Request) error {
		input := body.newInput(write)
		_, err := request.UploadPart(&object.PartInput{Write: write, PartName: name, Body: input.Body, Size: input.Size})
		return err
	}), nil)
}
