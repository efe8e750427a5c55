package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttributeLimitAppliesWhileEachTagIsRead(t *testing.T) {
	f := startFixture(t)
	// The tag has no end, so a check after its decoding would report a syntax error.
	refusal := f.sendSigned("POST", "/bucket?delete", "\n<Delete "+strings.Repeat(`a=""`, 10_000)).requireStatus(t, 400, "MalformedXML")
	require.Contains(t, refusal.body, "more than 64 attributes")

	equalsSigns := strings.Repeat("=", 100)
	for _, key := range []string{equalsSigns, "<![CDATA[<a " + equalsSigns + "]]>", "a<!--" + equalsSigns + "-->", "a<?a " + equalsSigns + "?>"} {
		objects := strings.Repeat(`<Object xmlns="urn:other"><Key>`+key+"</Key></Object>", 100)
		f.sendSigned("POST", "/bucket?delete", "<Delete>"+objects+"</Delete>").requireStatus(t, 200, "")
	}
}
