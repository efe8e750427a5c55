package api

import (
	"bytes"
	"encoding/base64"
	"regexp"

	"golang.org/x/net/http/httpguts"
)

// The methods of authentication that every front end has, as the access log names them.
const (
	MethodAnonymous = "anonymous"
	MethodBasic     = "basic"
	MethodBearer    = "bearer"
)

// plainForwardedPattern matches a Forwarded header (RFC 7239) with the protocol http.
var plainForwardedPattern = regexp.MustCompile(`(?i)(^|[,;\s])proto="?http\b`)

// ParseAuthorization returns the text "<access key ID>:<secret>" in an Authorization header with Basic credentials (RFC 7617) or a
// bearer token (RFC 6750). Cargo sends its token without a scheme. method is empty for any other header, and text is nil for invalid base64.
func ParseAuthorization(header []byte) (method string, text []byte) {
	switch scheme, value, hasScheme := bytes.Cut(header, []byte(" ")); {
	case !hasScheme && bytes.IndexByte(header, ':') > 0:
		return MethodBearer, header
	case !hasScheme:
	case bytes.EqualFold(scheme, []byte("Bearer")):
		return MethodBearer, bytes.TrimSpace(value)
	case bytes.EqualFold(scheme, []byte("Basic")):
		if decoded, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(value)); err == nil {
			text = decoded
		}
		return MethodBasic, text
	}
	return "", nil
}

// Channel describes how a request has reached the gateway.
type Channel struct {
	// UsesTLS is also set if the configuration states that a proxy terminates TLS.
	UsesTLS bool
	// IsLocal is set if the connection comes from the gateway's machine, and IsRelayed if the request has X-Forwarded-For or Forwarded.
	IsLocal, IsRelayed bool
	// Forwarded and ForwardedProtocol are the values of Forwarded and X-Forwarded-Proto.
	Forwarded, ForwardedProtocol []byte
}

// IsConfidential reports whether a secret in the request's headers was hidden from the network.
func (c *Channel) IsConfidential() bool {
	if len(c.ForwardedProtocol) > 0 && httpguts.HeaderValuesContainsToken([]string{string(c.ForwardedProtocol)}, "http") ||
		len(c.Forwarded) > 0 && plainForwardedPattern.Match(c.Forwarded) {
		return false
	}
	// A proxy on the gateway's machine does not make its clients local.
	return c.UsesTLS || c.IsLocal && !c.IsRelayed
}
