// Package sts implements two actions of the AWS Security Token Service, AssumeRoleWithWebIdentity and GetCallerIdentity, and a client of the first.
// A front end passes it the parameters of a request, and sends the document that it returns.
package sts

import (
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/oidc"
	"tenure/internal/gateway/session"
	"tenure/internal/platform/sched"
)

const (
	// MaxRequestBytes limits a request's body. It admits an identity token of STS's maximum size, however that is encoded.
	MaxRequestBytes = 64 << 10

	apiVersion     = "2011-06-15"
	accountID      = "000000000000"
	roleARNPrefix  = "arn:aws:iam::" + accountID + ":role/"
	actionAssume   = "AssumeRoleWithWebIdentity"
	actionIdentify = "GetCallerIdentity"

	minRequestedDuration, defaultDuration = 15 * time.Minute, time.Hour
)

var sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)

// GetRoleARN returns the name by which STS clients know a role.
func GetRoleARN(roleName string) string { return roleARNPrefix + roleName }

// Server is safe for concurrent use.
type Server struct {
	service  *api.Service
	runtime  sched.Runtime
	verifier *oidc.Verifier
}

// NewServer returns a Server that waits only through runtime, so a task of an event loop may call it.
func NewServer(service *api.Service, runtime sched.Runtime, logger *slog.Logger) *Server {
	return &Server{service: service, runtime: runtime, verifier: oidc.NewVerifier(logger)}
}

// Request is one call of STS.
type Request struct {
	// Sender is anonymous. After a success, it has the identity of the caller or of the new credentials.
	Sender *api.Request
	// Authenticate sets the principal of Sender from the request's credentials, if it has any.
	Authenticate func() error
	// Query and Body are form-encoded. A parameter may be in either.
	Query, Body string
	// IsConfidential is set if the request was hidden from the network, as its response will be.
	IsConfidential bool
	ID             string
	ReceivedAt     time.Time
}

// Serve returns the body of a successful response. Its error is an *Error, api.ErrAnonymous, an error of request.Authenticate, or retryable.
func (s *Server) Serve(request *Request) ([]byte, error) {
	parameters, err := url.ParseQuery(request.Query + "&" + request.Body)
	if err != nil {
		return nil, newError(http.StatusBadRequest, "MalformedQueryString", "The parameters are not form-encoded.")
	}
	action := parameters.Get("Action")
	result := response{XMLName: xml.Name{Space: namespace, Local: action + "Response"}, RequestID: request.ID}
	switch action {
	case actionAssume:
		result.Assumed, err = s.assumeRole(request, parameters)
	case actionIdentify:
		result.Identity, err = identifyCaller(request)
	case "":
		err = refuseEmptyRequest(request)
	default:
		err = newError(http.StatusBadRequest, "InvalidAction", "The Action %.100q is not implemented. POST / serves %s and %s of STS.", action, actionAssume,
			actionIdentify)
	}
	if err != nil {
		return nil, err
	}
	return encodeDocument(result), nil
}

// refuseEmptyRequest treats a request without an action like any other to the S3 port, whose credentials are checked first.
func refuseEmptyRequest(request *Request) error {
	if err := request.Authenticate(); err != nil {
		return err
	}
	if request.Sender.GetPrincipal().IsAnonymous() {
		return api.ErrAnonymous
	}
	return newError(http.StatusBadRequest, "MissingAction", "POST / needs an Action of STS.")
}

func identifyCaller(request *Request) (*callerIdentity, error) {
	if err := request.Authenticate(); err != nil {
		return nil, err
	}
	principal := request.Sender.GetPrincipal()
	if principal.IsAnonymous() {
		return nil, newError(http.StatusForbidden, "MissingAuthenticationToken", "%s needs credentials.", actionIdentify)
	}
	if job := principal.GetSession(); job != nil {
		return describeSession(job), nil
	}
	return &callerIdentity{ARN: "arn:aws:iam::" + accountID + ":user/" + principal.GetID(), UserID: principal.GetID(), Account: accountID}, nil
}

func describeSession(job *session.Session) *callerIdentity {
	return &callerIdentity{
		ARN:    fmt.Sprintf("arn:aws:sts::%s:assumed-role/%s/%s", accountID, job.RoleName, job.Name),
		UserID: fmt.Sprintf("TNROLE%016X:%s", job.SecretID, job.Name), Account: accountID,
	}
}

// assumeInput holds the parameters of AssumeRoleWithWebIdentity. duration is 0 if the request has none.
type assumeInput struct {
	roleName, sessionName, token string
	duration                     time.Duration
}

