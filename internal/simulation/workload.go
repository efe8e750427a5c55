package simulation

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	hotPrefix    = "hot/"
	coldPrefix   = "cold/"
	sourcePrefix = "source/"
	// maxReplayDelay bounds the time between a request's outcome and its replay.
	maxReplayDelay = 8 * time.Second
)

func startWorkload(c *cluster) *workload {
	w := &workload{cluster: c, etags: map[string]string{}}
	c.clients = w
	for range c.scenario.HotKeyCount {
		w.keys = append(w.keys, w.generateKey(hotPrefix))
	}
	for id := range c.scenario.ClientCount {
		w.startTask((&client{workload: w, id: id, gatewayIndex: id}).runObjectRequests)
	}
	w.startPatchClients()
	for index := range c.scenario.PipelineClientCount {
		w.startTask((&client{workload: w, id: firstPipelineClientID + index}).runPipelines)
	}
	if c.DrawChance(0.5) {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount}).runBucketRounds)
	}
	if c.DrawChance(0.3) {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 3}).runPutRaces)
	}
	if c.DrawChance(0.3) {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 4}).runAccessRounds)
	}
	if c.DrawChance(0.2) {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 20}).runJobRounds)
	}
	if c.DrawChance(0.2) {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 21}).runContentRounds)
	}
	if c.scenario.HasBackup {
		w.startBackupClients()
	}
	if c.scenario.ChangesCopyCounts {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 5}).runCopyCountChanges)
	}
	if c.scenario.Options.Controller.DayLength != 0 {
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 1}).runExpiration)
		w.startTask((&client{workload: w, id: c.scenario.ClientCount + 2}).runCache)
	}
	return w
}

func (c *client) runObjectRequests() {
	for !c.isStopping {
		c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime))
		if c.DrawChance(0.2) {
			c.gatewayIndex++
		}
		key := c.chooseKey()
		switch choice := c.GetRandom().IntN(100); {
		case choice < 20:
			_ = c.sendUntilDefinite(c.newGet(key))
		case choice < 30:
			_ = c.sendUntilDefinite(c.newHead(key))
		case choice < 34:
			_ = c.sendUntilDefinite(c.newListing(hotPrefix))
		case choice < 43:
			c.sendDelete(c.newCaller(), key, c.DrawChance(0.5))
		case choice < 46:
			c.sendBatchDeletion()
		case choice < 51:
			c.sendCopy(key)
		case choice < 56:
			c.sendMultipartUpload(key)
		case choice < 60:
			c.sendSelfCopy(key)
		default:
			c.sendPut(key)
		}
	}
}

// chooseKey returns a hot key, a new key or any earlier key.
func (c *client) chooseKey() string {
	switch choice := c.GetRandom().IntN(10); {
	case choice < 7:
		return c.keys[c.GetRandom().IntN(c.scenario.HotKeyCount)]
	case choice < 8:
		return c.addKey()
	default:
		return chooseOne(c.GetRandom(), c.keys...)
	}
}

func (c *client) addKey() string {
	c.keys = append(c.keys, c.generateKey(coldPrefix))
	return c.keys[len(c.keys)-1]
}

func getName(key string) object.Name { return object.Name{Bucket: mainBucket, Key: key} }

func (c *client) newHead(key string) *request {
	return c.newAPIRequest(history.Operation{Kind: history.KindHead, Key: key}, func(request *api.Request, record *history.Operation) error {
		version, err := request.LookUpObject(getName(key), api.LookupContent)
		if err == nil {
			record.ETag = version.ETag.String()
			c.checkSyncedCopies(key, version)
		}
		return err
	})
}

func (c *client) newGet(key string) *request {
	return c.newAPIRequest(history.Operation{Kind: history.KindGet, Key: key}, func(request *api.Request, record *history.Operation) error {
		version, err := request.LookUpObject(getName(key), api.LookupContent)
		if err != nil {
			return err
		}
		c.checkSyncedCopies(key, version)
		c.delayReader(version)
		reader, err := request.DownloadObject(getName(key), version, 0, version.Size)
		if err != nil {
			return err
		}
		c.delayReader(version)
		body := make([]byte, version.Size)
		_, err = io.ReadFull(reader, body)
		digest := md5.Sum(body)
		record.ETag, record.Content = version.ETag.String(), hex.EncodeToString(digest[:])
		if err == nil && key == documentKey {
			c.parseDocument(record, body)
		} else if err == nil && !slices.Equal(version.Attributes.Headers, deriveHeaders(key, record.Content)) {
			c.Fail(fmt.Errorf("P3: key=%q has the headers of another version than its body %s", key, record.Content))
		}
		return errors.Join(err, reader.Close())
	})
}

