package simulation

import (
	"errors"
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/api"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	// clientKeyID and floodKeyID may write to every bucket.
	clientKeyID = "client"
	floodKeyID  = "flood"
	// accessPrefix is outside the history.
	accessPrefix = "unrecorded/access/"
)

var (
	clusterSecret = []byte("simulated cluster secret")
	secretSalt    = []byte("salt")
	// errDenied stands for the refusals of a request that lacks a permission, or has lost it.
	errDenied = errors.New("access denied")
)

func isDenial(err error) bool {
	_, isDenied := errors.AsType[*api.DeniedError](err)
	return isDenied || errors.Is(err, object.ErrAccessRevoked) || errors.Is(err, errDenied)
}

// ensureAccessKey creates the access key id, unless an earlier attempt has.
func ensureAccessKey(gateway *role.Gateway, id string, grant clustermap.Grant) error {
	key, _, err := gateway.Store.ReloadAccessKey(id)
	if key != nil || err != nil {
		return err
	}
	return gateway.ControllerClient.CreateAccessKey(clustermap.AccessKey{ID: id, Salt: secretSalt, Grants: []clustermap.Grant{grant}})
}

// createClientKeys creates access keys that may write to every bucket.
func (c *cluster) createClientKeys(ids ...string) error {
	for _, id := range ids {
		err := c.waitForSuccess("creating the access key "+id, func() error {
			return c.callAnyGateway(func(gateway *role.Gateway) error {
				return ensureAccessKey(gateway, id, clustermap.Grant{Bucket: "*", Writable: true})
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// runAccessRounds gives one access key after another a grant on a prefix, and then withdraws it.
func (c *client) runAccessRounds() {
	for !c.isStopping {
		round := accessRound{client: new(*c), observer: c}
		round.accessKeyID = c.generateName("key-")
		if round.checkGrant() && round.checkRevocation() {
			c.CountFault("reached: grant revoked")
		}
		c.Sleep(c.DrawDuration(0, 8*c.scenario.MaxThinkTime))
	}
}

// accessRound is the lifetime of one grant. It stops at the first step with no definite result.
type accessRound struct {
	// client has the round's access key, and observer one that may read everything.
	*client
	observer *client
	// firstPut has succeeded before the revocation.
	firstPut *request
}

func (r *accessRound) getGrantedName(suffix string) object.Name {
	return getName(accessPrefix + r.accessKeyID + "/" + suffix)
}

func (r *accessRound) newStep(call func(*api.Request) error) *request {
	return r.newAPIRequest(history.Operation{RequestID: r.generateName("request-")}, func(request *api.Request, _ *history.Operation) error {
		if err := call(request); !isDenial(err) {
			return err
		}
		return errDenied
	})
}

// expectStep sends step through another gateway than the previous step used.
func (r *accessRound) expectStep(description string, step *request, expected error) (isFinished bool) {
	r.gatewayIndex++
	return r.expectResult(description, r.sendUntilDefinite(step), expected)
}

func (r *accessRound) preparePut(name object.Name) func(*api.Request) error {
	body := r.newPayloadOfSize(8)
	return func(request *api.Request) error {
		_, err := request.PutObject(body.newInput(object.Write{Name: name}))
		return err
	}
}

func prepareLookup(name object.Name) func(*api.Request) error {
	return func(request *api.Request) error {
		_, err := request.LookUpObject(name, api.LookupContent)
		return err
	}
}

func (r *accessRound) expectAbsent(description string, name object.Name) (isFinished bool) {
	return r.expectResult(description, r.observer.sendCall("", prepareLookup(name)), object.ErrNoSuchKey)
}

func (r *accessRound) checkGrant() (isFinished bool) {
	grant := clustermap.Grant{Bucket: mainBucket, Prefix: r.getGrantedName("").Key, Writable: true}
	if r.sendUnrecorded(func(gateway *role.Gateway) error { return ensureAccessKey(gateway, r.accessKeyID, grant) }) != nil {
		return false
	}
	outside, copied := getName(accessPrefix+r.accessKeyID), r.getGrantedName("copy")
	copyFromOutside := func(request *api.Request) error {
		_, err := request.CopyObject(&object.CopyInput{Write: object.Write{Name: copied}, Source: object.CopySource{Name: getName(r.keys[0])}})
		return err
	}
	isFinished = r.expectStep("a put outside the grant", r.newStep(r.preparePut(outside)), errDenied) &&
		r.expectAbsent("a read after a denied put", outside) &&
		r.expectStep("a read outside the grant", r.newStep(prepareLookup(getName(r.keys[0]))), errDenied) &&
		r.expectStep("a copy from outside the grant", r.newStep(copyFromOutside), errDenied)
	r.firstPut = r.newStep(r.preparePut(r.getGrantedName("first")))
	return isFinished && r.expectStep("a put within the grant", r.firstPut, nil)
}

func (r *accessRound) checkRevocation() (isFinished bool) {
	withdrawGrant := func() bool {
		return r.sendUnrecorded(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.UpdateAccessKey(r.accessKeyID, &controllerrpc.Permissions{Grants: []clustermap.Grant{{Bucket: "other"}}}, nil)
		}) == nil
	}
	late := r.getGrantedName("late")
	return r.continueAcrossChange(withdrawGrant, r.getGrantedName("first"), late, errDenied) &&
		r.expectStep("P4: the replay of a put after a revocation", r.firstPut, nil) &&
		r.expectStep("R30: a put after a revocation", r.newStep(r.preparePut(late)), errDenied) &&
		r.expectAbsent("R30: a read of a key that was put after a revocation", late)
}

// continueAcrossChange authenticates a request before change, and continues it afterwards, as a paused gateway does.
// Its put of written, and its reads of the key existing and of the bucket, must all return expected.
func (r *accessRound) continueAcrossChange(change func() (isFinished bool), existing, written object.Name, expected error) (isFinished bool) {
	var earlier api.Request
	paused := r.chooseNode(roleGateway)
	pausedGateway, sender := paused.gateway, *r.client
	sender.pinnedGateway = paused
	if sender.sendAttempt(r.newStep(func(request *api.Request) error { earlier = *request; return nil })) != nil || !change() {
		return false
	}
	calls := []func(*api.Request) error{r.preparePut(written), prepareLookup(existing), func(request *api.Request) error {
		_, err := request.GetBucket(mainBucket)
		return err
	}}
	for index, call := range calls {
		if paused.gateway != pausedGateway {
			break
		}
		err := r.callGateway(paused, r.scenario.ClientTimeout, func(*role.Gateway) error { return call(new(earlier)) })
		if isDenial(err) {
			err = errDenied
		}
		r.expectResult(fmt.Sprintf("R30: call %d of a request that was authenticated before a change of its permissions", index), err, expected)
	}
	return true
}
