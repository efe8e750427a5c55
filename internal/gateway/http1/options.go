package http1

import (
	"crypto/tls"
	"time"
)

// MinBytesPerSecond is the lowest rate of a body transfer. See Options.StallTimeout.
const MinBytesPerSecond = 4 << 10

// Options configures a Server.
type Options struct {
	// TLS, if set, makes the server speak HTTPS.
	TLS *tls.Config
	// MaxConnections is the count of open connections at which idle ones are closed. If there are none, a new one gets 503 and is closed.
	MaxConnections int
	// SpareConnections is how many connections above MaxConnections are accepted for that answer. Others wait in the backlog.
	SpareConnections int

	// HeaderTimeout bounds the TLS handshake and the transmission of a request's headers.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection that has no request. It exceeds the timeouts of load
	// balancers, which answer 502 if the gateway closes a connection while they reuse it.
	IdleTimeout time.Duration
	// StallTimeout bounds how far the client's side of a body transfer may fall behind MinBytesPerSecond.
	StallTimeout time.Duration
	// RequestTimeout bounds the time from a request's arrival to the end of its transfers.
	RequestTimeout time.Duration
}

// GetDefaultOptions returns the production settings.
func GetDefaultOptions() Options {
	return Options{
		MaxConnections: 32768, SpareConnections: 1024,
		HeaderTimeout: 20 * time.Second, IdleTimeout: 2 * time.Hour, StallTimeout: 30 * time.Second, RequestTimeout: time.Hour,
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
