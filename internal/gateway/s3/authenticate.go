package s3

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/session"
	"tenure/internal/gateway/sigv4"
)

// The authentication methods that only S3 has, as the access log names them.
const (
	methodPresigned = "presigned"
	methodSignature = "signature"
)

var (
	errAnonymous         = newError(403, "AccessDenied", "The request has no credentials. Only GET and HEAD of an object under a public prefix need none.")
	errChallenge         = newChallenge(errAnonymous.message)
	errBasicMismatch     = newChallenge("The user name and password are not an access key's ID and secret.")
	errTokenMismatch     = newChallenge("The token is not an access key's ID and secret, joined by a colon.")
	errUnknownKey        = newError(403, "InvalidAccessKeyId", "The access key ID does not exist.")
	errInvalidToken      = newError(400, "InvalidToken", "The session token does not belong to the access key ID, or another cluster has issued it.")
	errSessionRevoked    = newError(403, "AccessDenied", "The credentials are revoked: their role was deleted, or no longer trusts the job.")
	errNoSessionToken    = newError(403, errUnknownKey.code, "The access key ID belongs to a job, so the request needs its session token too.")
	errNoTokenInPassword = newChallenge("The access key ID belongs to a job, whose password is its secret and its session token, joined by a dot.")
	errBasicInClear      = newError(403, "AccessDenied", "Basic or Bearer authentication from another machine needs HTTPS, because it transmits the secret. "+
		"Set s3.certificate_file, or s3.proxy_terminates_tls if clients connect through an HTTPS proxy.")
	errBasicFromPage = newError(403, "AccessDenied", "A web page cannot write with Basic authentication, because a browser adds those credentials by itself.")
)

func newChallenge(message string) *apiError {
	return newError(401, "AccessDenied", "%s", message).setHeader("WWW-Authenticate", `Basic realm="Tenure"`)
}

// credentials describes how a request names its sender. The sender itself is the principal of request.api.
type credentials struct {
	method string
	signer chunkSigner
	// anonymousRefusal is the response to an anonymous request that needs credentials.
	anonymousRefusal *apiError
}

func (c *credentials) isSigned() bool { return c.signer.key != nil }

// authenticator parses the credentials of requests, and verifies their signatures. It is safe for concurrent use.
type authenticator struct {
	proxyTerminatesTLS bool
	signingKeys        sigv4.KeyCache
}

// authenticate sets r.credentials and the principal. A request without credentials is anonymous; one with invalid credentials never is.
func (a *authenticator) authenticate(r *request) error {
	isPresigned := r.query.hasParameter("X-Amz-Signature")
	switch method, text := api.ParseAuthorization(r.getField(fieldAuthorization)); {
	case isPresigned && r.hasField(fieldAuthorization):
		return newArgumentError("The request has both an Authorization header and X-Amz-Signature.")
	case isPresigned:
		r.credentials.method = methodPresigned
		return a.authenticateSignature(r, parsePresignedQuery)
	case method == api.MethodBasic:
		if r.credentials.method = method; r.hasField(fieldOrigin) && !r.operation.isRead() {
			return errBasicFromPage
		}
		return a.authenticateSecret(r, text, errBasicMismatch)
	case method == api.MethodBearer:
		r.credentials.method = method
		return a.authenticateSecret(r, text, errTokenMismatch)
	case r.hasField(fieldAuthorization):
		r.credentials.method = methodSignature
		return a.authenticateSignature(r, parseAuthorizationHeader)
	case r.query.hasParameter("AWSAccessKeyId"):
		return errSignatureV2
	}
	r.credentials.method, r.credentials.anonymousRefusal = api.MethodAnonymous, errAnonymous
	// An S3 client expects 403, and no client is invited to send its secret in the clear.
	isS3Client := r.hasField(fieldInvocationID) || slices.ContainsFunc(r.headers, func(header pair) bool { return isAmzHeader(header.Name) })
	if !isS3Client && a.isConfidential(r) {
		r.credentials.anonymousRefusal = errChallenge
	}
	return nil
}

