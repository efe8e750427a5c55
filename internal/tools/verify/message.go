package verify

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

const (
	minimumBodySize = 16
	smallBodySize   = 8 << 10
	largeBodySize   = 5 << 20
	largeBodyRatio  = 0.0005

	// The limits of S3. That of user metadata counts names without their prefix, and values.
	maximumKeySize      = 1024
	maximumMetadataSize = 2 << 10
	metadataName        = "verify"
	metadataHeader      = "x-amz-meta-" + metadataName
)

func generateBody(seed uint64) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	random, sizeLimit := rand.New(source), smallBodySize
	if random.Float64() < largeBodyRatio {
		sizeLimit = largeBodySize
	}
	body := make([]byte, minimumBodySize+random.IntN(sizeLimit))
	_, _ = source.Read(body)
	return body
}

func computeContent(body []byte) string {
	digest := md5.Sum(body)
	return hex.EncodeToString(digest[:])
}

// deriveMetadata returns the value of metadataHeader for an object. A key of the maximum size has
// metadata of the maximum size, which repeats the content's digest. Other keys have none.
func deriveMetadata(key, content string) string {
	if len(key) < maximumKeySize {
		return ""
	}
	return strings.Repeat(content, maximumMetadataSize/len(content))[len(metadataName):]
}

func buildMetadataHeaders(key, content string) map[string]string {
	headers := map[string]string{}
	if value := deriveMetadata(key, content); value != "" {
		headers[metadataHeader] = value
	}
	return headers
}

type deleteEntry struct {
	Key  string
	ETag string `xml:",omitempty"`
	Code string `xml:",omitempty"`
}

// buildMessage returns one attempt of r, and the content that it writes.
func (r *request) buildMessage(bucket string) (message *s3client.Request, content string) {
	first := r.targets[0]
	message = &s3client.Request{Method: http.MethodPut, Key: first.key, IfAbsent: first.kind == history.KindPutIfAbsent, IfMatch: first.ifMatch, ID: r.id}
	switch r.api {
	case history.APIPatchObject:
		message = s3client.NewPatch(first.key, history.BuildPatch(r.element, r.ifContent))
		message.IfMatch, message.ID, content = first.ifMatch, r.id, r.element
	case history.APIPutObject:
		if r.element != "" {
			message.Body = history.BuildDocument(r.element)
			return message, r.element
		}
		seed := r.bodySeed
		if r.id == "" {
			// Without a request ID, each attempt is a separate write and needs content of its own.
			seed = rand.Uint64()
		}
		message.Body = generateBody(seed)
		content = computeContent(message.Body)
		message.Headers = buildMetadataHeaders(first.key, content)
	case history.APICopyObject:
		message.Headers = map[string]string{"x-amz-copy-source": string(sigv4.AppendEncodedPath(nil, bucket+"/"+r.sourceKey))}
		if r.checksumAlgorithm != "" {
			message.Headers["x-amz-checksum-algorithm"] = r.checksumAlgorithm
		}
		if first.kind == history.KindSelfCopy && len(first.key) < maximumKeySize {
			message.Headers["x-amz-metadata-directive"] = "REPLACE"
		}
		content = r.content
	case history.APIComplete:
		message.Method, message.Query, content = http.MethodPost, url.Values{"uploadId": {r.uploadID}}, r.content
		message.Body = fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%q</ETag></Part></CompleteMultipartUpload>", r.partETag)
	case history.APIDeleteObject:
		message.Method = http.MethodDelete
	case history.APIDeleteObjects:
		message = r.buildBatchDeletion()
	default:
		message.Method, message.ResponseHeaderName = http.MethodGet, metadataHeader
		if first.kind == history.KindHead {
			message.Method = http.MethodHead
		}
	}
	return message, content
}

