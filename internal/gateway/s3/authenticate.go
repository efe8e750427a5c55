package s3

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"net"
	"regexp"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/gateway/sigv4"
)

// The authentication methods, as the access log names them.
const (
	methodAnonymous = "anonymous"
	methodBasic     = "basic"
	methodBearer    = "bearer"
	methodPresigned = "presigned"
	methodSignature = "signature"
)

var (
	errAnonymous     = newError(403, "AccessDenied", "The request has no credentials. Only GET and HEAD of an object under a public prefix need none.")
	errChallenge     = newChallenge(errAnonymous.message)
	errBasicMismatch = newChallenge("The user name and password are not an access key's ID and secret.")
	errTokenMismatch = newChallenge("The token is not an access key's ID and secret, joined by a colon.")
	errUnknownKey    = newError(403, "InvalidAccessKeyId", "The access key ID does not exist.")
	errBasicInClear  = newError(403, "AccessDenied", "Basic or Bearer authentication from another machine needs HTTPS, because it transmits the secret. "+
		"Set s3.certificate_file, or s3.proxy_terminates_tls if clients connect through an HTTPS proxy.")
	errBasicFromPage = newError(403, "AccessDenied", "A web page cannot write with Basic authentication, because a browser adds those credentials by itself.")
)

// plainForwardedPattern matches a Forwarded header (RFC 7239) with the protocol http.
var plainForwardedPattern = regexp.MustCompile(`(?i)(^|[,;\s])proto="?http\b`)

func newChallenge(message string) *apiError {
	return newError(401, "AccessDenied", "%s", message).setHeader("WWW-Authenticate", `Basic realm="Tenure"`)
}

// peer describes the client's end of a connection.
type peer struct {
	address string
	// isLocal is set if the client runs on the gateway's machine.
	isLocal, usesTLS bool
}

func describePeer(connection net.Conn, usesTLS bool) peer {
	local, _ := connection.LocalAddr().(*net.TCPAddr)
	remote, _ := connection.RemoteAddr().(*net.TCPAddr)
	isLocal := local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
	return peer{address: remote.String(), isLocal: isLocal, usesTLS: usesTLS}
}

// identity is the sender of a request.
type identity struct {
	method string
	// accessKey is set once the request is authenticated. It is nil for an anonymous request.
	accessKey     *clustermap.AccessKey
	authorization clustermap.Authorization
	// claimedKeyID is the existing key that the request names, even if its authentication failed.
	claimedKeyID string
	signer       chunkSigner
	// anonymousRefusal is the response to an anonymous request that needs credentials.
	anonymousRefusal *apiError
}

func (i *identity) isSigned() bool { return i.signer.key != nil }

// authenticator verifies the credentials of requests. It is safe for concurrent use.
type authenticator struct {
	store              accessStore
	rootKey            clustermap.AccessKey
	rootSecret         string
	clusterSecret      []byte
	proxyTerminatesTLS bool
	signingKeys        sigv4.KeyCache
}

func newAuthenticator(store accessStore, options *Options) *authenticator {
	return &authenticator{
		store: store, rootKey: clustermap.AccessKey{ID: options.RootAccessKeyID, Administrator: true}, rootSecret: options.RootSecretKey,
		clusterSecret: options.ClusterSecret, proxyTerminatesTLS: options.ProxyTerminatesTLS,
	}
}

// authenticate sets r.identity. A request without credentials is anonymous; one with invalid credentials never is.
func (a *authenticator) authenticate(r *request) error {
	isPresigned := r.query.hasParameter("X-Amz-Signature")
	switch encoded, isBasic := cutPrefixFold(r.fields[fieldAuthorization], "Basic "); {
	case isPresigned && r.hasField(fieldAuthorization):
		return newArgumentError("The request has both an Authorization header and X-Amz-Signature.")
	case isPresigned:
		r.identity.method = methodPresigned
		return a.authenticateSignature(r, parsePresignedQuery)
	case isBasic:
		r.identity.method = methodBasic
		return a.authenticatePassword(r, encoded)
	case findToken(r.fields[fieldAuthorization]) != nil:
		r.identity.method = methodBearer
		return a.authenticateSecret(r, findToken(r.fields[fieldAuthorization]), errTokenMismatch)
	case r.hasField(fieldAuthorization):
		r.identity.method = methodSignature
		return a.authenticateSignature(r, parseAuthorizationHeader)
	case r.query.hasParameter("AWSAccessKeyId"):
		return errSignatureV2
	}
	r.identity.method, r.identity.anonymousRefusal = methodAnonymous, errAnonymous
	// An S3 client expects 403, and no client is invited to send its secret in the clear.
	isS3Client := r.hasField(fieldInvocationID) || slices.ContainsFunc(r.headers, func(header pair) bool { return isAmzHeader(header.Name) })
	if !isS3Client && a.isConfidential(r) {
		r.identity.anonymousRefusal = errChallenge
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
	id, date, region, err := claim.parseCredential()
	if err != nil {
		return err
	}
	if err := collectSignedHeaders(&r.message, claim.signedHeaders); err != nil {
		return err
	}
	err = a.verifyKey(r, id, errUnknownKey, errSignatureMismatch, func(key *clustermap.AccessKey, secret clustermap.Secret) bool {
		// The salt is in the cache identity, so that each secret of an ID has its own entry.
		start := len(r.arena)
		r.arena = append(append(append(r.arena, id...), '/'), secret.Salt...)
		signingKey, err := a.signingKeys.GetKey(r.arena[start:], date, region, func() (string, error) { return a.resolveSecret(key, secret) })
		if err != nil || !verifySignature(&r.message, &claim, signingKey) {
			return false
		}
		r.identity.signer = chunkSigner{key: signingKey, timestamp: claim.timestamp, previous: sigv4.Signature(claim.signature)}
		return true
	})
	if errors.Is(err, errSignatureMismatch) {
		return explainMismatch(&r.message, &claim)
	}
	return err
}

// authenticatePassword verifies Basic credentials (RFC 7617), whose user name is an access key's ID and whose password is its secret.
func (a *authenticator) authenticatePassword(r *request, encoded []byte) error {
	if r.hasField(fieldOrigin) && !r.operation.isRead() {
		return errBasicFromPage
	}
	decoded, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(encoded))
	if err != nil {
		decoded = nil
	}
	return a.authenticateSecret(r, decoded, errBasicMismatch)
}

