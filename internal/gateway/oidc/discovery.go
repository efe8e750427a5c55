package oidc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

const maxDocumentBytes = 1 << 20

// ValidateURL returns an error unless a document from address is authentic: it must use HTTPS, or HTTP on a loopback address.
func ValidateURL(address string) error {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return fmt.Errorf("%.200q is not a URL of the form https://HOST[/PATH]", address)
	}
	host, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !host.IsLoopback() && parsed.Hostname() != "localhost") {
		return fmt.Errorf("%.200q does not use HTTPS, which only a loopback address may omit", address)
	}
	return nil
}

// discoveryClient follows no redirect, since that could leave HTTPS.
var discoveryClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// discoverKeys returns the keys that issuer publishes, by OpenID Connect Discovery 1.0.
func discoverKeys(ctx context.Context, issuer string) ([]publicKey, error) {
	address := strings.TrimSuffix(issuer, "/") + "/.well-known/openid-configuration"
	text, err := fetchDocument(ctx, address)
	if err != nil {
		return nil, err
	}
	var configuration struct {
		Issuer    string `json:"issuer"`
		KeySetURL string `json:"jwks_uri"`
	}
	if err := json.Unmarshal(text, &configuration); err != nil {
		return nil, fmt.Errorf("decode %s: %w", address, err)
	}
	if configuration.Issuer != issuer {
		return nil, fmt.Errorf("%s describes the issuer %.200q", address, configuration.Issuer)
	}
	if strings.HasPrefix(issuer, "https:") && !strings.HasPrefix(configuration.KeySetURL, "https:") {
		return nil, fmt.Errorf("%s has the jwks_uri %.200q, which does not use HTTPS", address, configuration.KeySetURL)
	}
	if text, err = fetchDocument(ctx, configuration.KeySetURL); err != nil {
		return nil, err
	}
	keys, err := parseKeySet(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", configuration.KeySetURL, err)
	}
	return keys, nil
}

func fetchDocument(ctx context.Context, address string) ([]byte, error) {
	if err := ValidateURL(address); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, http.NoBody)
	if err != nil {
		return nil, err
	}
	response, err := discoveryClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", address, err)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s has the HTTP status %d", address, response.StatusCode)
	case len(text) > maxDocumentBytes:
		return nil, fmt.Errorf("%s has more than %d bytes", address, maxDocumentBytes)
	}
	return text, nil
}
