package admin

import "regexp"

// quotedText matches the output of the verb %q, also if its end is cut off.
var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.?)*"?`)

// redactFailure returns the text of a server's error for the status, whose reader may have no right to list any bucket.
// An error names an object's key only with %q, so this removes all quoted text. The server's log has the whole error.
func redactFailure(text string) string {
	return quotedText.ReplaceAllLiteralString(text, "[redacted]")
}
