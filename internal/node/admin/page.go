package admin

import (
	"bytes"
	_ "embed"
	"html/template"
	"net/http"
	"slices"
	"sync"
	"time"

	"tenure/internal/node/config"
)

const (
	// pageLifetime bounds the load that any number of viewers put on the cluster.
	pageLifetime       = time.Second
	maxHandoffsOnPage  = 12
	goldenAngleDegrees = 137
)

//go:embed page.html
var pageSource string

// statusPage renders the status as HTML without scripts.
type statusPage struct {
	readStatus func() *Status
	template   *template.Template
	mutex      sync.Mutex
	content    []byte
	renderedAt time.Time
}

type pageData struct {
	*Status
	Time   time.Time
	Owners []pageOwner
}

type pageOwner struct {
	Name   string
	Hue    int
	Shards []ShardStatus
}

// NewStatusPage returns the handler of the read-only status page. The caller adds authentication.
func NewStatusPage(readStatus func() *Status) http.Handler {
	return &statusPage{readStatus: readStatus, template: template.Must(template.New("status").Parse(pageSource))}
}

func (p *statusPage) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	content, err := p.renderPage()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(content)
}

func (p *statusPage) renderPage() ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.content != nil && time.Since(p.renderedAt) < pageLifetime {
		return p.content, nil
	}
	data := pageData{Status: p.readStatus(), Time: time.Now().UTC()}
	data.Handoffs = data.Handoffs[:min(len(data.Handoffs), maxHandoffsOnPage)]
	addOwner := func(name string) {
		shards := slices.DeleteFunc(slices.Clone(data.Shards), func(shard ShardStatus) bool { return shard.Owner != name })
		if name != "" || len(shards) > 0 {
			data.Owners = append(data.Owners, pageOwner{Name: name, Hue: (210 + len(data.Owners)*goldenAngleDegrees) % 360, Shards: shards})
		}
	}
	for _, node := range data.Nodes {
		if node.Role == config.RoleMetadata {
			addOwner(node.Name)
		}
	}
	addOwner("")
	var content bytes.Buffer
	if err := p.template.Execute(&content, data); err != nil {
		return nil, err
	}
	p.content, p.renderedAt = content.Bytes(), time.Now()
	return p.content, nil
}
