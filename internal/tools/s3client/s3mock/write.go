package s3mock

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
)

type condition struct {
	ifMatch  string
	ifAbsent bool
}

func (s *Server) writeOnce(request *http.Request, key string, body []byte) outcome {
	id := cmp.Or(request.Header.Get("Idempotency-Key"), request.Header.Get("Amz-Sdk-Invocation-Id"))
	result, isReplay := s.outcomes[id]
	if !isReplay || s.injectDefect(DefectForgottenRequestID) {
		result = s.dispatchWrite(request, key, body)
		s.outcomes[id] = result
	}
	if s.injectDefect(DefectLostReply) {
		return outcome{status: http.StatusServiceUnavailable}
	}
	return result
}

// dispatchWrite never deletes an upload, so a completion can be repeated.
func (s *Server) dispatchWrite(request *http.Request, key string, body []byte) outcome {
	required := condition{strings.Trim(request.Header.Get("If-Match"), `"`), request.Header.Get("If-None-Match") != ""}
	next := &version{body: body, etag: computeDigest(body), metadata: request.Header.Clone()}
	maps.DeleteFunc(next.metadata, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	query := request.URL.Query()
	switch upload := s.uploads[query.Get("uploadId")]; {
	case request.Method == http.MethodPatch:
		return s.patchObject(key, required, body)
	case query.Has("delete"):
		return s.deleteObjects(body)
	case query.Has("uploads"):
		uploadID := rand.Text()
		s.uploads[uploadID] = next
		return outcome{status: http.StatusOK, body: fmt.Appendf(nil, "<UploadId>%s</UploadId>", uploadID)}
	case upload != nil && request.Method == http.MethodPut:
		upload.body, upload.etag = body, computeDigest([]byte(next.etag))+"-1"
		return outcome{status: http.StatusOK, etag: next.etag}
	case upload != nil && request.Method == http.MethodDelete:
		return outcome{status: http.StatusNoContent}
	case upload != nil:
		return addResultDocument(s.writeObject(key, s.weakenCondition(required, DefectUnconditionalCompletion), upload))
	case request.Header.Get("X-Amz-Copy-Source") != "":
		return addResultDocument(s.copyObject(request.Header.Get("X-Amz-Copy-Source"), key, required))
	case request.Method == http.MethodDelete:
		return s.writeObject(key, required, nil)
	}
	return s.writeObject(key, required, next)
}

func (s *Server) weakenCondition(required condition, defect Defect) condition {
	if s.defect == defect {
		return condition{}
	}
	return required
}

func addResultDocument(result outcome) outcome {
	if result.status == http.StatusOK {
		result.body, result.etag = fmt.Appendf(nil, "<ETag>&quot;%s&quot;</ETag>", result.etag), ""
	}
	return result
}

// copyObject gives the copy the MD5 of its body as its ETag, even in a self-copy.
func (s *Server) copyObject(encodedSource, key string, required condition) outcome {
	sourceKey, _ := url.PathUnescape(strings.TrimPrefix(encodedSource, bucketName+"/"))
	source := s.current[sourceKey]
	if sourceKey == key && s.previous[key] != nil && s.injectDefect(DefectStaleSelfCopy) {
		source = s.previous[key]
	}
	if source == nil {
		return outcome{status: http.StatusNotFound}
	}
	return s.writeObject(key, s.weakenCondition(required, DefectUnconditionalCopy), &version{source.body, computeDigest(source.body), source.metadata})
}

func (s *Server) deleteObjects(body []byte) outcome {
	type entry struct {
		Key        string
		ETag, Code string `xml:",omitempty"`
	}
	var input struct{ Object []entry }
	if xml.Unmarshal(body, &input) != nil {
		return outcome{status: http.StatusBadRequest}
	}
	var result struct {
		XMLName        xml.Name `xml:"DeleteResult"`
		Deleted, Error []entry
	}
	for _, requested := range input.Object {
		required := s.weakenCondition(condition{ifMatch: strings.Trim(requested.ETag, `"`)}, DefectUnconditionalBatchDelete)
		switch s.writeObject(requested.Key, required, nil).status {
		case http.StatusNotFound:
			result.Error = append(result.Error, entry{Key: requested.Key, Code: "NoSuchKey"})
		case http.StatusPreconditionFailed:
			result.Error = append(result.Error, entry{Key: requested.Key, Code: "PreconditionFailed"})
		default:
			result.Deleted = append(result.Deleted, entry{Key: requested.Key})
		}
	}
	document, _ := xml.Marshal(result)
	return outcome{status: http.StatusOK, body: document}
}

// writeObject deletes key if next is nil.
func (s *Server) writeObject(key string, required condition, next *version) outcome {
	stored := s.current[key]
	switch {
	case required.ifMatch != "" && stored == nil:
		return outcome{status: http.StatusNotFound}
	case required.ifMatch != "" && stored.etag != required.ifMatch && !s.injectDefect(DefectIgnoredIfMatch),
		required.ifAbsent && stored != nil && !s.injectDefect(DefectIgnoredIfAbsent),
		required != condition{} && s.injectDefect(DefectFalseRefusal):
		return outcome{status: http.StatusPreconditionFailed}
	case next == nil:
		s.previous[key] = stored
		delete(s.current, key)
		return outcome{status: http.StatusNoContent}
	}
	if required.ifMatch != "" {
		next = &version{next.body, computeDigest([]byte(required.ifMatch+next.etag)) + "-1", next.metadata}
	}
	if !s.injectDefect(DefectLostWrite) {
		s.previous[key], s.current[key] = stored, next
	}
	return outcome{status: http.StatusOK, etag: next.etag}
}
