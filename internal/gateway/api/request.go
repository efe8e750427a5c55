package api

import (
	"errors"
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/object"
)

// ErrAnonymous denies a request without credentials.
var ErrAnonymous = errors.New("the request has no credentials")

// DeniedError denies a request whose principal lacks the Required permission on Name.
type DeniedError struct {
	PrincipalID string
	Required    clustermap.Permission
	Name        object.Name
}

// DescribeGrant names what the principal lacks.
func (e *DeniedError) DescribeGrant() string {
	switch e.Required {
	case clustermap.PermitAdministrator:
		return "an administrator's key"
	case clustermap.PermitBucket:
		return fmt.Sprintf("a grant on the bucket %.100q", e.Name.Bucket)
	case clustermap.PermitWrite:
		return fmt.Sprintf("a write grant that covers %.200q", e.Name.Bucket+"/"+e.Name.Key)
	case clustermap.PermitAnyKey, clustermap.PermitList, clustermap.PermitRead, clustermap.PermitDownload:
	}
	return fmt.Sprintf("a read or write grant that covers %.200q", e.Name.Bucket+"/"+e.Name.Key)
}

func (e *DeniedError) Error() string {
	return fmt.Sprintf("%q lacks %s", e.PrincipalID, e.DescribeGrant())
}

// Request is one request of one sender. One task at a time may use it.
type Request struct {
	// ID is the client's request ID, or empty. With the principal, the operation and the key, it identifies the attempts of one write (P4).
	ID string
	// ArrivedAt is a cluster time that the gateway knew before the request reached its machine, however long it then waited in a socket (R16).
	// It is not the time of the call: the process may have been paused since. 0 counts as the cluster's start, so such a write is refused as too old.
	ArrivedAt clustermap.ClusterTime
	// Client is the connection that waits for the answer. It may be nil.
	Client object.Client
	Memory admission.Reservation

	service        *Service
	principal      Principal
	claimedKeyID   string
	claimedSession *jobSession
	// decision is the latest result of decidePermission.
	decision decision
	// isAdmitted is set once a batch has passed an entry to the flow control.
	isAdmitted bool
	// These have the failure of an earlier batch of each kind.
	lookupFailure, putFailure, downloadFailure *error
}

// decision says whether a principal has the required permission on name.
type decision struct {
	isValid  bool
	required clustermap.Permission
	name     object.Name
	// authorization is the basis of the permission, or that of the principal if denial is set.
	authorization clustermap.Authorization
	denial        error
}

// NewRequest returns an anonymous Request.
func (s *Service) NewRequest() Request { return Request{service: s, Memory: s.memory.NewReservation()} }

// GetPrincipal returns the sender.
func (r *Request) GetPrincipal() Principal { return r.principal }

// GetClaimedSender returns the existing access key, or the role and the job, that the request names, even if its authentication has failed.
func (r *Request) GetClaimedSender() (id, jobName string) {
	switch claimed := r.claimedSession; {
	case claimed == nil:
		return r.claimedKeyID, ""
	case claimed.key != nil:
		return claimed.key.ID, claimed.Job.GetName()
	default:
		return (&clustermap.Role{Name: claimed.RoleName}).GetPrincipalID(), claimed.Job.GetName()
	}
}

// AdmitMemory attributes r.Memory to the principal, as admission.Reservation.IdentifySender describes.
func (r *Request) AdmitMemory(smallKind, largeKind admission.Kind) error {
	return r.Memory.IdentifySender(r.principal.GetID(), smallKind, largeKind)
}