func parseAssumeInput(parameters url.Values) (input assumeInput, err error) {
	for name, values := range parameters {
		// Ignoring a session policy would give more permissions than the sender has asked for.
		if strings.HasPrefix(name, "Policy") && values[0] != "" {
			return input, newValidationError("The parameter %.100q is not implemented. Create a role with fewer scopes.", name)
		} else if len(values) > 1 && values[0] != values[len(values)-1] {
			return input, newValidationError("The parameter %.100q has several values.", name)
		}
	}
	roleName, isRoleARN := strings.CutPrefix(parameters.Get("RoleArn"), roleARNPrefix)
	input = assumeInput{roleName: roleName, sessionName: parameters.Get("RoleSessionName"), token: parameters.Get("WebIdentityToken")}
	switch {
	case !isRoleARN:
		return input, newValidationError("The RoleArn %.200q does not have the form %sNAME.", roleName, roleARNPrefix)
	case !sessionNamePattern.MatchString(input.sessionName):
		return input, newValidationError("RoleSessionName must have 2 to 64 ASCII letters, digits or characters of _+=,.@-.")
	case input.token == "":
		return input, newValidationError("The parameter WebIdentityToken is missing.")
	case parameters.Has("DurationSeconds"):
		seconds, err := strconv.ParseInt(parameters.Get("DurationSeconds"), 10, 32)
		if input.duration = time.Duration(seconds) * time.Second; err != nil || input.duration < minRequestedDuration {
			return input, newValidationError("DurationSeconds must be an integer of at least %.0f.", minRequestedDuration.Seconds())
		}
	}
	return input, nil
}

func (s *Server) assumeRole(request *Request, parameters url.Values) (*assumeResult, error) {
	if !request.IsConfidential {
		return nil, newError(http.StatusForbidden, "AccessDenied", "%s from another machine needs HTTPS, because it transmits a token and a secret. "+
			"Set s3.certificate_file, or s3.proxy_terminates_tls if clients connect through an HTTPS proxy.", actionAssume)
	}
	input, err := parseAssumeInput(parameters)
	if err != nil {
		return nil, err
	}
	// A fresh map makes the answer follow every acknowledged change of the role.
	role, version, err := s.service.ReloadRole(input.roleName)
	if err != nil {
		return nil, err
	} else if role == nil {
		return nil, newError(http.StatusForbidden, "AccessDenied", "The role %.100q does not exist.", input.roleName)
	}
	claims, err := s.verifyToken(input.token, role, request.ReceivedAt)
	if err != nil {
		return nil, err
	}
	job, err := role.AdmitJob(claims)
	if err != nil {
		return nil, newError(http.StatusForbidden, "AccessDenied", "Not authorized to assume the role %q: %s.", role.Name, err)
	}
	if input.duration > role.MaxSessionDuration {
		return nil, newValidationError("DurationSeconds exceeds the role's maximum of %.0f.", role.MaxSessionDuration.Seconds())
	} else if input.duration == 0 {
		input.duration = min(defaultDuration, role.MaxSessionDuration)
	}
	issued := &session.Session{
		RoleName: role.Name, SecretID: role.GetSecretID(), MapVersion: version, Name: input.sessionName, Job: job,
		IssuedAt: s.runtime.GetWallTime().Unix(), DurationSeconds: int64(input.duration / time.Second),
	}
	credentials, identity := request.Sender.IssueCredentials(issued), describeSession(issued)
	subject, _ := claims.FindValue(clustermap.SubjectClaim)
	return &assumeResult{
		AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey, SessionToken: credentials.SessionToken,
		ExpiresAt: credentials.ExpiresAt.UTC(),
		ARN:       identity.ARN, UserID: identity.UserID, Subject: subject, Provider: role.Issuer, Audience: role.Audience,
	}, nil
}

// verifyToken leaves the event loop, since it computes a public-key operation and may wait for the issuer.
func (s *Server) verifyToken(token string, role *clustermap.Role, now time.Time) (claims clustermap.Claims, err error) {
	err = sched.RunInGoroutine(s.runtime, func() (err error) {
		claims, err = s.verifier.Verify(token, role, now)
		return err
	})
	code := "InvalidIdentityToken"
	switch {
	case err == nil:
		return claims, nil
	case errors.Is(err, oidc.ErrExpiredToken):
		code = "ExpiredTokenException"
	case errors.Is(err, oidc.ErrIssuerUnavailable):
		code = "IDPCommunicationError"
	}
	return nil, newError(http.StatusBadRequest, code, "Cannot assume the role %q: %s.", role.Name, err)
}
