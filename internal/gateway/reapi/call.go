package reapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tenure/internal/gateway/accesslog"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/traffic"
	"tenure/internal/object"
)

// anonymousSender has the shares of the calls without credentials, apart from those of the S3 port. No principal has a space in its ID.
const anonymousSender = "anonymous gRPC"

// call is one gRPC call. It implements object.Client.
type call struct {
	transfer
	server    *Server
	method    *method
	api       api.Request
	cache     bazel.Cache
	peer      *peer.Peer
	startedAt time.Time
	// waiter is listed while the call has neither credentials nor an authorized request.
	waiter *admission.Waiter[func()]
	// authentication is the method of the sender's credentials.
	authentication string
	// resource is what the access log says about the call.
	resource resource
	// entryFailure is that of a batch's first entry that is refused or has failed.
	entryFailure *failure
}

// resource is a key, or the prefix of a cache, and the content that was transferred.
type resource struct {
	name      object.Name
	tag       object.ETag
	byteCount int64
}

func (c *call) IsGone() bool { return c.ctx.Err() != nil }

// GetInputDelay is 0, since a goroutine's wait for a processor cannot be seen. The gates measure it as latency.
func (*call) GetInputDelay() time.Duration { return 0 }

func (s *Server) newCall(fullName string, client *peer.Peer) *call {
	return &call{server: s, method: cmp.Or(s.methods[fullName], s.methods[""]), api: s.service.NewRequest(), peer: client, startedAt: time.Now()}
}

// refuseStream records a call that has got no stream, and returns its gRPC status.
func (c *call) refuseStream(err error) error {
	c.ctx = context.Background()
	return c.finishCall(err)
}

func (s *Server) serveCall(_ any, transport grpc.ServerStream) error {
	ctx := transport.Context()
	fullName, _ := grpc.Method(ctx)
	client, _ := peer.FromContext(ctx)
	c := s.newCall(fullName, client)
	// The protocol has no request IDs, so a write's first attempt is the gateway's own, however long the call has waited in a socket (R16).
	c.api.Client, c.api.ArrivedAt = c, s.service.GetClusterTime()
	c.startTransfer(transport, &c.api.Memory)
	s.counters.RequestsInFlight.Add(1)
	defer s.counters.RequestsInFlight.Add(-1)
	defer c.endTransfer()
	defer c.cache.ReleaseData()
	defer c.endAnonymousWait()
	err := c.admitCall()
	if err == nil {
		err = c.method.serve(c)
	}
	return c.finishCall(err)
}

// admitCall makes the decisions that need no message.
func (c *call) admitCall() error {
	s, budget := c.server, c.server.service.GetMemoryBudget()
	hasEvicted := s.anonymousCalls.AbortOverdue(budget)
	err := c.authenticateSender()
	sender := c.api.GetPrincipal().GetID()
	if err == nil && sender != "" {
		c.stream.recordAuthorization()
		c.stream.monitor.sender.Store(&sender)
	} else {
		if sender = anonymousSender; hasEvicted {
			budget.WaitForHeadroom(sender, admission.KindStream)
		}
		c.waiter = s.anonymousCalls.BeginWait(func() { c.stream.cancel(admission.ErrExhausted) })
	}
	// A refusal holds memory too, if its client does not read it.
	return cmp.Or(err, c.stream.identifySender(sender), c.api.Memory.IdentifySender(sender, admission.KindSmall, admission.KindLarge))
}

func (c *call) endAnonymousWait() { c.server.anonymousCalls.EndWait(c.waiter) }

// getHeader joins the values of a header, as HTTP does.
func (c *call) getHeader(name string) []byte {
	return []byte(strings.Join(metadata.ValueFromIncomingContext(c.ctx, name), ","))
}

func (c *call) authenticateSender() (err error) {
	header := c.getHeader("authorization")
	if len(header) == 0 {
		c.authentication = api.MethodAnonymous
		return nil
	}
	var text []byte
	c.authentication, text = api.ParseAuthorization(header)
	options := &c.server.options
	channel := api.Channel{
		UsesTLS: options.TLS != nil || options.ProxyTerminatesTLS, IsLocal: http1.IsLocalPeer(c.peer.LocalAddr, c.peer.Addr),
		Forwarded: c.getHeader("forwarded"), ForwardedProtocol: c.getHeader("x-forwarded-proto"),
	}
	if channel.IsRelayed = len(channel.Forwarded) > 0 || len(c.getHeader("x-forwarded-for")) > 0; !channel.IsConfidential() {
		return errSecretInClear
	}
	id, password, hasColon := bytes.Cut(text, []byte(":"))
	if !hasColon {
		return errMalformedCredentials
	}
	return c.api.AuthenticatePassword(id, password, c.startedAt)
}

