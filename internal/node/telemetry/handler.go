// Package telemetry serves a node's metrics, health checks and profiles over HTTP.
package telemetry

import (
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// UserName is the user of HTTP basic authentication.
const UserName = "admin"

// StatusPath serves the status as JSON.
const StatusPath = "/status.json"

// Endpoints describes what one node serves.
type Endpoints struct {
	// CheckReadiness returns nil if the node can do its job, or else the reason. It must not block.
	CheckReadiness func() error
	// RecordPoll, if set, is told the IP address and the answer of each request for /readyz.
	RecordPoll func(clientIP string, isReady bool)
	// Collect adds the node's current metrics to its argument.
	Collect func(*Sample)
	// StatusPage, if set, is served at / and StatusPath behind Password.
	StatusPage http.Handler
	// Pprof serves /debug/pprof/ behind Password.
	Pprof    bool
	Password string
}

// NewHandler returns the handler of a node's monitoring address. /healthz,
// /readyz and /metrics need no password, and without it contain no bucket name or key.
func NewHandler(endpoints Endpoints) http.Handler {
	mux := http.NewServeMux()
	anonymous, authenticated := newMetricsHandler(endpoints, false), requirePassword(endpoints.Password, newMetricsHandler(endpoints, true))
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		if _, _, hasCredentials := request.BasicAuth(); hasCredentials {
			authenticated.ServeHTTP(writer, request)
		} else {
			anonymous.ServeHTTP(writer, request)
		}
	})
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "alive") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		err := endpoints.CheckReadiness()
		if clientIP, _, _ := net.SplitHostPort(request.RemoteAddr); endpoints.RecordPoll != nil {
			endpoints.RecordPoll(clientIP, err == nil)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(writer, "ready pid=%d\n", os.Getpid())
	})
	if endpoints.StatusPage != nil {
		mux.Handle("GET /{$}", requirePassword(endpoints.Password, endpoints.StatusPage))
		mux.Handle("GET "+StatusPath, requirePassword(endpoints.Password, endpoints.StatusPage))
	}
	if endpoints.Pprof {
		for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
			mux.Handle("/debug/pprof/"+path, requirePassword(endpoints.Password, handler))
		}
	}
	return mux
}

func newMetricsHandler(endpoints Endpoints, isAuthenticated bool) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectFunc(func(sample *Sample) {
		sample.IsAuthenticated = isAuthenticated
		sample.AddFlag("ready", "Whether the node can do its job.", endpoints.CheckReadiness() == nil)
		endpoints.Collect(sample)
	}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

func requirePassword(expected string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		if user != UserName || subtle.ConstantTimeCompare([]byte(password), []byte(expected)) != 1 {
			writer.Header().Set("WWW-Authenticate", `Basic realm="Tenure"`)
			http.Error(writer, "log in as "+UserName+" with monitoring.password from the configuration file", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
