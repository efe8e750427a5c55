// Package flow is the cluster's flow control. A gateway admits or refuses each request before it does any work for it, and
// the servers behind it execute whatever they receive.
//
// A Gate limits the work in flight toward one destination, so that it queues for about TargetLatency there, whichever role is the
// bottleneck. A Shedder refuses requests that have waited too long for the gateway's own CPU. Both share the capacity
// equally between tenants, and neither has a setting. journal/flow-control.md has the alternatives and their measurements.
package flow

import (
	"errors"
	"fmt"
	"time"
)

const (
	// TargetLatency is how long admitted work queues at a saturated destination, on top of its base latency.
	TargetLatency = 250 * time.Millisecond
	// MaxWait is how long a request waits for capacity in an overload. With TargetLatency it stays below one second.
	MaxWait = 600 * time.Millisecond
)

// Errors of admission.
var (
	// ErrRefused means that the request was not started, because more work is offered than can be done.
	ErrRefused = errors.New("the cluster is at its capacity")
	// ErrShed is an ErrRefused whose bottleneck is the process's own CPU.
	ErrShed = fmt.Errorf("%w: input waits too long for the CPU", ErrRefused)
	// ErrDeadline means that no capacity became free before the caller's deadline.
	ErrDeadline = errors.New("no capacity became free before the deadline")
)

// Tenant is the path along which capacity is divided equally: by access key, then by bucket, then by document.
type Tenant struct {
	// AccessKey is empty unless the request's credentials were verified.
	AccessKey string
	Bucket    string
	// Document is the key of a patch. Patches of one key execute in series, so they queue apart from other requests.
	Document string
}

func (t Tenant) getPath() [3]string { return [...]string{t.AccessKey, t.Bucket, t.Document} }
