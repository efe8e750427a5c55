package admin

import (
	"bytes"
	_ "embed"
	"html/template"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"tenure/internal/node/config"
	"tenure/internal/node/telemetry"
)

// statusLifetime bounds the load that any number of viewers put on the cluster.
const statusLifetime = time.Second

//go:embed page.html
var pageSource string

// statusPage renders the status as HTML without scripts. The query "role=NAME" lists the nodes of one role, and "buckets" all buckets.
// Those are links and no <details> element, because the page reloads itself, which would close the element.
type statusPage struct {
	readStatus func() *Status
	template   *template.Template

	mutex  sync.Mutex
	status *Status
	// The read of status lasted from readStartedAt to readAt.
	readStartedAt, readAt time.Time
}

type pageData struct {
	*Status
	Time time.Time
	// Role is empty in the summary.
	Role config.Role
	// ListedNodes holds the nodes of Role, or else the first unhealthy ones. OmittedNodeCount counts the other unhealthy ones.
	ListedNodes      []NodeStatus
	OmittedNodeCount int
	HealthyNodeCount int
	// OwnedShards is indexed by owner, and is empty in the summary.
	OwnedShards map[string][]ShardStatus
	// ListedBuckets holds all buckets if ListsAllBuckets is set, and otherwise the most important ones.
	ListedBuckets   []BucketStatus
	ListsAllBuckets bool
	// isUnhealthy is indexed by node name.
	isUnhealthy      map[string]bool
	hasUnhealthyNode map[config.Role]bool
}

// GetNodeClass returns the CSS class of a node's state.
func (d pageData) GetNodeClass(node NodeStatus) string {
	return selectClass(node.Detail != "" && node.State != StateOtherVersion || len(node.UnreachablePeers) > 0, d.isUnhealthy[node.Name])
}

// GetRoleClass returns the CSS class of a role's summary.
func (d pageData) GetRoleClass(counts RoleCounts) string {
	return selectClass(!counts.IsComplete() && counts.StateCounts[StateOtherVersion] == 0, d.hasUnhealthyNode[counts.Role])
}

func selectClass(hasFailed, needsAttention bool) string {
	switch {
	case hasFailed:
		return "bad"
	case needsAttention:
		return "warning"
	}
	return "good"
}

// NewStatusPage returns the handler of the read-only status page. The caller adds authentication.
func NewStatusPage(readStatus func() *Status) http.Handler {
	functions := template.FuncMap{
		"formatRate":       FormatRate,
		"formatBytes":      FormatBytes,
		"formatSeconds":    FormatSeconds,
		"formatInteger":    humanize.Comma,
		"getRowLimit":      func(count int) int { return min(count, MaxSummaryRows) },
		"countOmittedRows": func(count int) int { return max(0, count-MaxSummaryRows) },
	}
	return &statusPage{readStatus: readStatus, template: template.Must(template.New("status").Funcs(functions).Parse(pageSource))}
}

func (p *statusPage) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == telemetry.StatusPath {
		p.serveJSON(writer, request)
		return
	}
	role := config.Role(request.URL.Query().Get("role"))
	if role != "" && !slices.Contains(config.GetRoles(), role) {
		http.Error(writer, "role must be gateway, metadata, storage or backend", http.StatusBadRequest)
		return
	}
	status, readAt := p.getRecentStatus()
	var content bytes.Buffer
	if err := p.template.Execute(&content, buildPageData(status, readAt, role, request.URL.Query().Has("buckets"))); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(content.Bytes())
}

func (p *statusPage) getRecentStatus() (*Status, time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.status == nil || time.Since(p.readAt) >= statusLifetime {
		p.refreshStatus()
	}
	return p.status, p.readAt
}

// refreshStatus requires p.mutex.
func (p *statusPage) refreshStatus() {
	p.readStartedAt = time.Now()
	p.status = p.readStatus()
	p.readAt = time.Now()
}

func buildPageData(status *Status, readAt time.Time, role config.Role, listsAllBuckets bool) pageData {
	data := pageData{
		Status: status, Time: readAt.UTC(), Role: role, OwnedShards: map[string][]ShardStatus{}, ListedBuckets: status.Buckets, ListsAllBuckets: listsAllBuckets,
		isUnhealthy: map[string]bool{}, hasUnhealthyNode: map[config.Role]bool{},
	}
	if !listsAllBuckets {
		data.ListedBuckets = slices.SortedStableFunc(slices.Values(status.Buckets), compareByImportance)[:min(len(status.Buckets), maxSummaryBuckets)]
	}
	unhealthy := status.ListUnhealthyNodes()
	for _, node := range unhealthy {
		data.isUnhealthy[node.Name], data.hasUnhealthyNode[node.Role] = true, true
	}
	if role == "" {
		data.ListedNodes = unhealthy[:min(len(unhealthy), MaxSummaryNodes)]
		data.OmittedNodeCount, data.HealthyNodeCount = len(unhealthy)-len(data.ListedNodes), len(status.Nodes)-len(unhealthy)
		return data
	}
	isListed := map[string]bool{}
	for _, node := range slices.Concat(unhealthy, status.Nodes) {
		if node.Role == role && !isListed[node.Name] {
			isListed[node.Name], data.ListedNodes = true, append(data.ListedNodes, node)
		}
	}
	for _, shard := range status.Shards {
		data.OwnedShards[shard.Owner] = append(data.OwnedShards[shard.Owner], shard)
	}
	return data
}
