package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

const contentBucket = "content-addressed"

// hashingReader is a payloadReader of a front end that computes the SHA-256 of a body.
type hashingReader struct {
	object.Body
	data []byte
}

func (hashingReader) RequireSHA256() {}

func (r hashingReader) GetSHA256() [sha256.Size]byte { return sha256.Sum256(r.data) }

// runContentRounds sets one content-addressed rule after another. Right and wrong bodies follow each at once, through gateways that may not know it yet (R41).
func (c *client) runContentRounds() {
	caller := c.newCaller()
	if c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(caller, contentBucket) }) != nil {
		return
	}
	for ruleCount := 0; !c.isStopping && ruleCount < clustermap.MaxRuleCount; ruleCount++ {
		if c.checkContentRule() {
			c.CountFault("reached: verified content")
		}
		c.Sleep(c.DrawDuration(0, 8*c.scenario.MaxThinkTime))
	}
}

// checkContentRule reports whether the blob was read back.
func (c *client) checkContentRule() (isStored bool) {
	caller, rule := c.newCaller(), clustermap.WriteRule{Prefix: c.generateName("prefix-") + "/", Kind: clustermap.RuleContentAddressed}
	if c.sendUnrecorded(func(gateway *role.Gateway) error {
		return gateway.ControllerClient.SetWriteRule(caller, contentBucket, rule)
	}) != nil {
		return false
	}
	right := c.newPayload()
	wrong := &payload{data: bytes.Clone(right.data), digest: right.digest}
	wrong.data[c.GetRandom().IntN(len(wrong.data))]++
	name := object.Name{Bucket: contentBucket, Key: fmt.Sprintf("%s%x", rule.Prefix, sha256.Sum256(right.data))}
	finishedCount, isAcknowledged := 0, false
	for index, body := range []*payload{wrong, right, wrong, right} {
		sender := *c
		sender.gatewayIndex += index + 1
		c.startTask(func() {
			c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime))
			if err := sender.sendBlob(name, body); body == wrong {
				c.expectResult("R41: a write of a wrong blob", err, object.ErrContentMismatch)
			} else if c.expectResult("R41: a write of the right blob", err, nil) {
				isAcknowledged = true
			}
			finishedCount++
		})
	}
	c.WaitUntil(time.Hour, func() bool { return finishedCount == 4 })
	content, err := c.readUnrecorded(name)
	if err == nil && !bytes.Equal(content, right.data) || isAcknowledged && errors.Is(err, object.ErrNoSuchKey) {
		c.Fail(fmt.Errorf("R41: key=%q has %d bytes that are not its blob; the read returned %q", name.Key, len(content), fmt.Sprint(err)))
	}
	return err == nil
}

// sendBlob draws a put with or without a SHA-256, a copy or a completion. It returns errNoResponse if an earlier step fails.
func (c *client) sendBlob(name object.Name, body *payload) error {
	write := object.Write{Caller: c.newCaller(), Name: name}
	switch choice := c.GetRandom().IntN(4); choice {
	case 0:
		completion, err := c.uploadSinglePart(write, body)
		if err != nil {
			return errNoResponse
		}
		return c.sendUnrecorded(func(gateway *role.Gateway) error { return getError(gateway.Store.CompleteUpload(new(completion))) })
	case 1:
		source := object.Write{Caller: c.newCaller(), Name: object.Name{Bucket: contentBucket, Key: c.generateName("source-")}}
		if c.sendUnrecorded(func(gateway *role.Gateway) error { return getError(gateway.Store.PutObject(body.newInput(source))) }) != nil {
			return errNoResponse
		}
		input := object.CopyInput{Write: write, Source: object.CopySource{Name: source.Name}}
		return c.sendUnrecorded(func(gateway *role.Gateway) error { return getError(gateway.Store.CopyObject(new(input))) })
	default:
		return c.sendUnrecorded(func(gateway *role.Gateway) error {
			input := body.newInput(write)
			if choice == 2 {
				input.Body = hashingReader{input.Body, body.data}
			}
			return getError(gateway.Store.PutObject(input))
		})
	}
}

func getError[Result any](_ Result, err error) error { return err }
