package controllerrpc

import (
	"fmt"

	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// Errors of a request that has no outcome.
var (
	ErrNotController  = rpc.NewError("controller.not_controller", "the server is not the controller")
	ErrNotPlanner     = rpc.NewError("controller.not_planner", "the server is not the planner")
	ErrInvalidRequest = rpc.NewError("controller.invalid_request", "the request is invalid")
)

// Refusals of a Change, besides those of package object. Outcomes store their codes.
var (
	ErrNoSuchServer        = newRefusal("no_such_server", "the cluster has no metadata or storage server with that name")
	ErrTooManyDrainedNames = newRefusal("too_many_drained_names", "the cluster has reached its limit of %d drained names", MaxDrainedNameCount)
	ErrDrainsChanged       = newRefusal("drains_changed", "another server was drained since the remaining servers were checked; run the command again")
	ErrNoSuchAccessKey     = newRefusal("no_such_access_key", "the access key does not exist")
	ErrAccessKeyExists     = newRefusal("access_key_exists", "the access key exists")
	ErrTooManyAccessKeys   = newRefusal("too_many_access_keys", "the cluster has reached its limit of %d unexpired access keys", MaxAccessKeyCount)
	ErrRotationInProgress  = newRefusal("rotation_in_progress", "the overlap of the previous rotation has not ended")
	ErrNoSuchRole          = newRefusal("no_such_role", "the role does not exist")
	ErrRoleExists          = newRefusal("role_exists", "the role exists")
	ErrTooManyRoles        = newRefusal("too_many_roles", "the cluster has reached its limit of %d roles", MaxRoleCount)
	ErrRoleTooLarge        = newRefusal("role_too_large", "the settings and keys of a role hold at most %d bytes", MaxRoleBytes)
	ErrRoleTrustsAll       = newRefusal("role_trusts_all", "the role would trust every user of its issuer; narrow its subject pattern, or add a condition")
	ErrJobClaimsChanged    = newRefusal("job_claims_changed", "with other job claims, a running job's retry would apply again; create a role with a new name")
	ErrNoSuchPrefix        = newRefusal("no_such_prefix", "the bucket has no such entry for that prefix")
	ErrTooManyRules        = newRefusal("too_many_rules", "a bucket holds at most %d rules or prefixes of one kind, with %d bytes of text", MaxRuleCount, MaxSettingBytes)
	ErrLimitReached        = newRefusal("limit_reached", "all rules and grants together have reached the limit of %d MiB", MaxTotalSettingBytes>>20)
)

// refusals is complete once the package is initialized.
var refusals = []*rpc.Error{object.ErrNoSuchBucket, object.ErrBucketExists, object.ErrBucketNotEmpty, object.ErrTooManyBuckets, object.ErrRequestMismatch, object.ErrAccessRevoked}

func newRefusal(code, format string, arguments ...any) *rpc.Error {
	refusal := rpc.NewError("controller."+code, fmt.Sprintf(format, arguments...))
	refusals = append(refusals, refusal)
	return refusal
}

// FindRefusal returns the error whose code is recorded in an outcome, or nil for a success.
func FindRefusal(code string) error {
	if code == "" {
		return nil
	}
	for _, refusal := range refusals {
		if refusal.Code == code {
			return refusal
		}
	}
	return rpc.NewError(code, "the controller refused the request with code "+code)
}
