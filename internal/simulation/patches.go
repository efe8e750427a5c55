package simulation

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	// documentKey receives patches among puts and deletes.
	documentKey = hotPrefix + "document.json"
	// firstPatchClientID is above the IDs of all other clients.
	firstPatchClientID = 1000
)

// patchClient writes and reads documentKey.
type patchClient struct {
	client
	// lastElement is that of the last version that the client wrote.
	lastElement string
}

func (w *workload) startPatchClients() {
	for index := range w.GetRandom().IntN(3) {
		w.startTask((&patchClient{client: client{workload: w, id: firstPatchClientID + index, gatewayIndex: index}}).runRequests)
	}
}

func (c *patchClient) runRequests() {
	for !c.isStopping {
		c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime))
		switch choice := c.GetRandom().IntN(100); {
		case choice < 25:
			_ = c.sendUntilDefinite(c.newGet(documentKey))
		case choice < 27:
			c.sendDelete(c.newCaller(), documentKey, c.DrawChance(0.5))
		case choice < 37:
			c.putDocument()
		default:
			c.racePatches()
		}
	}
}

func (c *patchClient) putDocument() {
	element := c.generateName("element-")
	body := &payload{data: history.BuildDocument(element)}
	body.digest = md5.Sum(body.data)
	write, operation := c.newPut(documentKey, body)
	operation.Content = element
	_ = c.sendElement(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.PutObject(&object.PutInput{Write: write, Body: payloadReader{bytes.NewReader(body.data), body.digest}, Size: int64(len(body.data))})
	})
}

// racePatches sends up to three patches at once, so that the owner groups them, and waits for all.
func (c *patchClient) racePatches() {
	pendingCount, done := c.GetRandom().IntN(3), c.NewSignal()
	for index := range pendingCount {
		racer := *c
		racer.gatewayIndex += index
		c.startTask(func() {
			_ = racer.sendPatch()
			pendingCount--
			done.Notify()
		})
	}
	if errors.Is(c.sendPatch(), object.ErrNoSuchKey) {
		c.putDocument()
	}
	for pendingCount > 0 {
		done.Wait(recoveryTimeout)
	}
}

func (c *patchClient) sendPatch() error {
	input := object.PatchInput{Write: object.Write{Caller: c.newCaller(), Name: getName(documentKey)}}
	operation := history.Operation{Kind: history.KindPatch, API: history.APIPatchObject, Key: documentKey, RequestID: input.IdempotencyKey, Content: c.generateName("element-")}
	switch c.GetRandom().IntN(5) {
	case 0:
		operation.IfMatch, input.Conditions.IfMatch = c.etags[documentKey], c.etags[documentKey]
	case 1:
		operation.IfContent = c.lastElement
	}
	input.Patch = history.BuildPatch(operation.Content, operation.IfContent)
	return c.sendElement(operation, func(request *api.Request) (object.WriteResult, error) {
		result, err := request.PatchObject(new(input))
		if err == nil && result.ETag.Suffix != 0 {
			c.CountFault("reached: patch inside a group")
		}
		return result, err
	})
}

func (c *patchClient) sendElement(operation history.Operation, call func(*api.Request) (object.WriteResult, error)) error {
	err := c.sendWrite(c.newWriteRequest(operation, call))
	if err == nil {
		c.lastElement = operation.Content
	}
	return err
}

func (c *client) parseDocument(record *history.Operation, body []byte) {
	if err := record.ParseDocument(body); err != nil {
		c.Fail(fmt.Errorf("P2: key=%q: %w", record.Key, err))
	}
}