// delayReader lets collection move or delete version before or while it is read (R19).
func (c *client) delayReader(version *object.Object) {
	if c.scenario.Mode == ModeOverlapping && !c.isStopping && (version.Size > 1<<20 || c.DrawChance(0.02)) {
		c.CountFault("reader delayed")
		c.Sleep(c.DrawDuration(0, c.scenario.ClientTimeout*2/3))
	}
}

func (c *client) newListing(prefix string) *request {
	limit := chooseOne(c.GetRandom(), 3, 1000)
	return c.newAPIRequest(history.Operation{Kind: history.KindList, Key: prefix}, func(request *api.Request, record *history.Operation) error {
		for input := (object.ListInput{Bucket: mainBucket, Prefix: prefix, Limit: limit, AllowsShortPage: limit > 3}); ; {
			page, err := request.ListEntries(&input)
			for _, entry := range page.Entries {
				record.Entries = append(record.Entries, history.Entry{Key: entry.Key, ETag: entry.ETag.String()})
			}
			if err != nil || !page.IsTruncated {
				return err
			}
			input.ContinueAfter(page)
		}
	})
}

// newPut draws the condition of a put of body to key.
func (c *client) newPut(key string, body *payload) (object.Write, history.Operation) {
	write := object.Write{Caller: c.newCaller(), Name: getName(key)}
	operation := history.Operation{Kind: history.KindPut, Key: key, RequestID: write.IdempotencyKey, Content: body.getContent()}
	switch choice := c.GetRandom().IntN(10); {
	case choice < 4 && c.etags[key] != "":
		operation.Kind, operation.IfMatch, write.Conditions.IfMatch = history.KindPutIfMatch, c.etags[key], c.etags[key]
	case choice < 7:
		operation.Kind, write.Conditions.IfNoneMatch = history.KindPutIfAbsent, "*"
	}
	return write, operation
}

func (c *client) newWriteRequest(operation history.Operation, call func(*api.Request) (object.WriteResult, error)) *request {
	return c.newAPIRequest(operation, func(request *api.Request, record *history.Operation) error {
		result, err := call(request)
		record.ETag = result.ETag.String()
		return err
	})
}

// sendWrite sends r as clients do: usually with retries, and sometimes with a duplicate, early or late (P4).
func (c *client) sendWrite(r *request) error {
	if c.DrawChance(0.3) {
		duplicator := *c
		duplicator.gatewayIndex++
		delay := c.DrawDuration(0, chooseOne(c.GetRandom(), time.Millisecond, maxReplayDelay, maxReplayDelay))
		if c.Now()+delay < r.windowEnd {
			c.startTask(func() {
				c.Sleep(delay)
				_ = duplicator.sendUntilDefinite(r)
			})
		}
	}
	if c.DrawChance(0.1) {
		return c.sendAttempt(r)
	}
	return c.sendUntilDefinite(r)
}

func (c *client) sendPut(key string) {
	body := c.newPayload()
	write, operation := c.newPut(key, body)
	r := c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.PutObject(body.newInput(write))
	})
	if c.DrawChance(0.1) {
		write.IdempotencyKey, r.operation.RequestID = "", ""
		_ = c.sendAttempt(r)
		return
	}
	if isDefinite(c.sendWrite(r)) && c.DrawChance(0.05) {
		otherBody := c.newPayload()
		other := c.newAPIRequest(history.Operation{RequestID: write.IdempotencyKey}, func(request *api.Request, _ *history.Operation) error {
			_, err := request.PutObject(otherBody.newInput(write))
			return err
		})
		other.windowEnd = r.windowEnd
		c.expectResult("P4: a put with a used request ID and another body", c.sendAttempt(other), object.ErrRequestMismatch)
	}
}

// sendBatchDeletion does what the front end does for DeleteObjects: concurrent deletes with one request ID.
func (c *client) sendBatchDeletion() {
	caller := c.newCaller()
	for _, index := range c.GetRandom().Perm(c.scenario.HotKeyCount)[:2] {
		sender := *c
		c.startTask(func() { sender.sendDelete(caller, c.keys[index], c.DrawChance(0.5)) })
	}
}

func (c *client) sendDelete(caller object.Caller, key string, isConditional bool) {
	write := object.Write{Caller: caller, Name: getName(key)}
	operation := history.Operation{Kind: history.KindDelete, Key: key, RequestID: write.IdempotencyKey}
	if isConditional && c.etags[key] != "" {
		operation.Kind, operation.IfMatch, write.Conditions.IfMatch = history.KindDeleteIfMatch, c.etags[key], c.etags[key]
	}
	_ = c.sendWrite(c.newAPIRequest(operation, func(request *api.Request, _ *history.Operation) error {
		return request.DeleteObject(new(write))
	}))
}
