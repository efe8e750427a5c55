package verify

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

const (
	// pipelinedDirectory holds one key for each client, which no other client writes.
	pipelinedDirectory = "pipelined/"
	maximumChainLength = 8
)

func isPipelinedReplace(operation history.Operation) bool {
	return operation.Kind == history.KindPutIfMatch && operation.Outcome == history.OutcomeSuccess && strings.Contains(operation.Key, "/"+pipelinedDirectory)
}

// sendChain pipelines replaces that each name the MD5 of the previous one, among stale replaces and reads. It needs request
// IDs, with which it repeats the requests that have no response, so that each chain begins with no write in flight.
func (c *client) sendChain() {
	if !c.options.isEnabled(FeaturePipelining) || c.options.IgnoresRequestIDs {
		return
	}
	key := c.group.formatKey(fmt.Sprint(pipelinedDirectory, c.index, "-", c.chainKeyNumber))
	current := c.readKey(key)
	if current.Outcome == history.OutcomeNotFound {
		current = c.send(c.newWrite(history.APIPutObject, target{kind: history.KindPutIfAbsent, key: key}))
	}
	if current.Outcome != history.OutcomeSuccess {
		c.chainKeyNumber++
		return
	}
	chain := c.drawChain(key, current.ETag)
	operations := c.sendPipelined(chain)
	if err := checkSerialOrder(current.ETag, operations); err != nil {
		c.recordFailure(fmt.Errorf("pipelined requests of key %q: %w", key, err))
	}
	for index, r := range chain {
		needsOutcome := r.id != "" && operations[index].Outcome == history.OutcomeUnknown
		if needsOutcome && c.sendWrites(r)[0].Outcome == history.OutcomeUnknown {
			c.chainKeyNumber++
		}
	}
}

func (c *client) drawChain(key, etag string) (chain []*request) {
	etags := []string{etag}
	for range 3 + rand.IntN(maximumChainLength-2) {
		switch choice := rand.IntN(10); {
		case choice == 0:
			chain = append(chain, newRead(history.KindGet, key))
		case choice == 1 && len(etags) > 1:
			chain = append(chain, c.newWrite(history.APIPutObject, target{history.KindPutIfMatch, key, etags[len(etags)-2]}))
		default:
			r := c.newWrite(history.APIPutObject, target{history.KindPutIfMatch, key, etags[len(etags)-1]})
			chain, etags = append(chain, r), append(etags, computeContent(generateBody(r.bodySeed)))
		}
	}
	return chain
}

// sendPipelined records one attempt of each request of chain. It sometimes closes the connection before the responses.
func (c *client) sendPipelined(chain []*request) []history.Operation {
	messages, operations, start := make([]*s3client.Request, len(chain)), make([]history.Operation, len(chain)), time.Since(c.startTime)
	for index, r := range chain {
		t, operation := r.targets[0], &operations[index]
		*operation = history.Operation{
			Client: c.index, Kind: t.kind, API: r.api, Key: t.key, RequestID: r.id, IfMatch: t.ifMatch, Outcome: history.OutcomeUnknown, Start: start,
		}
		if messages[index], operation.Content = r.buildMessage(c.store.GetBucket()); r.api != "" {
			operation.Size = new(int64(len(messages[index].Body)))
		}
	}
	messages[0].EndpointIndex, messages[0].Timeout = rand.IntN(1<<30), c.options.FailoverTimeout
	if rand.Float64() < 2*abandonRatio {
		messages[0].Timeout = 1 + rand.N(2*maximumAbandonTime)
	}
	c.store.DoPipelined(messages, func(index int, response *s3client.Response, err error) {
		operation := &operations[index]
		if operation.End = time.Since(c.startTime); err == nil {
			err = parseResponse(response, operation)
		}
		if c.recorder.Record(*operation); err == nil {
			c.answerCount.Add(1)
		} else if !errors.Is(err, s3client.ErrNoAnswer) {
			c.recordFailure(fmt.Errorf("pipelined %s %q: %w", operation.Kind, operation.Key, err))
		}
	})
	return operations
}

// checkSerialOrder compares operations, which are the only ones on a key that had etag, with their execution in series, up
// to the first write with an unknown outcome. Their times overlap, so a history alone would allow any order.
func checkSerialOrder(etag string, operations []history.Operation) error {
	for index, operation := range operations {
		isWrite, expected := operation.Kind.IsWrite(), history.OutcomeSuccess
		if isWrite && operation.IfMatch != etag {
			expected = history.OutcomePreconditionFailed
		}
		switch {
		case operation.Outcome == history.OutcomeUnknown && isWrite:
			return nil
		case operation.Outcome == history.OutcomeUnknown:
		case operation.Outcome != expected || !isWrite && operation.ETag != etag:
			return fmt.Errorf("request %d, a %s with If-Match %q, got %s and ETag %q, although the earlier ones left ETag %q",
				index, operation.Kind, operation.IfMatch, operation.Outcome, operation.ETag, etag)
		case expected == history.OutcomeSuccess:
			etag = operation.ETag
		}
	}
	return nil
}