// decidePermission sets r.decision, unless it returns a retryable error. It waits only for a download without a grant.
func (r *Request) decidePermission(required clustermap.Permission, name object.Name) error {
	decided := &r.decision
	if sender := &r.principal; sender.authorization.MapVersion != 0 && r.service.store.IsExpired(sender.key.ID, sender.authorization, sender.expiresAt) {
		*decided = decision{required: required, name: name, authorization: r.principal.authorization, denial: object.ErrCredentialsExpired}
		return nil
	}
	if decided.isValid && decided.required == required && decided.name == name {
		return nil
	}
	*decided = decision{isValid: true, required: required, name: name, authorization: r.principal.authorization}
	if r.principal.HasGrant(required, name.Bucket, name.Key) {
		return nil
	}
	if required == clustermap.PermitDownload {
		if version, err := r.service.store.FindPublicPrefix(name); version != 0 || err != nil {
			decided.isValid, decided.authorization = err == nil, clustermap.Authorization{MapVersion: version}
			return err
		}
	}
	decided.denial = r.newDenial(required, name)
	return nil
}

func (r *Request) newDenial(required clustermap.Permission, name object.Name) error {
	if r.principal.IsAnonymous() {
		return ErrAnonymous
	}
	return &DeniedError{PrincipalID: r.principal.GetID(), Required: required, Name: name}
}

// Authorize returns nil if the principal has the required permission on name, and otherwise ErrAnonymous, a DeniedError,
// object.ErrCredentialsExpired or a retryable error.
func (r *Request) Authorize(required clustermap.Permission, name object.Name) error {
	if err := r.decidePermission(required, name); err != nil {
		return err
	}
	return r.decision.denial
}

// AuthorizeChange is Authorize for an operation that changes something. A request with an ID may be the retry of one that was decided before
// a revocation (P4), so its denial is returned as deferredDenial. The operation then applies nothing, and returns that outcome or the denial.
func (r *Request) AuthorizeChange(required clustermap.Permission, name object.Name) (deferredDenial, err error) {
	if err := r.decidePermission(required, name); err != nil {
		return nil, err
	}
	return r.deferDenial(r.decision.denial)
}

func (r *Request) deferDenial(denial error) (deferredDenial, err error) {
	if r.ID == "" || r.principal.IsAnonymous() {
		return nil, denial
	}
	return denial, nil
}

// authorizeCaller is AuthorizeChange, and describes the sender to the Store.
func (r *Request) authorizeCaller(caller *object.Caller, required clustermap.Permission, name object.Name) error {
	denial, err := r.AuthorizeChange(required, name)
	if err == nil {
		*caller = object.Caller{
			AccessKeyID: r.principal.GetID(), Administrator: r.principal.key.Administrator, Authorization: r.principal.authorization,
			IdempotencyKey: r.ID, ArrivedAt: max(r.ArrivedAt, 1), ExpiresAt: r.principal.expiresAt, Denial: denial,
		}
		if job := r.principal.session; job != nil {
			caller.JobID = job.jobID
		}
	}
	return err
}

func (r *Request) authorizeWrite(write *object.Write) error {
	write.Client, write.IsAdmitted = r.Client, false
	return r.authorizeCaller(&write.Caller, clustermap.PermitWrite, write.Name)
}

// authorizeCopy checks the destination and the source. The denial of the destination comes first.
func (r *Request) authorizeCopy(write *object.Write, source *object.CopySource) error {
	if err := r.authorizeWrite(write); err != nil {
		return err
	}
	denial, err := r.AuthorizeChange(clustermap.PermitDownload, source.Name)
	if source.Authorization = r.decision.authorization; write.Denial == nil {
		write.Denial = denial
	}
	return err
}

func (r *Request) authorizeLookup(required clustermap.Permission, name object.Name) (object.LookupInput, error) {
	err := r.Authorize(required, name)
	return object.LookupInput{Name: name, AccessKeyID: r.principal.GetID(), Authorization: r.decision.authorization, Client: r.Client}, err
}

// isRevoked reports whether the gateway's map has withdrawn the permission of r.decision. It must follow
// each read whose answer may come from that map and not from an owner, since the gateway then is the decider (R30).
func (r *Request) isRevoked() bool {
	return r.service.store.IsRevoked(r.decision.authorization, r.decision.required, r.decision.name)
}