// openCache sets c.cache, if the sender may read it.
func (c *call) openCache(instanceName string, function remote.DigestFunction_Value) (err error) {
	if c.cache, err = bazel.ParseInstanceName(&c.api, instanceName); err != nil {
		return err
	}
	if c.resource.name = c.cache.Name; function != remote.DigestFunction_UNKNOWN && function != remote.DigestFunction_SHA256 {
		return bazel.NewInvalidError("the digest function %s is not supported; use SHA256", function)
	}
	if err = c.cache.CheckRule(); err == nil {
		c.endAnonymousWait()
		c.stream.recordAuthorization()
	}
	return err
}

func (c *call) refuseMethod() error {
	fullName, _ := grpc.Method(c.ctx)
	return &object.DetailedError{Cause: errUnimplemented, Message: "Tenure is a cache, and does not implement " + fullName[:min(len(fullName), 200)]}
}

// finishCall records the call, and returns its gRPC status.
func (c *call) finishCall(err error) error {
	s, result := c.server, succeeded
	if err != nil && c.ctx.Err() != nil {
		err = context.Cause(c.ctx)
	}
	if err != nil {
		result = c.classifyError(err)
		c.recordFailure(result, err)
	} else if c.entryFailure != nil {
		c.recordFailure(*c.entryFailure, nil)
	}
	c.method.counters.RecordRequest(result.status, time.Since(c.startedAt))
	if s.options.AccessLog != nil {
		c.logResource(c.resource, result)
	}
	return status.Error(result.code, result.message)
}

func (c *call) recordFailure(result failure, err error) {
	s, sender := c.server, c.api.GetPrincipal().GetID()
	c.method.counters.RecordFailure(result.status, traffic.RefusalKey{Reason: result.reason, AccessKey: sender, Bucket: c.cache.Name.Bucket})
	if errors.Is(err, admission.ErrExhausted) {
		s.counters.RejectedRequests.Add(1)
		s.options.RecordRefusal(sender, "")
	} else if err != nil && result.status == http.StatusServiceUnavailable && result.reason == traffic.NotRefused {
		s.failureLog.Log(s.logger, slog.LevelWarn, s.service.GetRuntime().Now(), "gRPC call failed",
			"operation", c.method.name, "bucket", c.resource.name.Bucket, "key", c.resource.name.Key, "error", err)
	}
}

// finishEntry records one blob of a batch, and returns its result.
func (c *call) finishEntry(blob *bazel.Blob) failure {
	result, byteCount := succeeded, blob.Digest.GetSizeBytes()
	if blob.Err != nil {
		result, byteCount = c.classifyError(blob.Err), 0
		if c.entryFailure == nil && (result.reason != traffic.NotRefused || result.status >= http.StatusInternalServerError) {
			c.entryFailure = new(result)
		}
	}
	if c.resource.byteCount += byteCount; c.server.options.AccessLog != nil {
		c.logResource(resource{name: c.cache.GetBlobName(blob.Digest.GetHash()), tag: blob.ETag, byteCount: byteCount}, result)
	}
	return result
}

func (c *call) logResource(logged resource, result failure) {
	entry := accesslog.Entry{
		Time: c.startedAt, Duration: time.Since(c.startedAt), Authentication: c.authentication, Address: c.peer.Addr.String(),
		ForwardedFor: c.getHeader("x-forwarded-for"), Operation: c.method.name, Bucket: logged.name.Bucket, Key: logged.name.Key,
		Status: result.status, ByteCount: logged.byteCount,
	}
	if entry.KeyID, entry.Job = c.api.GetClaimedSender(); result.code != codes.OK {
		entry.ErrorCode = result.code.String()
	} else if logged.tag != (object.ETag{}) {
		entry.ETag, _ = logged.tag.AppendText(nil)
	}
	c.server.options.AccessLog.AddLine(entry.AppendLine(make([]byte, 0, 512)))
}
