package s3

import (
	"regexp"
	"strings"
)

// The patterns match the parts of a URL that hold credentials, however often they are percent-encoded.
var (
	signedQueryPattern = regexp.MustCompile(`(?is)(\?|%(25)*3f).*signature(=|%).*`)
	userInfoPattern    = regexp.MustCompile(`(?i)(https?(?::|%(?:25)*3a)(?:/|%(?:25)*2f){2})[^/]*(?:@|%(?:25)*40)`)
)

// maxLoggedNameBytes bounds the search of the patterns. It exceeds every valid name, and what the access log keeps of one.
const maxLoggedNameBytes = 4 << 10

// removeCredentials returns name as a log may hold it. A client may mistake a presigned URL, or one with a password, for a key or a copy's source.
func removeCredentials(name string) string {
	if name = name[:min(len(name), maxLoggedNameBytes)]; !strings.ContainsAny(name, "?%@") {
		return name
	}
	return userInfoPattern.ReplaceAllString(signedQueryPattern.ReplaceAllString(name, ""), "$1")
}
