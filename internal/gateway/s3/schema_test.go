package s3

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var validDocuments = map[string]string{
	"PUT /bucket?lifecycle": "<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status><Filter><Prefix>logs/</Prefix></Filter><Expiration><Days>1</Days></Expiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>",
	"POST /bucket?delete":         "<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId><ETag>b</ETag></Object></Delete>",
	"POST /bucket/key?uploadId=u": "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag><ChecksumCRC32>NhCmhg==</ChecksumCRC32></Part></CompleteMultipartUpload>",
	"PUT /bucket":                 "<CreateBucketConfiguration><LocationConstraint>eu</LocationConstraint></CreateBucketConfiguration>",
}

// The test damages each element of each kind of document in each way.
func TestNoPartOfADocumentIsIgnored(t *testing.T) {
	f := startFixture(t)
	for request, document := range validDocuments {
		method, target, _ := strings.Cut(request, " ")
		damaged := []string{document + document, document + "text", "text" + document, "<!DOCTYPE a>" + document, document + "</Other>"}
		for _, match := range regexp.MustCompile(`<(\w+)>`).FindAllStringSubmatchIndex(document, -1) {
			name := document[match[2]:match[3]]
			before, after := document[:match[0]], document[match[1]:]
			content, after, _ := strings.Cut(after, "</"+name+">")
			formatElement := func(attributes, content string) string {
				return "<" + name + attributes + ">" + content + "</" + name + ">"
			}
			edits := []string{formatElement(` Prefix="logs/"`, content), formatElement("", content+"<Other><Value/></Other>")}
			if strings.HasPrefix(content, "<") {
				edits = append(edits, formatElement("", "logs/"+content), formatElement("", content+"<![CDATA[logs/]]>"), formatElement("", "logs/"))
			}
			if name != "Rule" && name != "Object" && name != "Part" {
				edits = append(edits, formatElement("", content)+formatElement("", content), formatElement("", content)+formatElement("", ""))
			}
			for _, edit := range edits {
				damaged = append(damaged, before+edit+after)
			}
		}
		for _, text := range damaged {
			require.Equal(t, "MalformedXML", f.sendSigned(method, target, text).code, text)
		}
		decorated := byteOrderMark + `<?xml version="1.0"?>` + "\n<!-- comment -->" +
			strings.Replace(strings.ReplaceAll(document, "><", ">\n\t<"), ">", ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/" xmlns:other="urn:other">`, 1) + "\n"
		f.sendSigned(method, target, decorated).requireStatus(t, 200, "")
	}
}

func TestLifecycleRuleWithoutAFilterIsRefused(t *testing.T) {
	document := strings.Replace(validDocuments["PUT /bucket?lifecycle"], "<Filter><Prefix>logs/</Prefix></Filter>", "", 1)
	startFixture(t).sendSigned("PUT", "/bucket?lifecycle", document).requireStatus(t, 400, "MalformedXML")
}
