package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/sched"
)

// waitingDocument decodes only after another task of the event loop has run.
type waitingDocument struct{ otherTaskDone chan struct{} }

func (d waitingDocument) UnmarshalXML(decoder *xml.Decoder, _ xml.StartElement) error {
	select {
	case <-d.otherTaskDone:
		return decoder.Skip()
	case <-time.After(10 * time.Second):
		return errors.New("the event loop is blocked")
	}
}

func TestEventLoopRunsWhileADocumentIsDecoded(t *testing.T) {
	loops, target, result := eventlooptest.Start(t), waitingDocument{make(chan struct{})}, make(chan error)
	loops.GoOnLoop(func() {
		loops.GoOnLoop(func() { close(target.otherTaskDone) })
		result <- decodeDocument(loops, []byte("<Delete/>"), &target)
	})
	require.NoError(t, <-result)
}

// fast-xml-parser, which many versions of the AWS SDK for JavaScript use, decodes "&#38;amp;" twice.
func TestMarkupCharactersAreWrittenAsNamedEntities(t *testing.T) {
	var actual document
	actual.addText("Key", "R&amp;D/<&#38;>\r")
	require.Equal(t, "<Key>R&amp;amp;D/&lt;&amp;#38;&gt;&#13;</Key>", string(actual.text))
}

func BenchmarkDecodeLargestCompletion(b *testing.B) {
	var text strings.Builder
	for index := range 10_000 {
		fmt.Fprintf(&text, `<Part><PartNumber>%d</PartNumber><ETag>"%032x"</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>`, index+1, index)
	}
	body := []byte("<CompleteMultipartUpload>" + text.String() + "</CompleteMultipartUpload>")
	for b.Loop() {
		require.NoError(b, decodeDocument(sched.NewSystem(), body, new(completeDocument)))
	}
}
