package s3

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"net/http"
	"slices"
	"time"

	"tenure/internal/gateway/sigv4"
)

const maxRegionBytes = 64

var (
	errAnonymous   = newError(403, "AccessDenied", "The request is not signed, and anonymous access is not supported.")
	errUnknownKey  = newError(403, "InvalidAccessKeyId", "The access key ID does not exist.")
	errSignatureV2 = newRequestError(`Signature Version 2 is not supported. Use AWS4-HMAC-SHA256; in boto3, set Config(signature_version="s3v4").`)
)

// authorization holds the unverified signing parameters of a request.
type authorization struct {
	credential, signedHeaders, signature, timestamp, payloadHash []byte
	// lifetime is positive for a presigned URL.
	lifetime time.Duration
}

func newAuthorizationError(format string, arguments ...any) error {
	return newError(400, "AuthorizationHeaderMalformed", format, arguments...)
}

// authenticate verifies the signature, and sets accessKey and signer.
func (r *request) authenticate() error {
	claim, err := r.parseAuthorization()
	if err != nil {
		return err
	}
	if err := claim.checkTime(r.startedAt); err != nil {
		return err
	}
	key, err := r.findSigningKey(&claim)
	if err != nil {
		return err
	}
	if err := r.collectSignedHeaders(claim.signedHeaders); err != nil {
		return err
	}
	canonical := sigv4.Request{Method: r.method, Query: r.buildCanonicalQuery(), Headers: r.signedHeaders, PayloadHash: claim.payloadHash}
	start := len(r.arena)
	r.arena = sigv4.AppendEncodedPath(r.arena, r.path)
	// Some signers, such as curl, sign the path as transmitted instead of encoding it again.
	for _, canonical.Path = range [...][]byte{r.arena[start:], r.rawPath} {
		start = len(r.arena)
		r.arena = canonical.AppendCanonical(r.arena)
		signature := key.SignRequest(claim.timestamp, r.arena[start:])
		if subtle.ConstantTimeCompare(signature[:], claim.signature) == 1 {
			r.signer = chunkSigner{key: key, timestamp: claim.timestamp, previous: signature}
			return nil
		}
	}
	return errSignatureMismatch
}

func (r *request) parseAuthorization() (authorization, error) {
	isPresigned := r.hasParameter("X-Amz-Signature")
	switch {
	case isPresigned && r.hasField(fieldAuthorization):
		return authorization{}, newArgumentError("The request has both an Authorization header and X-Amz-Signature.")
	case isPresigned:
		return r.parsePresignedQuery()
	case r.hasField(fieldAuthorization):
		return r.parseAuthorizationHeader()
	case r.hasParameter("AWSAccessKeyId"):
		return authorization{}, errSignatureV2
	}
	return authorization{}, errAnonymous
}

func checkAlgorithm(algorithm []byte) error {
	switch string(algorithm) {
	case sigv4.Algorithm:
		return nil
	case "AWS":
		return errSignatureV2
	}
	return newUnimplementedError("The only implemented signing algorithm is %s.", sigv4.Algorithm)
}

func (r *request) parseAuthorizationHeader() (claim authorization, err error) {
	algorithm, components, _ := bytes.Cut(r.fields[fieldAuthorization], []byte(" "))
	if err := checkAlgorithm(algorithm); err != nil {
		return claim, err
	}
	for component := range bytes.SplitSeq(components, []byte(",")) {
		switch name, value, _ := bytes.Cut(bytes.TrimSpace(component), []byte("=")); string(name) {
		case "Credential":
			claim.credential = value
		case "SignedHeaders":
			claim.signedHeaders = value
		case "Signature":
			claim.signature = value
		}
	}
	claim.timestamp, claim.payloadHash = r.fields[fieldAmzDate], r.fields[fieldPayloadHash]
	if claim.timestamp == nil {
		if date, err := http.ParseTime(string(r.fields[fieldDate])); err == nil {
			claim.timestamp = date.AppendFormat(nil, sigv4.TimeFormat)
		}
	}
	if len(claim.payloadHash) == 0 {
		if r.contentLength != 0 {
			return claim, newRequestError("A request with a body needs the header x-amz-content-sha256.")
		}
		claim.payloadHash = []byte(sigv4.EmptyPayloadHash)
	}
	return claim, nil
}

func (r *request) parsePresignedQuery() (claim authorization, err error) {
	algorithm, _ := r.findParameter("X-Amz-Algorithm")
	if err := checkAlgorithm(algorithm); err != nil {
		return claim, err
	}
	claim.credential, _ = r.findParameter("X-Amz-Credential")
	claim.signedHeaders, _ = r.findParameter("X-Amz-SignedHeaders")
	claim.signature, _ = r.findParameter("X-Amz-Signature")
	claim.timestamp, _ = r.findParameter("X-Amz-Date")
	if claim.payloadHash, _ = r.findParameter("X-Amz-Content-Sha256"); claim.payloadHash == nil {
		claim.payloadHash = []byte(sigv4.UnsignedPayload)
	} else if string(claim.payloadHash) != sigv4.UnsignedPayload {
		r.classifyHeader([]byte(fieldNames[fieldPayloadHash]), claim.payloadHash)
	}
	expires, _ := r.findParameter("X-Amz-Expires")
	seconds, _ := parseDecimal(expires)
	if limit := int64(maxPresignedLifetime / time.Second); seconds < 1 || seconds > limit {
		return claim, newError(400, "AuthorizationQueryParametersError", "X-Amz-Expires must be from 1 to %d seconds.", limit)
	}
	claim.lifetime = time.Duration(seconds) * time.Second
	return claim, nil
}

