package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

const sampleTag = `"0123456789abcdef0123456789abcdef"`

func TestWriteConditionsAreNormalized(t *testing.T) {
	f := startFixture(t)
	for headers, expected := range map[string]object.Conditions{
		`If-None-Match: "*"`:                {IfNoneMatch: "*"},
		`If-None-Match: W/"*"`:              {IfNoneMatch: "*"},
		`If-None-Match: *|If-None-Match: *`: {IfNoneMatch: "*"},
		`If-None-Match: W/` + sampleTag:     {IfNoneMatch: sampleTag},
		`If-Match: "*"`:                     {IfMatch: "*"},
		`If-Match: ` + sampleTag + `, *`:    {IfMatch: "*"},
		`If-Match: W/` + sampleTag:          {IfMatch: "W/" + sampleTag},
	} {
		f.sendSigned("PUT", "/bucket/key", "", strings.Split(headers, "|")...).requireStatus(t, 200, "")
		require.Equal(t, expected, f.store.getLastWrite().Conditions, headers)
	}
	f.sendSigned("POST", "/bucket?delete", `<Delete><Object><Key>a</Key><ETag>"*"</ETag></Object></Delete>`).requireStatus(t, 200, "")
	require.Equal(t, object.Conditions{IfMatch: "*"}, f.store.getLastWrite().Conditions)
}

func TestMalformedConditionsAreRefused(t *testing.T) {
	f := startFixture(t)
	for _, value := range []string{`'*'`, `**`, `%2A`, `true`, `""`, `,`, `"other"`, sampleTag[:33], strings.ToUpper(sampleTag), sampleTag + `, x`} {
		f.sendSigned("PUT", "/bucket/key", "", "If-None-Match: "+value).requireStatus(t, 400, "InvalidArgument")
	}
	for _, header := range []string{"If-Not-Match: *", "If-Range: " + sampleTag, "If: ([a])", "x-goog-if-generation-match: 0", "cf-copy-destination-if-none-match: *", "x-oss-forbid-overwrite: true"} {
		f.sendSigned("PUT", "/bucket/key", "", header).requireStatus(t, 501, "NotImplemented")
	}
	for _, query := range []string{"If-None-Match=*", "x-goog-if-generation-match=0"} {
		f.sendSigned("PUT", "/bucket/key?"+query, "").requireStatus(t, 501, "NotImplemented")
	}
	f.sendSigned("POST", "/bucket?delete", `<Delete><IfMatch>a</IfMatch><Object><Key>a</Key></Object></Delete>`).requireStatus(t, 400, "MalformedXML")
	f.sendSigned("POST", "/bucket?delete", `<Delete><Object><Key>a</Key><Size>1</Size></Object></Delete>`).requireStatus(t, 501, "NotImplemented")
	for _, header := range []string{"If-Match:", "If-Unmodified-Since:", "If-Unmodified-Since: yesterday", "If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 CST"} {
		f.sendSigned("GET", "/bucket/key", "", header).requireStatus(t, 400, "InvalidArgument")
	}
	require.Zero(t, f.store.getLastWrite())
}

func TestReadConditionSpellings(t *testing.T) {
	f := startFixture(t)
	tag := f.sendSigned("PUT", "/bucket/key", "content").header.Get("ETag")
	for headers, status := range map[string]int{
		"If-Unmodified-Since: Sat, 1 Jan 2000 00:00:00 GMT":     412,
		"If-Unmodified-Since: Saturday, 01-Jan-00 00:00:00 GMT": 412,
		"If-Unmodified-Since: Sat Jan  1 00:00:00 2000":         412,
		"If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 UTC":    412,
		"If-Unmodified-Since: 2000-01-01T00:00:00.000Z":         412,
		"If-Unmodified-Since: Sun, 9 Sep 2001 02:46:39 +0100":   412,
		"If-Unmodified-Since: Sun, 9 Sep 2001 02:46:40 +0100":   200,
		"If-Modified-Since: Tue, 1 Jan 2002 00:00:00 GMT":       304,
		"If-Modified-Since: 0":                                  200,
		"If-None-Match: W/" + tag:                               304,
		`If-None-Match: "*"`:                                    304,
		`If-None-Match: ""`:                                     200,
		"If-Match: W/" + tag:                                    412,
		"Range: bytes=0-1|If-Range: *":                          200,
		"Range: bytes=0-1|If-Range: W/" + tag:                   200,
	} {
		require.Equal(t, status, f.sendSigned("GET", "/bucket/key", "", strings.Split(headers, "|")...).status, headers)
	}
}

// FuzzWriteCondition checks that an accepted If-None-Match excludes at least one ETag.
func FuzzWriteCondition(f *testing.F) {
	f.Add([]byte(`W/` + sampleTag + `, "*"`))
	f.Add([]byte(sampleTag))
	f.Fuzz(func(t *testing.T, value []byte) {
		fields := fieldTable{presentFields: 1 << fieldIfNoneMatch}
		fields.setField(fieldIfNoneMatch, value)
		if normalizeConditions(&fields, true) == nil {
			require.Regexp(t, `^\*$|[0-9a-f]{32}`, string(fields.getField(fieldIfNoneMatch)))
		}
	})
}
