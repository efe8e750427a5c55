// Package s3mock is an in-memory S3 server for testing the load and verification tools. It
// is linearizable and honors request IDs unless it is given a Defect. It checks no signature.
package s3mock

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tenure/internal/tools/s3client"
)

const (
	bucketName = "mock"
	pageSize   = 50
	// defectPeriod is the number of opportunities for each occurrence of a defect.
	defectPeriod = 7
)

// Defect is a way in which the server sometimes misbehaves.
type Defect string

// The defects. All but DefectLostReply and DefectThrottled break a promise.
const (
	DefectNone                     Defect = ""
	DefectLostReply                Defect = "answers 503 after it applied a write"
	DefectThrottled                Defect = "answers 503 Slow Down"
	DefectIgnoredIfAbsent          Defect = "ignores If-None-Match"
	DefectIgnoredIfMatch           Defect = "ignores If-Match"
	DefectFalseRefusal             Defect = "refuses a write whose precondition holds"
	DefectLostWrite                Defect = "acknowledges a write that it did not apply"
	DefectStaleRead                Defect = "reads the previous version"
	DefectCorruptBody              Defect = "returns a corrupt body"
	DefectIncompleteListing        Defect = "omits a key from a listing"
	DefectWrongListedSize          Defect = "lists a wrong size"
	DefectWrongHeadSize            Defect = "answers HEAD with a wrong size"
	DefectForgottenRequestID       Defect = "forgets a request ID"
	DefectUnconditionalCopy        Defect = "ignores the condition of a copy"
	DefectUnconditionalCompletion  Defect = "ignores the condition of a completion"
	DefectUnconditionalBatchDelete Defect = "ignores an ETag in DeleteObjects"
	DefectStaleSelfCopy            Defect = "restores the previous version in a self-copy"
	DefectRepeatedPatch            Defect = "applies a patch twice"
	DefectStalePatch               Defect = "applies a patch to the previous version"
	DefectTruncatedMetadata        Defect = "truncates metadata"
)

type version struct {
	body     []byte
	etag     string
	metadata http.Header
}

type outcome struct {
	status int
	etag   string
	body   []byte
}

// Server holds one bucket.
type Server struct {
	endpoints []string

	mutex             sync.Mutex
	defect            Defect
	opportunityCount  int
	current, previous map[string]*version
	outcomes          map[string]outcome
	// uploads holds each upload's only part, by upload ID.
	uploads map[string]*version
}

// Start serves two loopback endpoints until the test ends.
func Start(t testing.TB) *Server {
	server := &Server{current: map[string]*version{}, previous: map[string]*version{}, outcomes: map[string]outcome{}, uploads: map[string]*version{}}
	for range 2 {
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		server.endpoints = append(server.endpoints, listener.URL)
	}
	return server
}

// GetClientOptions returns the options of a client of the server.
func (s *Server) GetClientOptions() s3client.Options {
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AccessKey, options.SecretKey = slices.Clone(s.endpoints), bucketName, "mock", "mock"
	return options
}

// NewClient returns a client of the server.
func (s *Server) NewClient(t testing.TB) *s3client.Client {
	client, err := s3client.New(s.GetClientOptions())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// SetDefect changes the server's behavior from the next request.
func (s *Server) SetDefect(defect Defect) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.defect = defect
}

// GetKeys returns the stored keys with the given prefix in ascending order.
func (s *Server) GetKeys(prefix string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findKeys(prefix, "")
}

func (s *Server) findKeys(prefix, startAfter string) []string {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.current)), func(key string) bool {
		return key <= startAfter || !strings.HasPrefix(key, prefix)
	})
	slices.Sort(keys)
	return keys
}

// injectDefect reports whether defect occurs at this opportunity.
func (s *Server) injectDefect(defect Defect) bool {
	if s.defect != defect {
		return false
	}
	s.opportunityCount++
	return s.opportunityCount%defectPeriod == 0
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	key := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/"+bucketName), "/")
	result := outcome{status: http.StatusOK}
	s.mutex.Lock()
	switch {
	case s.injectDefect(DefectThrottled):
		result = outcome{status: http.StatusServiceUnavailable, body: []byte("<Error><Code>SlowDown</Code></Error>")}
	case key == "" && request.Method == http.MethodGet:
		result.body = s.listObjects(request)
	case key == "" && request.Method != http.MethodPost:
	case request.Method == http.MethodGet || request.Method == http.MethodHead:
		if result = s.readObject(key, writer.Header()); request.Method == http.MethodHead && s.injectDefect(DefectWrongHeadSize) {
			result.body = result.body[:len(result.body)/2]
		}
	default:
		result = s.writeOnce(request, key, body)
	}
	s.mutex.Unlock()
	if result.etag != "" {
		writer.Header().Set("ETag", `"`+result.etag+`"`)
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(result.body)))
	writer.WriteHeader(result.status)
	_, _ = writer.Write(result.body)
}

func (s *Server) readObject(key string, header http.Header) outcome {
	stored := s.current[key]
	if s.injectDefect(DefectStaleRead) {
		stored = s.previous[key]
	}
	if stored == nil {
		return outcome{status: http.StatusNotFound}
	}
	for name, values := range stored.metadata {
		if header.Set(name, values[0]); s.injectDefect(DefectTruncatedMetadata) {
			header.Set(name, values[0][:len(values[0])-1])
		}
	}
	body := stored.body
	if len(body) > 0 && s.injectDefect(DefectCorruptBody) {
		body = bytes.Clone(body)
		body[len(body)-1] ^= 1
	}
	return outcome{status: http.StatusOK, etag: stored.etag, body: body}
}

func computeDigest(data []byte) string {
	digest := md5.Sum(data)
	return hex.EncodeToString(digest[:])
}

func (s *Server) listObjects(request *http.Request) []byte {
	var result struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []s3client.ListEntry
		IsTruncated           bool
		NextContinuationToken string
	}
	query := request.URL.Query()
	keys := s.findKeys(query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token")))
	if len(keys) > pageSize {
		keys, result.IsTruncated, result.NextContinuationToken = keys[:pageSize], true, keys[pageSize-1]
	}
	for _, key := range keys {
		if stored := s.current[key]; !s.injectDefect(DefectIncompleteListing) {
			entry := s3client.ListEntry{Key: key, ETag: `"` + stored.etag + `"`, Size: int64(len(stored.body))}
			if s.injectDefect(DefectWrongListedSize) {
				entry.Size = 0
			}
			result.Contents = append(result.Contents, entry)
		}
	}
	document, _ := xml.Marshal(result)
	return document
}