func (r *request) buildBatchDeletion() *s3client.Request {
	var document struct {
		XMLName xml.Name      `xml:"Delete"`
		Entries []deleteEntry `xml:"Object"`
	}
	for _, t := range r.targets {
		entry := deleteEntry{Key: t.key}
		if t.ifMatch != "" {
			entry.ETag = `"` + t.ifMatch + `"`
		}
		document.Entries = append(document.Entries, entry)
	}
	body, _ := xml.Marshal(document) // It fails only for an unsupported type.
	digest := md5.Sum(body)
	return &s3client.Request{
		Method: http.MethodPost, Query: url.Values{"delete": {""}}, ID: r.id, Body: body,
		Headers: map[string]string{"content-md5": base64.StdEncoding.EncodeToString(digest[:])},
	}
}

// parseResponse sets the outcome of operation. An error that does not wrap s3client.ErrNoAnswer is an invalid response.
func parseResponse(response *s3client.Response, operation *history.Operation) error {
	hasResultDocument := operation.API == history.APICopyObject || operation.API == history.APIComplete
	switch {
	case operation.API == history.APIDeleteObjects:
		return parseBatchDeletion(response, operation)
	case response.Status == http.StatusNotFound && slices.Contains([]string{"", "NoSuchKey"}, response.FindElement("Code")):
		operation.Outcome = history.OutcomeNotFound
	case response.Status == http.StatusPreconditionFailed:
		operation.Outcome = history.OutcomePreconditionFailed
	case response.Status == http.StatusNoContent && operation.API == history.APIDeleteObject:
		operation.Outcome = history.OutcomeSuccess
	case response.Status != http.StatusOK || operation.API == history.APIDeleteObject:
		return response.GetError()
	case hasResultDocument && bytes.Contains(response.Body, []byte("<Error>")):
		// S3 may report the failure of a long operation after it has sent the status.
		return fmt.Errorf("%w: %w", s3client.ErrNoAnswer, response.GetError())
	case hasResultDocument:
		operation.Outcome, operation.ETag = history.OutcomeSuccess, strings.Trim(response.FindElement("ETag"), `"`)
	default:
		operation.Outcome, operation.ETag = history.OutcomeSuccess, response.ETag
		if !operation.Kind.IsWrite() && response.ContentLength >= 0 {
			operation.Size = new(int64(response.ContentLength))
		}
		if operation.Kind == history.KindGet && isDocumentKey(operation.Key) {
			return operation.ParseDocument(response.Body)
		}
		if operation.Kind == history.KindGet {
			operation.Content = computeContent(response.Body)
			if response.HeaderValue != deriveMetadata(operation.Key, operation.Content) {
				return fmt.Errorf("the body with MD5 %s has another version's %s: %.32q", operation.Content, metadataHeader, response.HeaderValue)
			}
		}
	}
	return nil
}

func parseBatchDeletion(response *s3client.Response, operation *history.Operation) error {
	var result struct {
		XMLName        xml.Name `xml:"DeleteResult"`
		Deleted, Error []deleteEntry
	}
	if response.Status != http.StatusOK || xml.Unmarshal(response.Body, &result) != nil {
		return response.GetError()
	}
	entries := slices.DeleteFunc(slices.Concat(result.Deleted, result.Error), func(entry deleteEntry) bool { return entry.Key != operation.Key })
	if len(entries) != 1 {
		return fmt.Errorf("the DeleteResult has %d entries for the key, expected 1", len(entries))
	}
	switch code := entries[0].Code; code {
	case "":
		operation.Outcome = history.OutcomeSuccess
	case "NoSuchKey":
		operation.Outcome = history.OutcomeNotFound
	case "PreconditionFailed":
		operation.Outcome = history.OutcomePreconditionFailed
	case "InternalError", "ServiceUnavailable", "SlowDown", "ConditionalRequestConflict":
		return fmt.Errorf("%w: the entry has the code %s", s3client.ErrNoAnswer, code)
	default:
		return fmt.Errorf("the entry has the code %s", code)
	}
	return nil
}
