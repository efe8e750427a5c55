package s3

import (
	"regexp"
	"strings"
)

// The patterns match the parts of a URL that hold credentials, however often they are percent-encoded.
var (
	signedQueryPattern = regexp.MustCompile(`(?is)(\?|%(25)*3f).*signature(=|%(25)*3d).*`)
	passwordPattern    = regexp.MustCompile(`(?i)(https?` + colonPattern + `(?:/|%(?:25)*2f){2})` + userInfoPattern + colonPattern + userInfoPattern + `(@|%(?:25)*40)`)
)

const (
	colonPattern = `(?::|%(?:25)*3a)`
	// userInfoPattern matches any text without a slash, encoded or not.
	userInfoPattern = `(?:[^/%]|%(?:25)*(?:[013-9a-f][0-9a-f]|2[0-46-9a-e]))*`
)

// maxLoggedNameBytes bounds the search of the patterns. It exceeds every valid name, and what the access log keeps of one.
const maxLoggedNameBytes = 4 << 10

// removeCredentials returns name as a log may hold it. A client may mistake a presigned URL, or one with a password, for a key or a copy's source.
func removeCredentials(name string) string {
	if name = name[:min(len(name), maxLoggedNameBytes)]; !strings.ContainsAny(name, "?%@") {
		return name
	}
	return passwordPattern.ReplaceAllString(signedQueryPattern.ReplaceAllString(name, "?REDACTED"), "${1}REDACTED$2")
}
