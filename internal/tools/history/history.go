// Package history records what S3 clients send and receive, and checks the
// record against the promises P1 to P5.
//
// A workload must meet three conditions. Every key starts absent and is written
// only by recorded operations. No two requests write the same content to one
// key. Every key is read once after the last fault, which tests durability.
package history

import (
	"fmt"
	"sync"
	"time"
)

// Kind is an operation's effect on its key. A copy from another key and a multipart
// completion are puts, and DeleteObjects is one delete for each of its keys.
type Kind string

// The kinds.
const (
	KindPut           Kind = "put"
	KindPutIfAbsent   Kind = "put-if-absent"
	KindPutIfMatch    Kind = "put-if-match"
	KindDelete        Kind = "delete"
	KindDeleteIfMatch Kind = "delete-if-match"
	// KindSelfCopy copies a key onto itself. It must keep the content, and may change the ETag.
	KindSelfCopy Kind = "self-copy"
	// KindPatch appends its Content to the elements of a document. See BuildPatch.
	KindPatch Kind = "patch"
	KindGet   Kind = "get"
	KindHead  Kind = "head"
	KindList  Kind = "list"
)

// IsWrite reports whether the operation can change a key.
func (k Kind) IsWrite() bool { return k != KindGet && k != KindHead && k != KindList }

// isPut reports whether the operation gives its key new content.
func (k Kind) isPut() bool {
	return k == KindPut || k == KindPutIfAbsent || k == KindPutIfMatch || k == KindPatch
}

// API is the S3 operation that carried a write.
type API string

// The APIs.
const (
	APIPutObject     API = "PutObject"
	APICopyObject    API = "CopyObject"
	APIComplete      API = "CompleteMultipartUpload"
	APIPatchObject   API = "PatchObject"
	APIDeleteObject  API = "DeleteObject"
	APIDeleteObjects API = "DeleteObjects"
)

// Outcome is what the client learned from one attempt.
type Outcome string

// The outcomes.
const (
	// OutcomeUnknown is a timeout, a broken connection or a retryable status. A
	// write with this outcome may take effect at any later time, or never.
	OutcomeUnknown            Outcome = "unknown"
	OutcomeSuccess            Outcome = "success"
	OutcomePreconditionFailed Outcome = "precondition-failed"
	OutcomeNotFound           Outcome = "not-found"
)

// Operation is one attempt of a request. ETags have no quotes.
type Operation struct {
	Client int  `json:"client"`
	Kind   Kind `json:"kind"`
	API    API  `json:"api,omitempty"`
	// Key is the key, or the prefix of a listing.
	Key string `json:"key"`
	// RequestID is equal in all attempts of one write. Leave it empty for reads,
	// and for a store without request IDs, where each attempt is its own request.
	RequestID string `json:"request_id,omitempty"`
	// IfMatch is the single ETag that a conditional put or delete requires.
	IfMatch string `json:"if_match,omitempty"`
	// Content is the hex MD5 of the body that a put sent or a get received. For a document it is the last element.
	Content string `json:"content,omitempty"`
	// IfContent is the last element that a patch requires by an operation "test".
	IfContent string `json:"if_content,omitempty"`
	// Elements holds the elements of the document that a get received.
	Elements []string `json:"elements,omitempty"`
	// Start and End are read from one monotonic clock, before the request is sent
	// and after the response has arrived.
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Outcome Outcome       `json:"outcome"`
	// ETag is the tag that a successful put, self-copy, get or head returned. A put with
	// an unknown outcome may set it, if the client knows the tag that the put would get.
	ETag string `json:"etag,omitempty"`
	// Size, if set, is the size of the body that a put sent, or that a read reported for ETag.
	Size *int64 `json:"size,omitempty"`
	// Entries is a complete listing of the prefix. Start and End span all of its pages.
	Entries []Entry `json:"entries,omitempty"`
}

// Entry is one object in a listing.
type Entry struct {
	Key  string `json:"key"`
	ETag string `json:"etag"`
	Size *int64 `json:"size,omitempty"`
}

// String returns one line for a violation report.
func (o *Operation) String() string {
	text := fmt.Sprintf("[%v, %v] client=%d %s %q", o.Start, o.End, o.Client, o.Kind, o.Key)
	appendField := func(name, value string) {
		if value != "" {
			text += " " + name + "=" + value
		}
	}
	appendField("api", string(o.API))
	appendField("request_id", o.RequestID)
	appendField("if_match", o.IfMatch)
	appendField("if_content", o.IfContent)
	appendField("content", o.Content)
	text += " -> " + string(o.Outcome)
	appendField("etag", o.ETag)
	if o.Size != nil {
		appendField("size", fmt.Sprint(*o.Size))
	}
	return text
}

// Recorder collects operations from concurrent clients. Its zero value is ready to use.
type Recorder struct {
	mutex      sync.Mutex
	operations []Operation
}

// Record appends a finished attempt.
func (r *Recorder) Record(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// GetOperations returns the attempts recorded so far. The caller must not modify them.
func (r *Recorder) GetOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.operations[:len(r.operations):len(r.operations)]
}
