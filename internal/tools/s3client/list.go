package s3client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// ListInput selects a page of ListObjectsV2. Zero fields are not sent.
type ListInput struct {
	Prefix            string
	StartAfter        string
	ContinuationToken string
	MaximumKeyCount   int
	EndpointIndex     int
	// Timeout is Request.Timeout.
	Timeout time.Duration
}

// ListEntry is one object of a listing. ETag has no quotes.
type ListEntry struct {
	Key  string
	ETag string
	Size int64
}

// ListPage is one page of a listing. ContinuationToken is empty on the last page.
type ListPage struct {
	Entries           []ListEntry
	ContinuationToken string
}

// BuildRequest returns the ListObjectsV2 request for the page.
func (i ListInput) BuildRequest() *Request {
	query := url.Values{"list-type": {"2"}}
	for name, value := range map[string]string{"prefix": i.Prefix, "start-after": i.StartAfter, "continuation-token": i.ContinuationToken} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if i.MaximumKeyCount > 0 {
		query.Set("max-keys", strconv.Itoa(i.MaximumKeyCount))
	}
	return &Request{Method: http.MethodGet, Query: query, EndpointIndex: i.EndpointIndex, Timeout: i.Timeout}
}

// ListObjects calls visit for every object from the page that input selects to the last page.
func (c *Client) ListObjects(ctx context.Context, input ListInput, visit func(ListEntry)) error {
	var response Response
	for ctx.Err() == nil {
		if err := c.Do(ctx, input.BuildRequest(), &response); err != nil {
			return err
		}
		page, err := ParseListPage(&response)
		if err != nil {
			return fmt.Errorf("list prefix %q: %w", input.Prefix, err)
		}
		for _, entry := range page.Entries {
			visit(entry)
		}
		if page.ContinuationToken == "" {
			return nil
		}
		input.ContinuationToken = page.ContinuationToken
	}
	return ctx.Err()
}

// ParseListPage decodes the response to ListInput.BuildRequest. It scans for the few
// elements that it needs, because encoding/xml would dominate a listing of 10^8 keys.
func ParseListPage(response *Response) (ListPage, error) {
	var page ListPage
	if response.Status != http.StatusOK {
		return page, response.GetError()
	}
	if !bytes.Contains(response.Body, []byte("</ListBucketResult>")) {
		return page, errors.New("the response is not a complete ListBucketResult")
	}
	_, entries, _ := bytes.Cut(response.Body, []byte("<Contents>"))
	for element := range bytes.SplitSeq(entries, []byte("<Contents>")) {
		if len(element) == 0 {
			continue
		}
		entry := ListEntry{Key: findElement(element, "<Key>"), ETag: strings.Trim(findElement(element, "<ETag>"), `"`)}
		var err error
		if entry.Size, err = strconv.ParseInt(findElement(element, "<Size>"), 10, 64); err != nil {
			return page, fmt.Errorf("size of listed key %q: %w", entry.Key, err)
		}
		page.Entries = append(page.Entries, entry)
	}
	if findElement(response.Body, "<IsTruncated>") == "true" {
		if page.ContinuationToken = findElement(response.Body, "<NextContinuationToken>"); page.ContinuationToken == "" {
			return page, errors.New("the listing is truncated but has no NextContinuationToken")
		}
	}
	return page, nil
}

// findElement returns the unescaped text after the first startTag, or "".
func findElement(document []byte, startTag string) string {
	_, remainder, _ := bytes.Cut(document, []byte(startTag))
	text, _, _ := bytes.Cut(remainder, []byte("<"))
	return html.UnescapeString(string(text))
}
