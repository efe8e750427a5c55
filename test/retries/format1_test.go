package retries_test

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

func (c *client) signRequest(built *http.Request, id, secret string) {
	const payloadHash = "UNSIGNED-PAYLOAD"
	built.Header.Del("Authorization")
	built.Header.Set("X-Amz-Content-Sha256", payloadHash)
	require.NoError(c.t, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(c.t.Context(), aws.Credentials{AccessKeyID: id, SecretAccessKey: secret}, built, payloadHash, "s3", "us-east-1", time.Now()))
}

// writeFormat1History records the writes of the first release, with the spellings of conditions and sources that later releases normalize.
// A current version holds the outcome of its creator, so each write is recorded for a version that stays and for one that is replaced.
func (c *client) writeFormat1History() {
	c.signsRequests = true
	const source, otherETag = "x-amz-copy-source: /bucket/source", `"0123456789abcdef0123456789abcdef"`
	c.recordWrite(200, "PUT", "/bucket", "")
	c.sendAsRoot("PUT", "/recreated", "")
	c.sendAsRoot("PUT", "/bucket/source", "part")
	c.sendAsRoot("PUT", "/bucket/a%2Bb", "part")
	writes := []func(key string, headers ...string){
		func(key string, headers ...string) {
			c.recordWrite(anyStatus, "PUT", key, "body", append(headers, "x-amz-meta-a: b")...)
		},
		func(key string, headers ...string) {
			c.recordWrite(anyStatus, "PUT", key, "", append(headers, source)...)
		},
		func(key string, headers ...string) {
			c.recordWrite(anyStatus, "PUT", key, "", append(headers, source, formatSourceDate(time.Unix(1e10, 0)))...)
		},
		func(key string, headers ...string) {
			c.recordWrite(anyStatus, "PUT", key, "", append(headers, source, formatSourceDate(time.Unix(1e9, 0)))...)
		},
		func(key string, headers ...string) {
			upload, completion := c.startUpload(key)
			c.recordWrite(anyStatus, "POST", upload, completion, headers...)
		},
	}
	for _, isReplaced := range []bool{false, true} {
		for _, write := range writes {
			for _, condition := range []string{"x-unused: 1", "If-None-Match: *", `If-None-Match: "*"`, "If-None-Match: W/" + otherETag, "If-Match: *", `If-Match: "*"`} {
				key := fmt.Sprint("/bucket/key-", len(c.Exchanges))
				if strings.HasPrefix(condition, "If-Match") {
					c.sendAsRoot("PUT", key, "first")
				}
				if write(key, condition); isReplaced {
					c.sendAsRoot("PUT", key, "last")
				}
			}
		}
	}

	const key = "/bucket/key"
	upload, _ := c.startUpload(key)
	for index, headers := range [][]string{
		{source}, {source, `x-amz-copy-source-if-match: "*"`}, {source, "x-amz-copy-source-if-none-match: W/" + otherETag}, {"x-amz-copy-source: /bucket/a+b"},
	} {
		c.recordWrite(anyStatus, "PUT", key, "", headers...)
		c.recordWrite(anyStatus, "PUT", fmt.Sprint(upload, "&partNumber=", index+2), "", headers...)
	}
	c.recordWrite(200, "PUT", upload+"&partNumber=9", "part", "Content-Type: text/plain", "x-amz-checksum-crc32: "+crc32OfPart)
	c.recordWrite(204, "DELETE", upload, "")
	c.recordWrite(200, "POST", key+"?uploads", "", "x-amz-checksum-algorithm: CRC32", "x-amz-meta-a: b", "If-None-Match: *")
	c.recordWrite(200, "PUT", key, "", "x-amz-copy-source: "+key, "x-amz-metadata-directive: REPLACE")
	c.recordWrite(412, "DELETE", key, "", `If-Match: "*"`)
	c.recordWrite(204, "DELETE", key, "", "If-Match: *")
	c.sendAsRoot("PUT", key, "last")
	deletion := formatDeletion("<Key>source</Key>", `<Key>key</Key><ETag>"*"</ETag>`)
	c.recordWrite(200, "POST", "/bucket?delete", deletion, formatContentMD5(deletion))
	c.sendAsRoot("PUT", "/bucket/source", "last")
}
