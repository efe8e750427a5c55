package s3

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"fmt"
	"slices"
	"time"

	"tenure/internal/gateway/sigv4"
)

const maxRegionBytes = 64

var errSignatureV2 = newRequestError(`Signature Version 2 is not supported. Use AWS4-HMAC-SHA256; in boto3, set Config(signature_version="s3v4").`)

// authorization holds the unverified signing parameters of a request.
type authorization struct {
	credential, signedHeaders, signature, timestamp, payloadHash []byte
	// lifetime is positive for a presigned URL.
	lifetime time.Duration
}

func newAuthorizationError(format string, arguments ...any) error {
	return newError(400, "AuthorizationHeaderMalformed", format, arguments...)
}

// verifySignature reports whether claim's signature is that of m under key. signedHeaders is the result of appendSignedHeaders.
func verifySignature(m *message, claim *authorization, signedHeaders []pair, key *sigv4.Key) bool {
	canonical := sigv4.Request{Method: m.method, Query: buildCanonicalQuery(m), Headers: signedHeaders, PayloadHash: claim.payloadHash}
	// Unlike the request's arena, the stack is in the processor's cache.
	var pathStorage [256]byte
	var textStorage [768]byte
	// Some signers, such as curl, sign the path as transmitted instead of encoding it again.
	paths := [...][]byte{sigv4.AppendEncodedPath(pathStorage[:0], m.path), m.rawPath}
	for _, canonical.CollapsesTabs = range [...]bool{false, true} {
		for _, canonical.Path = range paths {
			signature := key.SignRequest(claim.timestamp, canonical.AppendCanonical(textStorage[:0]))
			if subtle.ConstantTimeCompare(signature[:], claim.signature) == 1 {
				return true
			}
		}
	}
	return false
}

// explainMismatch returns the response to a wrong signature. It quotes what the gateway received, since a proxy may have changed that.
func explainMismatch(m *message, claim *authorization) error {
	cause := "Check the secret key, and that no proxy changes the path or a signed header."
	index := slices.IndexFunc(m.headers, func(header pair) bool { return string(header.Name) == "x-forwarded-host" })
	if index >= 0 && !bytes.Equal(m.headers[index].Value, m.getField(fieldHost)) {
		cause = fmt.Sprintf("A proxy has changed the Host header, which is signed, from %.100q. Configure it to keep that header.", m.headers[index].Value)
	}
	return newError(403, errSignatureMismatch.code, "The signature does not match the request, which arrived with the Host %.100q, the path %.200q and the signed headers %.200q. %s",
		m.getField(fieldHost), m.rawPath, claim.signedHeaders, cause)
}

func checkAlgorithm(algorithm []byte) error {
	switch string(algorithm) {
	case sigv4.Algorithm:
		return nil
	case "AWS":
		return errSignatureV2
	case "AWS4-ECDSA-P256-SHA256":
		return newUnimplementedError("The only implemented signing algorithm is %s.", sigv4.Algorithm)
	}
	// The message omits algorithm, which may be a secret that was sent without a scheme.
	return newArgumentError("The authentication scheme is unknown. Use %s, Basic, or Bearer with the token <access key ID>:<secret>.", sigv4.Algorithm)
}

func parseAuthorizationHeader(m *message) (claim authorization, err error) {
	algorithm, components, _ := bytes.Cut(m.getField(fieldAuthorization), []byte(" "))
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
	claim.timestamp, claim.payloadHash = m.getField(fieldAmzDate), m.getField(fieldPayloadHash)
	if claim.timestamp == nil {
		if date := parseDate(m.getField(fieldDate)); date != 0 {
			claim.timestamp = time.Unix(date, 0).UTC().AppendFormat(nil, sigv4.TimeFormat)
		}
	}
	if len(claim.payloadHash) == 0 {
		if m.contentLength != 0 {
			return claim, newRequestError("A request with a body needs the header x-amz-content-sha256.")
		}
		claim.payloadHash = []byte(sigv4.EmptyPayloadHash)
	}
	return claim, nil
}

func parsePresignedQuery(m *message) (claim authorization, err error) {
	algorithm, _ := m.query.findParameter("X-Amz-Algorithm")
	if err := checkAlgorithm(algorithm); err != nil {
		return claim, err
	}
	claim.credential, _ = m.query.findParameter("X-Amz-Credential")
	claim.signedHeaders, _ = m.query.findParameter("X-Amz-SignedHeaders")
	claim.signature, _ = m.query.findParameter("X-Amz-Signature")
	claim.timestamp, _ = m.query.findParameter("X-Amz-Date")
	if claim.payloadHash, _ = m.query.findParameter("X-Amz-Content-Sha256"); claim.payloadHash == nil {
		claim.payloadHash = []byte(sigv4.UnsignedPayload)
	} else if string(claim.payloadHash) != sigv4.UnsignedPayload {
		m.classifyHeader([]byte(fieldNames[fieldPayloadHash]), claim.payloadHash)
	}
	expires, _ := m.query.findParameter("X-Amz-Expires")
	seconds, _ := parseDecimal(expires)
	if limit := int64(maxPresignedLifetime / time.Second); seconds < 1 || seconds > limit {
		return claim, newError(400, "AuthorizationQueryParametersError", "X-Amz-Expires must be from 1 to %d seconds.", limit)
	}
	claim.lifetime = time.Duration(seconds) * time.Second
	return claim, nil
}

