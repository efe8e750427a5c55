package s3

import (
	"time"

	"tenure/internal/gateway/accesslog"
	"tenure/internal/gateway/http1"
)

// MaxSignatureLifetime is how long a signature in headers is accepted, if its client's clock is ahead.
const MaxSignatureLifetime = 2 * maxClockSkew

// Fixed limits. docs/s3.md lists them.
const (
	maxKeyBytes            = 1024
	maxHeaderCount         = http1.MaxHeaderCount
	maxParameterCount      = 128
	maxIdempotencyKeyBytes = 256
	maxDocumentBytes       = 4 << 20
	maxPageSize            = 1000
	maxClockSkew           = 15 * time.Minute
	maxPresignedLifetime   = 7 * 24 * time.Hour
)

// Options configures a Server.
type Options struct {
	http1.Options
	// Domain enables virtual-host style: the host "<bucket>.<Domain>" names a bucket.
	Domain string
	// Region is reported to clients. Signatures for any region are accepted.
	Region string
	// ProxyTerminatesTLS states that clients on other machines connect through an HTTPS proxy, so that they may use Basic authentication.
	ProxyTerminatesTLS bool
	// AccessLog, if set, receives a line for each request.
	AccessLog *accesslog.Log

	// RecordRefusal, if set, is called for each request that is refused for a limit of connections or memory. Its arguments are
	// empty unless the request was authorized.
	RecordRefusal func(accessKey, bucket string)

	// ProgressInterval is the silence after which an AWS SDK's copy begins or continues its response. It exceeds the time for which
	// a request is held, so that an outage keeps its status, and is far below the idle timeouts of clients and proxies.
	ProgressInterval time.Duration
}

// GetDefaultOptions returns the production settings.
func GetDefaultOptions() Options {

	return Options{Options: http1.GetDefaultOptions(), Region: "us-east-1", ProgressInterval: 15 * time.Second}
}
