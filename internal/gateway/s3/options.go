package s3

import (
	"crypto/tls"
	"time"

	"tenure/internal/gateway/accesslog"
)

// Fixed limits. docs/s3.md lists them.
const (
	maxKeyBytes            = 1024
	maxHeaderBytes         = 32 << 10
	maxHeaderCount         = 256
	maxParameterCount      = 128
	maxIdempotencyKeyBytes = 256
	maxDocumentBytes       = 4 << 20
	maxPageSize            = 1000
	maxClockSkew           = 15 * time.Minute
	maxPresignedLifetime   = 7 * 24 * time.Hour
	// minBytesPerSecond is the lowest rate of a body transfer. See Options.StallTimeout.
	minBytesPerSecond = 4 << 10
)

// Options configures a Server.
type Options struct {
	// Domain enables virtual-host style: the host "<bucket>.<Domain>" names a bucket.
	Domain string
	// Region is reported to clients. Signatures for any region are accepted.
	Region string
	// TLS, if set, makes the server speak HTTPS.
	TLS *tls.Config
	// ProxyTerminatesTLS states that clients on other machines connect through an HTTPS proxy, so that they may use Basic authentication.
	ProxyTerminatesTLS bool
	// AccessLog, if set, receives a line for each request.
	AccessLog *accesslog.Log

	// RecordRefusal, if set, is called for each request that is refused for a limit of connections or memory. Its arguments are
	// empty unless the request was authorized.
	RecordRefusal func(accessKey, bucket string)

	// MaxConnections is the count of open connections at which idle ones are closed. If there are none, a new one gets 503 and is closed.
	MaxConnections int
	// SpareConnections is how many connections above MaxConnections are accepted for that answer. Others wait in the backlog.
	SpareConnections int

	// HeaderTimeout bounds the TLS handshake and the transmission of a request's headers.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection that has no request. It exceeds the timeouts of load
	// balancers, which answer 502 if the gateway closes a connection while they reuse it.
	IdleTimeout time.Duration
	// StallTimeout bounds how far the client's side of a body transfer may fall behind minBytesPerSecond.
	StallTimeout time.Duration
	// ProgressInterval is the silence after which an AWS SDK's copy begins or continues its response. It exceeds the time for which
	// a request is held, so that an outage keeps its status, and is far below the idle timeouts of clients and proxies.
	ProgressInterval time.Duration
	// RequestTimeout bounds the time from a request's arrival to the end of its transfers.
	RequestTimeout time.Duration
}

// GetDefaultOptions returns the production settings.
func GetDefaultOptions() Options {
	return Options{
		Region:           "us-east-1",
		MaxConnections:   32768,
		ProgressInterval: 15 * time.Second,
		SpareConnections: 1024,
		HeaderTimeout:    20 * time.Second,
		IdleTimeout:      2 * time.Hour,
		StallTimeout:     30 * time.Second,
		RequestTimeout:   time.Hour,
	}
}

// FitConnections lowers the connection limits in proportion, until their sum is at most maxCount.
func (o *Options) FitConnections(maxCount int) {
	if total := o.MaxConnections + o.SpareConnections; maxCount < total {
		o.SpareConnections = max(1, o.SpareConnections*maxCount/total)
		o.MaxConnections = maxCount - o.SpareConnections
	}
}

// GetConnectionBytes estimates the memory of an idle connection. TLS keeps the buffer of its largest input.
func (o *Options) GetConnectionBytes() int64 {
	if o.TLS != nil {
		return 48 << 10
	}
	return 1 << 10
}