func (a *authenticator) authenticateSignature(r *request, parseClaim func(*message) (authorization, error)) error {
	claim, err := parseClaim(&r.message)
	if err != nil {
		return err
	}
	if err := claim.checkTime(r.startedAt); err != nil {
		return err
	}
	scopeSuffix := sigv4.ScopeSuffix
	if r.operation.isSTS() {
		scopeSuffix = sigv4.STSScopeSuffix
	}
	id, date, region, err := claim.parseCredential(scopeSuffix)
	if err != nil {
		return err
	}
	signedHeaders, err := appendSignedHeaders(make([]pair, 0, usualHeaderCount), &r.message, claim.signedHeaders)
	if err != nil {
		return err
	}
	err = r.api.Authenticate(id, r.getField(fieldSecurityToken), r.startedAt, func(secret api.Secret) bool {
		signingKey, err := a.getSigningKey(r, secret, id, date, region)
		if err != nil || !verifySignature(&r.message, &claim, signedHeaders, signingKey) {
			return false
		}
		r.credentials.signer = chunkSigner{key: signingKey, timestamp: claim.timestamp, previous: sigv4.Signature(claim.signature)}
		return true
	})
	if errors.Is(err, api.ErrWrongSecret) {
		return explainMismatch(&r.message, &claim)
	} else if errors.Is(err, api.ErrUnknownKey) && session.IsSessionID(id) {
		return errNoSessionToken
	}
	return convertAuthenticationError(err, errUnknownKey, errSignatureMismatch)
}

func (a *authenticator) getSigningKey(r *request, secret api.Secret, id, date, region []byte) (*sigv4.Key, error) {
	if r.operation.isSTS() {
		text, err := secret.Resolve()
		return sigv4.NewSTSKey(text, string(date), string(region)), err
	}
	// The salt is in the cache identity, so that each secret of an ID has its own entry.
	identity := append(append(append(make([]byte, 0, 96), id...), '/'), secret.GetSalt()...)
	return a.signingKeys.GetKey(identity, date, region, secret.Resolve)
}

// authenticateSecret verifies text of the form <access key ID>:<secret>.
func (a *authenticator) authenticateSecret(r *request, text []byte, mismatch error) error {
	if !a.isConfidential(r) {
		return errBasicInClear
	}
	id, password, hasColon := bytes.Cut(text, []byte(":"))
	if !hasColon {
		return mismatch
	}
	err := r.api.AuthenticatePassword(id, password, r.startedAt)
	if errors.Is(err, api.ErrUnknownKey) && session.IsSessionID(id) {
		return errNoTokenInPassword
	}
	return convertAuthenticationError(err, mismatch, mismatch)
}

// isConfidential reports whether a secret in r's headers was hidden from the network.
func (a *authenticator) isConfidential(r *request) bool {
	channel := api.Channel{
		UsesTLS: r.peer.UsesTLS || a.proxyTerminatesTLS, IsLocal: r.peer.IsLocal, IsRelayed: r.hasField(fieldForwardedFor) || r.hasField(fieldForwarded),
		Forwarded: r.getField(fieldForwarded), ForwardedProtocol: r.getField(fieldForwardedProtocol),
	}
	return channel.IsConfidential()
}

// convertAuthenticationError returns absence if the access key does not exist, and mismatch if the sender lacks its secret.
func convertAuthenticationError(err, absence, mismatch error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, api.ErrUnknownKey):
		return absence
	case errors.Is(err, api.ErrWrongSecret):
		return mismatch
	case errors.Is(err, session.ErrInvalidToken):
		return errInvalidToken
	case errors.Is(err, api.ErrSessionRevoked):
		return errSessionRevoked
	}
	if expired, isExpired := errors.AsType[*api.ExpiredSessionError](err); isExpired {
		return newError(400, "ExpiredToken", "The job's credentials expired at %s.", expired.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if expired, isExpired := errors.AsType[*api.ExpiredKeyError](err); isExpired {
		return newError(403, errUnknownKey.code, "The access key expired at %s.", expired.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return err
}