func (a *authorization) checkTime(now time.Time) error {
	signedAt, isValid := parseTimestamp(a.timestamp)
	if !isValid {
		return newError(403, "AccessDenied", "The request needs an x-amz-date of the form YYYYMMDDTHHMMSSZ.")
	}
	switch age := now.Sub(signedAt); {
	case age < -maxClockSkew, a.lifetime == 0 && age > maxClockSkew:
		return newError(403, "RequestTimeTooSkewed", "The request time %s differs from the server time %s by more than %v.",
			a.timestamp, now.UTC().Format(sigv4.TimeFormat), maxClockSkew)
	case a.lifetime > 0 && age > a.lifetime:
		return newError(403, "AccessDenied", "Request has expired. It was valid until %s, and the server time is %s.",
			signedAt.Add(a.lifetime).Format(sigv4.TimeFormat), now.UTC().Format(sigv4.TimeFormat))
	}
	return nil
}

// parseCredential requires a timestamp that checkTime has accepted.
func (a *authorization) parseCredential(scopeSuffix string) (id, date, region []byte, err error) {
	scope, hasSuffix := bytes.CutSuffix(a.credential, []byte(scopeSuffix))
	id, scope, _ = bytes.Cut(scope, []byte("/"))
	date, region, _ = bytes.Cut(scope, []byte("/"))
	if !hasSuffix || len(id) == 0 || len(region) > maxRegionBytes || !bytes.Equal(date, a.timestamp[:8]) {
		return nil, nil, nil, newAuthorizationError("The credential must be <access key ID>/%s/<region>%s.", a.timestamp[:8], scopeSuffix)
	}
	return id, date, region, nil
}

// appendSignedHeaders appends the listed headers. The host and every x-amz header
// must be among them; otherwise the holder of a presigned URL could change its operation.
func appendSignedHeaders(signed []pair, m *message, list []byte) ([]pair, error) {
	var isSigned [maxHeaderCount]bool
	var previous, name []byte
	for hasMore := true; hasMore; previous = name {
		if name, list, hasMore = cutByte(list, ';'); bytes.Compare(previous, name) >= 0 {
			return nil, newAuthorizationError("SignedHeaders must be a sorted list of distinct names.")
		}
		count := len(signed)
		for index := range m.headers {
			if header := &m.headers[index]; bytes.Equal(header.Name, name) {
				signed, isSigned[index] = append(signed, *header), true
			}
		}
		if len(signed) == count {
			return nil, newError(403, errSignatureMismatch.code, "The signed header %.100q is missing from the request.", name)
		}
	}
	for index := range m.headers {
		if name := m.headers[index].Name; !isSigned[index] && (string(name) == "host" || isAmzHeader(name)) && string(name) != fieldNames[fieldPayloadHash] {
			return nil, newError(403, "AccessDenied", "The header %.100q is present but not signed.", name)
		}
	}
	return signed, nil
}

// cutByte is bytes.Cut for a separator of one byte.
func cutByte(text []byte, separator byte) (before, after []byte, isFound bool) {
	if index := bytes.IndexByte(text, separator); index >= 0 {
		return text[:index], text[index+1:], true
	}
	return text, nil, false
}

func buildCanonicalQuery(m *message) []byte {
	if len(m.query) == 0 {
		return nil
	}
	encoded := make([]pair, 0, 16)
	for _, parameter := range m.query {
		if string(parameter.Name) != "X-Amz-Signature" {
			encoded = append(encoded, pair{Name: encodePercents(m, parameter.Name), Value: encodePercents(m, parameter.Value)})
		}
	}
	slices.SortFunc(encoded, func(left, right pair) int {
		return cmp.Or(bytes.Compare(left.Name, right.Name), bytes.Compare(left.Value, right.Value))
	})
	start := len(m.arena)
	for index, parameter := range encoded {
		if index > 0 {
			m.arena = append(m.arena, '&')
		}
		m.arena = append(append(append(m.arena, parameter.Name...), '='), parameter.Value...)
	}
	return m.arena[start:]
}

func encodePercents(m *message, text []byte) []byte {
	start := len(m.arena)
	m.arena = sigv4.AppendEncoded(m.arena, text)
	return m.arena[start:]
}
