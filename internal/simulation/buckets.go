package simulation

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

// expiringKey is outside the history, because no client's operation deletes it.
const expiringKey = "unrecorded/expiring"

// runBucketRounds creates and deletes buckets. It reuses a name, which tests
// stale maps, only if no attempt of the last round can still be running.
func (c *client) runBucketRounds() {
	round := bucketRound{client: c, hasUnknownAttempt: true}
	for !c.isStopping {
		c.Sleep(c.DrawDuration(0, 2*c.scenario.MaxThinkTime))
		if round.hasUnknownAttempt {
			round.name, round.hasUnknownAttempt = object.Name{Bucket: c.generateName("bucket-"), Key: "key"}, false
		}
		if round.run() {
			c.CountFault("reached: bucket deleted")
		}
	}
}

// bucketRound is one lifetime of a bucket. It stops at the first step with no definite result.
type bucketRound struct {
	*client
	name              object.Name
	hasUnknownAttempt bool
}

// newStep returns a function that sends call through another gateway than the previous step used.
func (r *bucketRound) newStep(call func(*role.Gateway, object.Caller) error) func() error {
	caller := r.newCaller()
	step := r.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error { return call(gateway, caller) })
	return func() error {
		r.gatewayIndex++
		if err := r.sendAttempt(step); isDefinite(err) {
			return err
		}
		r.hasUnknownAttempt = true
		return r.sendUntilDefinite(step)
	}
}

func (r *bucketRound) newPutStep() func() error {
	body, name := r.newPayload(), r.name
	return r.newStep(func(gateway *role.Gateway, caller object.Caller) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Caller: caller, Name: name}))
		return err
	})
}

func (r *bucketRound) newDeletionStep() func() error {
	bucket := r.name.Bucket
	return r.newStep(func(gateway *role.Gateway, caller object.Caller) error {
		return gateway.Store.DeleteBucket(caller, bucket)
	})
}

func (r *bucketRound) expectHeadResult(description string, expected error) bool {
	name := r.name
	return r.expectResult(description, r.newStep(func(gateway *role.Gateway, _ object.Caller) error {
		_, err := gateway.Store.HeadObject(name)
		return err
	})(), expected)
}

func (r *bucketRound) run() (isDeleted bool) {
	bucket := r.name.Bucket
	createBucket := func(gateway *role.Gateway, caller object.Caller) error {
		return gateway.Store.CreateBucket(caller, bucket)
	}
	create, createAgain := r.newStep(createBucket), r.newStep(createBucket)
	if !r.expectResult("CreateBucket", create(), nil) || !r.expectHeadResult("R13: a read after CreateBucket", object.ErrNoSuchKey) ||
		!r.expectResult("CreateBucket of an existing bucket", createAgain(), object.ErrBucketExists) {
		return false
	}
	putErr, deletionErr := r.racePutWithDeletion()
	switch {
	case !isDefinite(putErr) || !isDefinite(deletionErr):
		return false
	case putErr == nil && errors.Is(deletionErr, object.ErrBucketNotEmpty):
		if !r.checkCreateOnlyRule() || !r.emptyAndDeleteBucket() {
			return false
		}
	case deletionErr != nil || !errors.Is(putErr, object.ErrNoSuchBucket):
		r.Fail(fmt.Errorf("R19: in bucket %q a put returned %q, and a concurrent DeleteBucket returned %q", bucket, fmt.Sprint(putErr), fmt.Sprint(deletionErr)))
		return false
	}
	r.expectResult("P4: a replay of CreateBucket", create(), nil)
	r.expectResult("P4: a replay of a refused CreateBucket", createAgain(), object.ErrBucketExists)
	return r.expectHeadResult("R13: a read after DeleteBucket", object.ErrNoSuchBucket)
}

func (r *bucketRound) racePutWithDeletion() (putErr, deletionErr error) {
	const maxOffset = 100 * time.Millisecond
	put, isPutFinished := r.newPutStep(), false
	r.Go(func() {
		r.Sleep(r.DrawSkewedDuration(maxOffset))
		putErr, isPutFinished = put(), true
	})
	r.Sleep(r.DrawSkewedDuration(maxOffset / 4))
	deletionErr = r.newDeletionStep()()
	r.WaitUntil(time.Hour, func() bool { return isPutFinished })
	return putErr, deletionErr
}

func (r *bucketRound) checkCreateOnlyRule() (isFinished bool) {
	bucket := r.name.Bucket
	setRule := r.newStep(func(gateway *role.Gateway, caller object.Caller) error {
		return gateway.ControllerClient.SetWriteRule(caller, bucket, clustermap.WriteRule{Kind: clustermap.RuleCreateOnly})
	})
	return r.expectResult("SetWriteRule", setRule(), nil) &&
		r.expectResult("R13: an overwrite after a create-only rule was set", r.newPutStep()(), object.ErrCreateOnly)
}

func (r *bucketRound) emptyAndDeleteBucket() (isDeleted bool) {
	name := r.name
	deleteKey := r.newStep(func(gateway *role.Gateway, caller object.Caller) error {
		caller.Administrator = true
		return gateway.Store.DeleteObject(&object.Write{Caller: caller, Name: name})
	})
	return r.expectResult("DeleteObject", deleteKey(), nil) && r.expectResult("DeleteBucket of an empty bucket", r.newDeletionStep()(), nil)
}

// runExpiration verifies that a lifecycle rule deletes an object, and that a replay of its put does not restore it (R16).
func (c *client) runExpiration() {
	caller, body := c.newCaller(), c.newPayload()
	if !c.expectResult("SetLifecycleRules", c.sendUnrecorded(func(gateway *role.Gateway) error {
		return gateway.Store.SetLifecycleRules(caller, mainBucket, []clustermap.LifecycleRule{{Enabled: true, Prefix: expiringKey, ExpirationDays: 1}})
	}), nil) {
		return
	}
	put := c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Caller: caller, Name: getName(expiringKey)}))
		return err
	})
	if !c.expectResult("a put under a lifecycle rule", c.sendUntilDefinite(put), nil) {
		return
	}
	head := func(gateway *role.Gateway) error {
		_, err := gateway.Store.HeadObject(getName(expiringKey))
		return err
	}
	for !errors.Is(c.sendUnrecorded(head), object.ErrNoSuchKey) {
		c.Sleep(time.Second)
	}
	c.CountFault("reached: object expired")
	c.expectResult("P4: a replay of an expired object's put", c.sendAttempt(put), nil)
	c.expectResult("P4: a read after the replay of an expired object's put", c.sendUnrecorded(head), object.ErrNoSuchKey)
}
