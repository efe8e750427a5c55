package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/session"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

// jobRef is the claim in the scope of every simulated job.
const jobRef = "pull/1"

// roleRevocations lists the ways in which an operator withdraws the permissions of a jobRound.
var roleRevocations = []func(*jobRound) (isFinished bool){
	(*jobRound).deleteRole,
	func(r *jobRound) bool { return r.deleteRole() && r.ensureRole() },
	updateRole(controllerrpc.RoleSubjects, clustermap.Role{Subjects: []string{"repo:other:*"}}),
	updateRole(controllerrpc.RoleConditions, clustermap.Role{Conditions: []clustermap.Claim{{Name: "ref", Value: "heads/*"}}}),
	updateRole(controllerrpc.RoleIssuer, clustermap.Role{Issuer: "other"}),
	updateRole(controllerrpc.RoleAudience, clustermap.Role{Audience: "other"}),
	updateRole(controllerrpc.RoleIssuerKeys, clustermap.Role{IssuerKeys: []clustermap.IssuerKey{{Thumbprint: "other"}}}),
	updateRole(controllerrpc.RoleGrants, clustermap.Role{Grants: []clustermap.Grant{{Bucket: "other"}}}),
}

func updateRole(parts controllerrpc.RoleParts, values clustermap.Role) func(*jobRound) bool {
	return func(r *jobRound) bool {
		return r.sendUnrecorded(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.UpdateRole(r.accessKeyID, controllerrpc.RoleChange{Values: values, Parts: parts})
		}) == nil
	}
}

// runJobRounds creates one role after another, lets its jobs write, and then revokes them (R40).
func (c *client) runJobRounds() {
	for !c.isStopping {
		round := c.newJobRound()
		if round.checkJobs() && round.checkJobRevocation(chooseOne(c.GetRandom(), roleRevocations...)) {
			c.CountFault("reached: job revoked")
		}
		c.Sleep(c.DrawDuration(0, 8*c.scenario.MaxThinkTime))
	}
}

// jobRound is the lifetime of the role whose name is accessKeyID.
type jobRound struct{ accessRound }

func (c *client) newJobRound() *jobRound {
	round := &jobRound{accessRound{client: new(*c), observer: c}}
	round.accessKeyID = c.generateName("role-")
	return round
}

func (r *jobRound) getScopedName(key string) object.Name { return r.getGrantedName("pull~1/" + key) }

// ensureRole draws a nonce for each attempt, as each run of the command does.
func (r *jobRound) ensureRole() (isFinished bool) {
	return r.sendUnrecorded(func(gateway *role.Gateway) error {
		err := gateway.ControllerClient.CreateRole(clustermap.Role{
			Name: r.accessKeyID, Nonce: r.GetRandom().Uint64() | 1, Issuer: "issuer", Audience: "tenure", Subjects: []string{"repo:app:*"}, JobClaims: []string{"run"},
			Grants: []clustermap.Grant{{Bucket: mainBucket, Prefix: r.getGrantedName("${ref}/").Key, Writable: true}}, MaxSessionDuration: time.Hour,
		})
		if errors.Is(err, controllerrpc.ErrRoleExists) {
			return nil
		}
		return err
	}) == nil
}

func (r *jobRound) deleteRole() (isFinished bool) {
	return r.sendUnrecorded(func(gateway *role.Gateway) error {
		if err := gateway.ControllerClient.DeleteRole(r.accessKeyID); !errors.Is(err, controllerrpc.ErrNoSuchRole) {
			return err
		}
		return nil
	}) == nil
}

// assumeRole gives the round new credentials, as STS does once it has verified a token.
func (r *jobRound) assumeRole(ref, run string) (isFinished bool) {
	var issued session.Credentials
	err := r.sendUnrecorded(func(gateway *role.Gateway) error {
		current, version, err := gateway.API.ReloadRole(r.accessKeyID)
		if current == nil {
			return errors.Join(errNoResponse, err)
		}
		job, err := current.AdmitJob(clustermap.Claims{{Name: clustermap.SubjectClaim, Value: "repo:app:pr"}, {Name: "ref", Value: ref}, {Name: "run", Value: run}})
		if err == nil {
			issued = new(gateway.API.NewRequest()).IssueCredentials(&session.Session{
				RoleName: current.Name, SecretID: current.GetSecretID(), MapVersion: version, DurationSeconds: 1, Name: r.generateName("session-"), Job: job,
				IssuedAt: math.MaxUint32, // No simulated wall clock reaches it, so only a revocation ends the session.
			})
		}
		return err
	})
	r.jobCredentials = new(issued)
	return err == nil
}

// checkJobs leaves the round with the credentials of a job that may write its scoped names.
func (r *jobRound) checkJobs() (isFinished bool) {
	name, body := r.getScopedName("first"), r.newPayloadOfSize(8)
	// Each call returns an attempt of one request, with the current credentials.
	newCreate := func() *request {
		create := r.newStep(func(request *api.Request) error {
			return getError(request.PutObject(body.newInput(object.Write{Name: name, Conditions: object.Conditions{IfNoneMatch: "*"}})))
		})
		r.firstPut = cmp.Or(r.firstPut, create)
		create.operation, create.windowEnd = r.firstPut.operation, r.firstPut.windowEnd
		return create
	}
	checkWriter := func(request *api.Request) error {
		version, err := request.LookUpObject(name, api.LookupWriter)
		if expected := "role/" + r.accessKeyID + " repo:app:pr 1"; err == nil && version.Writer != expected {
			r.Fail(fmt.Errorf("R40: key=%q has the writer %q, expected %q", name.Key, version.Writer, expected))
		}
		return err
	}
	return r.ensureRole() && r.assumeRole("pull", "1") &&
		r.expectStep("R40: a put in the scope of a longer claim", r.newStep(r.preparePut(name)), errDenied) &&
		r.assumeRole(jobRef, "1") &&
		r.expectStep("R40: a put in the scope of a shorter claim", r.newStep(r.preparePut(r.getGrantedName(jobRef+"/key"))), errDenied) &&
		r.expectStep("a create within the scope", newCreate(), nil) &&
		r.assumeRole(jobRef, "2") &&
		r.expectStep("P2: another job's create with the same request ID", newCreate(), object.ErrPreconditionFailed) &&
		r.assumeRole(jobRef, "1") &&
		r.expectStep("P4: the replay of a create with refreshed credentials", newCreate(), nil) &&
		r.expectStep("a read of the writer", r.newStep(checkWriter), nil)
}

// checkJobRevocation first makes a change that must not affect a request in progress.
func (r *jobRound) checkJobRevocation(revoke func(*jobRound) bool) (isFinished bool) {
	widen := updateRole(controllerrpc.RoleMaxSessionDuration, clustermap.Role{MaxSessionDuration: 2 * time.Hour})
	late := r.getScopedName("late")
	return r.continueAcrossChange(func() bool { return widen(r) }, r.getScopedName("first"), r.getScopedName("permitted"), nil) &&
		r.continueAcrossChange(func() bool { return revoke(r) }, r.getScopedName("first"), late, errDenied) &&
		r.expectStep("R40: a put after a revocation", r.newStep(r.preparePut(late)), errDenied) &&
		r.expectAbsent("R40: a read of a key that was put after a revocation", late)
}
