package simulation

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/object/pipeline"
	"tenure/internal/tools/history"
)

const (
	pipelinedPrefix       = "pipelined/"
	firstPipelineClientID = 1000
)

// chainLink is one write of a pipelined chain. Its request sends it alone.
type chainLink struct {
	*request
	write object.Write
	body  *payload
	// isDecided is set once the client has a definite answer. Any later attempt changes nothing.
	isDecided bool
}

// runPipelines sends chains of replaces of two keys that no other client writes, so it knows the answers of their serial execution (R34).
// It takes new keys whenever a write stays without a definite answer.
func (c *client) runPipelines() {
	for ; !c.isStopping; c.Sleep(retryDelay) {
		keys := []string{c.generateKey(pipelinedPrefix), c.generateKey(pipelinedPrefix)}
		chain := []*chainLink{c.newChainLink(keys[0], "", c.newPayload()), c.newChainLink(keys[1], "", c.newPayload())}
		for c.settleChain(chain, keys) && !c.isStopping {
			c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime / 4))
			etags := map[string]string{keys[0]: c.etags[keys[0]], keys[1]: c.etags[keys[1]]}
			chain = c.drawChain(keys, etags, chain)
			c.checkSerialOrder(chain, c.sendPipelined(chain), etags)
		}
	}
}

// settleChain reports whether each link of chain has a definite answer, after retries if necessary, and c.etags has the current ETags of keys.
func (c *client) settleChain(chain []*chainLink, keys []string) bool {
	for _, link := range chain {
		if link.isDecided = link.isDecided || isDefinite(c.sendUntilDefinite(link.request)); !link.isDecided {
			return false
		}
	}
	return !slices.ContainsFunc(keys, func(key string) bool { return c.sendUntilDefinite(c.newHead(key)) != nil })
}

// newChainLink returns a replace, or a create if ifMatch is empty.
func (c *client) newChainLink(key, ifMatch string, body *payload) *chainLink {
	link := &chainLink{write: object.Write{Caller: c.newCaller(), Name: getName(key), Conditions: object.Conditions{IfMatch: ifMatch}}, body: body}
	operation := history.Operation{Kind: history.KindPutIfMatch, Key: key, RequestID: link.write.IdempotencyKey, IfMatch: ifMatch, Content: body.getContent()}
	if ifMatch == "" {
		operation.Kind, link.write.Conditions.IfNoneMatch = history.KindPutIfAbsent, "*"
	}
	link.request = c.newLinkRequest(link, operation, nil)
	return link
}

func (c *client) newLinkRequest(link *chainLink, operation history.Operation, turn *pipeline.Turn) *request {
	return c.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		input := link.body.newInput(link.write)
		input.Turn = turn
		return request.PutObject(input)
	})
}

// drawChain mixes replaces that name the previous one, stale ones, and repetitions of the links of earlierChain.
func (c *client) drawChain(keys []string, etags map[string]string, earlierChain []*chainLink) (chain []*chainLink) {
	predicted := map[string][]string{keys[0]: {etags[keys[0]]}, keys[1]: {etags[keys[1]]}}
	for range 2 + c.GetRandom().IntN(10) {
		key, body := chooseOne(c.GetRandom(), keys[0], keys[0], keys[0], keys[0], keys[0], keys[1]), c.newPayload()
		switch tags, choice := predicted[key], c.GetRandom().IntN(8); {
		case choice == 0 && len(earlierChain) > 0 && c.Now()+clientLatency < earlierChain[0].windowEnd:
			chain, earlierChain = append(chain, earlierChain[0]), earlierChain[1:]
		case choice == 1 && len(tags) > 1:
			chain = append(chain, c.newChainLink(key, tags[len(tags)-2], body))
		default:
			chain, predicted[key] = append(chain, c.newChainLink(key, tags[len(tags)-1], body)), append(tags, body.getContent())
		}
	}
	return chain
}

// sendPipelined does what a front end does for the requests of one connection. It records and returns the attempt of each link.
func (c *client) sendPipelined(chain []*chainLink) []history.Operation {
	c.Sleep(clientLatency)
	receiver, attempts := chooseOne(c.GetRandom(), c.listNodes(roleGateway)...), make([]history.Operation, len(chain))
	for index, link := range chain {
		attempts[index] = link.operation
		attempts[index].Client, attempts[index].Start, attempts[index].Outcome = c.id, c.Now(), history.OutcomeUnknown
	}
	process, connection := receiver.process, &request{windowEnd: c.getWindowEnd()}
	connection.execute = func(gateway *role.Gateway, arrivedAt clustermap.ClusterTime, _ *history.Operation) error {
		order, remainingCount, done := pipeline.New(process), len(chain), process.NewSignal()
		for index, link := range chain {
			turn := order.AddTurn(mainBucket, link.write.Key)
			process.GoOnLoop(func() {
				record := attempts[index]
				c.recordAnswer(&attempts[index], &record, c.newLinkRequest(link, record, turn).execute(gateway, arrivedAt, &record))
				turn.Finish()
				if remainingCount--; remainingCount == 0 {
					done.Notify()
				}
			})
		}
		done.Wait(c.scenario.ClientTimeout)
		return nil
	}
	_ = c.deliverAttempt(connection, receiver, nil) // Each attempt without an answer stays unknown.
	received := slices.Clone(attempts)
	for _, attempt := range received {
		attempt.End = c.Now()
		c.recorder.Record(attempt)
	}
	return received
}

// recordAnswer gives attempt the outcome of err, and after a success the ETag of response.
func (c *client) recordAnswer(attempt, response *history.Operation, err error) {
	switch {
	case err == nil:
		attempt.Outcome, attempt.ETag = history.OutcomeSuccess, response.ETag
	case errors.Is(err, object.ErrPreconditionFailed):
		attempt.Outcome = history.OutcomePreconditionFailed
	case isDefinite(err):
		c.Fail(fmt.Errorf("%v: unexpected refusal: %w", attempt, err))
	}
}

// checkSerialOrder compares attempts with the serial execution of chain on keys that had etags, up to the first new write with an unknown outcome.
func (c *client) checkSerialOrder(chain []*chainLink, attempts []history.Operation, etags map[string]string) {
	for index, attempt := range attempts {
		expected := history.OutcomePreconditionFailed
		if attempt.IfMatch == etags[attempt.Key] {
			expected = history.OutcomeSuccess
		}
		switch {
		case chain[index].isDecided:
			continue
		case attempt.Outcome == history.OutcomeUnknown:
			c.CountFault("reached: pipelined write without an answer")
			return
		case attempt.Outcome != expected:
			c.Fail(fmt.Errorf("R34: write %d of a pipeline, %v, got %s after the earlier ones left ETag %q", index, &attempt, attempt.Outcome, etags[attempt.Key]))
		case expected == history.OutcomeSuccess:
			etags[attempt.Key] = attempt.ETag
		}
		c.CountFault("reached: pipelined write checked")
		chain[index].isDecided = true
	}
}
