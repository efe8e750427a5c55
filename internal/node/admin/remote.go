package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tenure/internal/node/telemetry"
)

// This file passes the status over the monitoring port. Its caller has no cluster.secret, so no node accepts any other call of it.

const (
	stopParameter = "safe-to-stop"
	// remoteTimeout covers a read that was in progress and the next one, while many nodes do not answer.
	remoteTimeout = time.Minute
	maxErrorBytes = 512
)

// ErrNodeUnavailable means that the node which serves the status may answer later.
var ErrNodeUnavailable = errors.New("the node at --url does not answer")

// RemoteStatus is the reply at telemetry.StatusPath.
type RemoteStatus struct {
	Status *Status `json:"status"`
	// StopRisk is the result of Status.FindStopRisk for the names of the request. It is nil without names.
	StopRisk *string `json:"stop_risk,omitempty"`
}

// serveJSON answers from a read that began after the request arrived, since a script acts on it.
func (p *statusPage) serveJSON(writer http.ResponseWriter, request *http.Request) {
	arrivedAt := time.Now()
	p.mutex.Lock()
	if !p.readStartedAt.After(arrivedAt) {
		p.refreshStatus()
	}
	reply, err := RemoteStatus{Status: p.status}, error(nil)
	if names := request.URL.Query()[stopParameter]; len(names) > 0 {
		reply.StopRisk = new(string)
		*reply.StopRisk, err = p.status.FindStopRisk(names)
	}
	p.mutex.Unlock()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(reply)
}

// ReadRemoteStatus asks the gateway or metadata server whose monitoring port is at baseURL, which may omit "http://".
func ReadRemoteStatus(ctx context.Context, baseURL, password string, stoppedNames []string) (*RemoteStatus, error) {
	if !strings.Contains(baseURL, "://") {
		baseURL = "http://" + baseURL
	}
	target, err := url.Parse(baseURL)
	if err != nil || target.Host == "" || target.Scheme != "http" && target.Scheme != "https" {
		return nil, errors.New(`--url is invalid; use the monitoring_address of a gateway or metadata server, such as "http://10.0.0.1:7050"`)
	}
	target = target.JoinPath(telemetry.StatusPath)
	target.RawQuery = url.Values{stopParameter: stoppedNames}.Encode()
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(telemetry.UserName, password)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNodeUnavailable, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNodeUnavailable, err)
	}
	return decodeRemoteStatus(response.StatusCode, body, len(stoppedNames) > 0)
}

func decodeRemoteStatus(statusCode int, body []byte, expectsStopRisk bool) (*RemoteStatus, error) {
	reply := new(RemoteStatus)
	switch {
	case statusCode == http.StatusUnauthorized:
		return nil, errors.New("the node at --url refuses the password; pass the file with its monitoring.password")
	case statusCode == http.StatusBadRequest:
		return nil, errors.New(string(bytes.TrimSpace(body[:min(len(body), maxErrorBytes)])))
	case statusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("%w: HTTP status %d", ErrNodeUnavailable, statusCode)
	case statusCode != http.StatusOK || json.Unmarshal(body, reply) != nil || reply.Status == nil || expectsStopRisk && reply.StopRisk == nil:
		return nil, fmt.Errorf("--url answers with HTTP status %d and no cluster status; use the monitoring_address of a gateway or metadata server", statusCode)
	}
	return reply, nil
}