// findToken returns the bearer token (RFC 6750) in an Authorization header, or nil. Cargo sends its token without a scheme.
func findToken(header []byte) []byte {
	if token, isBearer := cutPrefixFold(header, "Bearer "); isBearer {
		return bytes.TrimSpace(token)
	} else if bytes.IndexByte(header, ' ') < 0 && bytes.IndexByte(header, ':') > 0 {
		return header
	}
	return nil
}

// authenticateSecret verifies credentials of the form <access key ID>:<secret>.
func (a *authenticator) authenticateSecret(r *request, credentials []byte, mismatch error) error {
	if !a.isConfidential(r) {
		return errBasicInClear
	}
	id, password, hasColon := bytes.Cut(credentials, []byte(":"))
	if !hasColon {
		return mismatch
	}
	return a.verifyKey(r, id, mismatch, mismatch, func(key *clustermap.AccessKey, secret clustermap.Secret) bool {
		text, err := a.resolveSecret(key, secret)
		// Digests have equal lengths, so the comparison's duration reveals nothing.
		actual, expected := sha256.Sum256(password), sha256.Sum256([]byte(text))
		return err == nil && subtle.ConstantTimeCompare(actual[:], expected[:]) == 1
	})
}

// isConfidential reports whether a secret in r's headers was hidden from the network.
func (a *authenticator) isConfidential(r *request) bool {
	switch {
	case hasPlainHop(&r.message):
		return false
	case r.peer.usesTLS || a.proxyTerminatesTLS:
		return true
	}
	// A proxy on the gateway's machine does not make its clients local.
	return r.peer.isLocal && !r.hasField(fieldForwardedFor) && !r.hasField(fieldForwarded)
}

// hasPlainHop reports whether any of the proxies that relayed m has received it over plain HTTP.
func hasPlainHop(m *message) bool {
	if m.hasField(fieldForwardedProtocol) && httpguts.HeaderValuesContainsToken([]string{string(m.fields[fieldForwardedProtocol])}, "http") {
		return true
	}
	return m.hasField(fieldForwarded) && plainForwardedPattern.Match(m.fields[fieldForwarded])
}

// secretVerifier reports whether a request proves that its sender knows one secret of key.
// A secret that was imported under another cluster secret cannot be resolved, and matches no request.
type secretVerifier func(key *clustermap.AccessKey, secret clustermap.Secret) bool

// verifyKey authenticates r as the access key id. It returns absence if no such key exists, and mismatch if verify accepts none of its secrets.
func (a *authenticator) verifyKey(r *request, id []byte, absence, mismatch error, verify secretVerifier) (err error) {
	key, version := &a.rootKey, clustermap.Version(0)
	if len(id) == 0 || string(id) != key.ID || a.rootSecret == "" {
		key, version, err = a.store.FindAccessKey(string(id))
	}
	for isFresh := key == &a.rootKey; err == nil; isFresh = true {
		if key == nil || key != &a.rootKey && len(a.clusterSecret) == 0 {
			return absence
		}
		r.identity.claimedKeyID = key.ID
		secret := key.GetSecret()
		isVerified := verify(key, secret)
		if !isVerified {
			if previous := key.FindPreviousSecret(r.startedAt.UnixMilli()); previous != nil {
				secret = *previous
				isVerified = verify(key, secret)
			}
		}
		switch {
		case isVerified:
			if version != 0 {
				r.identity.authorization = clustermap.Authorization{MapVersion: version, SecretID: secret.GetID(key.ID)}
			}
			return r.identity.acceptKey(key, r.startedAt)
		case isFresh:
			return mismatch
		}
		// The sender may have the secret of a rotation that this gateway has not yet seen.
		key, version, err = a.store.ReloadAccessKey(key.ID)
	}
	return err
}

func (a *authenticator) resolveSecret(key *clustermap.AccessKey, secret clustermap.Secret) (string, error) {
	if key == &a.rootKey {
		return a.rootSecret, nil
	}
	return accesskey.ResolveSecret(a.clusterSecret, key.ID, secret)
}

// acceptKey completes the authentication of a sender that has proved that it knows key's secret.
func (i *identity) acceptKey(key *clustermap.AccessKey, now time.Time) error {
	if key.IsExpired(now.UnixMilli()) {
		return newError(403, errUnknownKey.code, "The access key expired at %s.", time.UnixMilli(key.ExpiresAt).UTC().Format(time.RFC3339))
	}
	i.accessKey = key
	return nil
}