func (a *authorization) checkTime(now time.Time) error {
	signedAt, err := time.Parse(sigv4.TimeFormat, string(a.timestamp))
	if err != nil {
		return newError(403, "AccessDenied", "The request needs an x-amz-date of the form YYYYMMDDTHHMMSSZ.")
	}
	switch age := now.Sub(signedAt); {
	case age < -maxClockSkew, a.lifetime == 0 && age > maxClockSkew:
		return newError(403, "RequestTimeTooSkewed", "The request time %s differs from the server time %s by more than %v.",
			a.timestamp, now.UTC().Format(sigv4.TimeFormat), maxClockSkew)
	case a.lifetime > 0 && age > a.lifetime:
		return newError(403, "AccessDenied", "Request has expired.")
	}
	return nil
}

func (r *request) findSigningKey(claim *authorization) (*sigv4.Key, error) {
	scope, hasSuffix := bytes.CutSuffix(claim.credential, []byte(sigv4.ScopeSuffix))
	id, scope, _ := bytes.Cut(scope, []byte("/"))
	date, region, _ := bytes.Cut(scope, []byte("/"))
	if !hasSuffix || len(id) == 0 || len(region) > maxRegionBytes || !bytes.Equal(date, claim.timestamp[:8]) {
		return nil, newAuthorizationError("The credential must be <access key ID>/%s/<region>%s.", claim.timestamp[:8], sigv4.ScopeSuffix)
	}
	server := r.server
	if string(id) == server.rootKey.ID && server.options.RootSecretKey != "" {
		r.accessKey = &server.rootKey
		return server.signingKeys.GetKey(id, date, region, func() string { return server.options.RootSecretKey }), nil
	}
	accessKey, err := server.store.FindAccessKey(string(id))
	if err != nil {
		return nil, err
	}
	if accessKey == nil || len(server.options.ClusterSecret) == 0 {
		return nil, errUnknownKey
	}
	r.accessKey = accessKey
	// The salt is in the cache identity, so that a key created again under the same ID rejects the old secret.
	start := len(r.arena)
	r.arena = append(append(append(r.arena, id...), '/'), accessKey.Salt...)
	return server.signingKeys.GetKey(r.arena[start:], date, region, func() string {
		return sigv4.DeriveSecret(server.options.ClusterSecret, accessKey.ID, accessKey.Salt)
	}), nil
}

// collectSignedHeaders selects the listed headers. The host and every x-amz header
// must be among them; otherwise the holder of a presigned URL could change its operation.
func (r *request) collectSignedHeaders(list []byte) error {
	var isSigned [maxHeaderCount]bool
	var previous []byte
	for name := range bytes.SplitSeq(list, []byte(";")) {
		if bytes.Compare(previous, name) >= 0 {
			return newAuthorizationError("SignedHeaders must be a sorted list of distinct names.")
		}
		previous = name
		count := len(r.signedHeaders)
		for index, header := range r.headers {
			if bytes.Equal(header.Name, name) {
				r.signedHeaders, isSigned[index] = append(r.signedHeaders, header), true
			}
		}
		if len(r.signedHeaders) == count {
			return newError(403, errSignatureMismatch.code, "The signed header %.100q is missing from the request.", name)
		}
	}
	for index, header := range r.headers {
		if !isSigned[index] && (string(header.Name) == "host" || isAmzHeader(header.Name)) && string(header.Name) != fieldNames[fieldPayloadHash] {
			return newError(403, "AccessDenied", "The header %.100q is present but not signed.", header.Name)
		}
	}
	return nil
}

func (r *request) buildCanonicalQuery() []byte {
	if len(r.parameters) == 0 {
		return nil
	}
	encoded := make([]pair, 0, 16)
	for _, parameter := range r.parameters {
		if string(parameter.Name) != "X-Amz-Signature" {
			encoded = append(encoded, pair{Name: r.encodePercents(parameter.Name), Value: r.encodePercents(parameter.Value)})
		}
	}
	slices.SortFunc(encoded, func(left, right pair) int {
		return cmp.Or(bytes.Compare(left.Name, right.Name), bytes.Compare(left.Value, right.Value))
	})
	start := len(r.arena)
	for index, parameter := range encoded {
		if index > 0 {
			r.arena = append(r.arena, '&')
		}
		r.arena = append(append(append(r.arena, parameter.Name...), '='), parameter.Value...)
	}
	return r.arena[start:]
}

func (r *request) encodePercents(text []byte) []byte {
	start := len(r.arena)
	r.arena = sigv4.AppendEncoded(r.arena, text)
	return r.arena[start:]
}
