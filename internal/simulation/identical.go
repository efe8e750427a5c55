package simulation

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	createOnlyBucket = "create-only"
	racingPutCount   = 4
)

// putRace is the puts, completions and copies without a condition of one key under a create-only rule. They send two bodies that claim the same MD5 (R31).
type putRace struct {
	name   object.Name
	bodies [2]*payload
	// stored is the body that the responses so far imply, or nil.
	stored *payload
	// etag is that of the first success, or zero. It depends on whether a put or a completion has won.
	etag object.ETag
}

// runPutRaces checks that all puts of the winner's bytes succeed, that all others are refused, and that the bytes stay readable.
func (c *client) runPutRaces() {
	caller := c.newCaller()
	if c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(caller, createOnlyBucket) }) != nil ||
		c.sendUnrecorded(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetWriteRule(caller, createOnlyBucket, clustermap.WriteRule{Kind: clustermap.RuleCreateOnly})
		}) != nil {
		return
	}
	for !c.isStopping {
		body := c.newPayload()
		colliding := &payload{data: bytes.Clone(body.data), digest: body.digest}
		colliding.data[c.GetRandom().IntN(len(body.data))]++
		race := &putRace{name: object.Name{Bucket: createOnlyBucket, Key: c.generateName("key-")}, bodies: [2]*payload{body, colliding}}
		finishedCount := 0
		for index := range racingPutCount {
			sender := *c
			sender.gatewayIndex += index
			c.startTask(func() {
				c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime))
				sender.sendRacingPut(race, chooseOne(c.GetRandom(), body, body, body, colliding))
				finishedCount++
			})
		}
		c.WaitUntil(time.Hour, func() bool { return finishedCount == racingPutCount })
		c.finalChecks = append(c.finalChecks, func() error {
			return c.waitForSuccess("P1: reading create-only key "+race.name.Key, func() error { return c.readRaceResult(race) })
		})
		c.Sleep(c.DrawDuration(0, 4*c.scenario.MaxThinkTime))
	}
}

// racingWrite is one attempt of a write in a putRace.
type racingWrite func(*role.Gateway) (object.WriteResult, error)

// prepareRacingWrite draws a put of body, a completion, or a copy of the key onto itself. It returns nil if the upload of a part fails.
func (c *client) prepareRacingWrite(race *putRace, body *payload) racingWrite {
	write := object.Write{Caller: c.newCaller(), Name: race.name}
	switch choice := c.GetRandom().IntN(4); {
	case choice == 0 && race.stored == body:
		input := object.CopyInput{Write: write, Source: object.CopySource{Name: race.name}, KeepSourceHeaders: true}
		return func(gateway *role.Gateway) (object.WriteResult, error) { return gateway.Store.CopyObject(new(input)) }
	case choice != 1:
		return func(gateway *role.Gateway) (object.WriteResult, error) {
			return gateway.Store.PutObject(body.newInput(write))
		}
	}
	completion, err := c.uploadSinglePart(write, body)
	if err != nil {
		return nil
	}
	return func(gateway *role.Gateway) (object.WriteResult, error) {
		return gateway.Store.CompleteUpload(new(completion))
	}
}

// uploadSinglePart creates an upload whose only part is body, outside the history, and returns its completion.
func (c *client) uploadSinglePart(write object.Write, body *payload) (object.CompleteInput, error) {
	completion := object.CompleteInput{Write: write, Parts: []object.CompletedPart{{Number: 1, ETag: object.ETag{Digest: body.digest}.String()}}}
	err := c.sendUnrecorded(func(gateway *role.Gateway) error {
		uploadID, err := gateway.Store.CreateUpload(new(write), object.Attributes{})
		if err == nil { // An abandoned attempt may fail after a later one has succeeded.
			completion.UploadID = uploadID
		}
		return err
	})
	if err == nil {
		err = c.sendUnrecorded(func(gateway *role.Gateway) error {
			put, name := body.newInput(write), object.PartName{UploadID: completion.UploadID, PartNumber: 1}
			_, err := gateway.Store.UploadPart(&object.PartInput{Write: write, PartName: name, Body: put.Body, Size: put.Size})
			return err
		})
	}
	return completion, err
}

func (c *client) sendRacingPut(race *putRace, body *payload) {
	send := c.prepareRacingWrite(race, body)
	if send == nil {
		return
	}
	put := c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error {
		result, err := send(gateway)
		race.etag = cmp.Or(race.etag, result.ETag)
		isOfBody := result.ETag == object.ETag{Digest: body.digest} || result.ETag == object.ETag{Digest: md5.Sum(body.digest[:]), Suffix: 1}
		if err == nil && (result.ETag != race.etag || !isOfBody) {
			c.Fail(fmt.Errorf("R31: a write of key=%q got the ETag %s, expected %s", race.name.Key, result.ETag, race.etag))
		}
		return err
	})
	err := c.sendUntilDefinite(put)
	switch {
	case err == nil && race.stored == body:
		c.CountFault("reached: identical put")
	case err == nil:
		c.checkRaceResult(race, body)
	case errors.Is(err, object.ErrCreateOnly):
		c.checkRaceResult(race, race.bodies[1-slices.Index(race.bodies[:], body)])
	default:
		c.expectResult("a put under a create-only rule", err, nil)
		return
	}
	_ = c.readRaceResult(race)
	c.expectResult("P4: a replay of a put under a create-only rule", c.sendAttempt(put), err)
}

// checkRaceResult takes a body that a response has shown to be the stored one.
func (c *client) checkRaceResult(race *putRace, stored *payload) {
	if race.stored != nil && race.stored != stored {
		c.Fail(fmt.Errorf("R31: the responses for key=%q imply two different bodies", race.name.Key))
	}
	race.stored = stored
}

// readRaceResult returns an error if the result of the read is unknown.
func (c *client) readRaceResult(race *putRace) error {
	mustExist := race.stored != nil
	content, err := c.readUnrecorded(race.name)
	if errors.Is(err, object.ErrNoSuchKey) && !mustExist {
		return nil
	} else if !c.expectResult("P3: a read under a create-only rule", err, nil) || err != nil {
		return err
	}
	index := slices.IndexFunc(race.bodies[:], func(body *payload) bool { return bytes.Equal(body.data, content) })
	if index < 0 {
		c.Fail(fmt.Errorf("key=%q has a wrong body of %d bytes", race.name.Key, len(content)))
		return nil
	}
	c.checkRaceResult(race, race.bodies[index])
	return nil
}

// readUnrecorded makes one attempt to read an object that is not part of the history.
func (c *client) readUnrecorded(name object.Name) ([]byte, error) {
	var content []byte
	err := c.sendAttempt(c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error {
		version, err := gateway.Store.HeadObject(name)
		if err != nil {
			return err
		}
		c.checkSyncedCopies(name.Key, version)
		reader, err := gateway.Store.OpenObject(name, version, 0, version.Size)
		if err != nil {
			return err
		}
		defer reader.Close()
		content, err = io.ReadAll(reader)
		return err
	}))
	return content, err
}
