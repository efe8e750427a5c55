// Package client calls the controller on behalf of gateways, storage servers and operators.
package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	requestIDBytes = 16
	minRetryDelay  = 10 * time.Millisecond
	maxRetryDelay  = 200 * time.Millisecond
	// resendDelay covers a message that was lost without any other evidence.
	resendDelay = 5 * time.Second
)

// Options holds the tunables of a Client.
type Options struct {
	// RequestTimeout limits an operation with all of its attempts.
	RequestTimeout time.Duration
	// AttemptTimeout limits a heartbeat and a probe.
	AttemptTimeout time.Duration
	// PingInterval separates a gateway's pings of the members that the controller assigns to it.
	PingInterval time.Duration
	// Operator names the caller in the controller's log, for the changes that no access key signs.
	Operator string
	// MayRetry, if set, is asked after each failed attempt. False ends the operation before RequestTimeout.
	MayRetry func() bool
}

// GetDefaultOptions returns the default Options.
func GetDefaultOptions() Options {
	return Options{
		RequestTimeout: 10 * time.Second, AttemptTimeout: 750 * time.Millisecond,
		PingInterval: 50 * time.Millisecond,
	}
}

// Client is safe for concurrent use. A change applies at most once, and its
// method returns only after the watcher's map reflects the outcome.
// object.ErrUnavailable means that the outcome is unknown.
type Client struct {
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	router   *controllerrpc.Router
	options  Options
	logger   *slog.Logger
}

// New returns a Client. It starts nothing.
func New(endpoint rpc.Endpoint, watcher clustermap.Watcher, options Options, logger *slog.Logger) *Client {
	return &Client{endpoint: endpoint, runtime: endpoint.Runtime, watcher: watcher, router: controllerrpc.NewRouter(endpoint, watcher), options: options, logger: logger}
}

// CreateBucket creates an empty bucket.
func (c *Client) CreateBucket(caller object.Caller, name string) error {
	return c.applyChange(caller, controllerrpc.Change{Kind: controllerrpc.CreateBucket, Name: name})
}

// DeleteBucket deletes a bucket that holds no object.
func (c *Client) DeleteBucket(caller object.Caller, name string) error {
	return c.applyChange(caller, controllerrpc.Change{Kind: controllerrpc.DeleteBucket, Name: name})
}

// SetLifecycleRules replaces the lifecycle rules of bucket, and returns once every owner uses them.
func (c *Client) SetLifecycleRules(caller object.Caller, bucket string, rules []clustermap.LifecycleRule) error {
	return c.applyChange(caller, controllerrpc.Change{Kind: controllerrpc.SetLifecycleRules, Name: bucket, LifecycleRules: rules})
}

// DrainServer starts moving the shards or volumes off a server, and keeps it empty until CancelDrain.
func (c *Client) DrainServer(name string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.DrainServer, Name: name})
}

// DrainCheckedServer is DrainServer for a caller that has checked the remaining servers while drainedNames
// were drained. It returns controllerrpc.ErrDrainsChanged if another server was drained since.
func (c *Client) DrainCheckedServer(name string, isMetadataServer bool, drainedNames []string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{
		Kind: controllerrpc.DrainServer, Name: name, IsMetadataServer: isMetadataServer, CheckedDrains: &controllerrpc.DrainCheck{DrainedNames: drainedNames},
	})
}

// CancelDrain undoes DrainServer and DeclareServerLost.
func (c *Client) CancelDrain(name string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.CancelDrain, Name: name})
}

// DeclareServerLost drains a storage server whose disk is permanently lost.
// Its volumes are then copied even from partners that lack records.
func (c *Client) DeclareServerLost(name string) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.DeclareLost, Name: name})
}

// FinalizeUpgrade activates version, after which no process that lacks it can take part in the cluster (R45).
func (c *Client) FinalizeUpgrade(version clusterversion.Version) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.FinalizeUpgrade, Name: "cluster", ClusterVersion: version})
}

// GetStatus returns the controller's view of the cluster.
func (c *Client) GetStatus() (*controllerrpc.Status, error) {
	reply, err := c.callUntil(c.runtime.Now()+c.options.RequestTimeout, controllerrpc.Request{Status: true})
	if err != nil {
		return nil, err
	}
	return reply.Status, nil
}

func (c *Client) applyChange(caller object.Caller, change controllerrpc.Change) error {
	parameters, err := change.MarshalMsg(nil)
	if err != nil {
		return fmt.Errorf("encode change of %q: %w", change.Name, err)
	}
	if caller.IdempotencyKey == "" {
		caller.IdempotencyKey = fmt.Sprintf("%016x%016x", c.runtime.Random(), c.runtime.Random())
	}
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %q", caller.AccessKeyID, change.Name, change.Kind, caller.IdempotencyKey))
	change.Request = clustermap.Request{ID: string(id[:requestIDBytes]), Fingerprint: xxh3.Hash(parameters)}
	c.adoptEarlierFingerprint(&change)
	if caller.Denial != nil {
		return c.replayChange(&change, caller.Denial)
	}
	change.Actor, change.Authorization = cmp.Or(caller.AccessKeyID, c.options.Operator), &caller.Authorization
	if err := change.Validate(); err != nil {
		return err
	}
	deadline := c.runtime.Now() + c.options.RequestTimeout
	current, err := c.waitForVersion(1, deadline)
	if err != nil {
		return err
	}
	if err := c.endpoint.GetClusterVersion().CheckFields(&change); err != nil {
		return err
	}
	change.StampedAt = caller.GetStamp(current)
	reply, err := c.callUntil(deadline, controllerrpc.Request{Change: &change})
	if err != nil {
		return err
	}
	if _, err := c.waitForVersion(reply.MapVersion, max(deadline, c.runtime.Now()+c.options.AttemptTimeout)); err != nil {
		return err
	}
	return controllerrpc.FindRefusal(reply.Refusal)
}

func (c *Client) waitForVersion(minimum clustermap.Version, deadline time.Duration) (*clustermap.Map, error) {
	current := c.watcher.WaitForVersion(minimum, deadline-c.runtime.Now())
	if current == nil || current.Version < minimum {
		return nil, fmt.Errorf("%w: cannot read a cluster map of version %d or higher from the backend", object.ErrUnavailable, minimum)
	}
	return current, nil
}

func (c *Client) callUntil(deadline time.Duration, request controllerrpc.Request) (*controllerrpc.Reply, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		reply, err := c.router.Call(request, max(minRetryDelay, min(resendDelay, deadline-c.runtime.Now())))
		if err == nil || errors.Is(err, controllerrpc.ErrInvalidRequest) {
			return reply, err
		}
		if c.runtime.Now()+delay >= deadline || c.options.MayRetry != nil && !c.options.MayRetry() {
			return nil, fmt.Errorf("%w: no answer from the controller: %w", object.ErrUnavailable, err)
		}
		c.runtime.Sleep(delay)
	}
}
