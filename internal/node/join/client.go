package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"tenure/internal/node/config"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
)

const (
	lookupTimeout = 10 * time.Second
	callTimeout   = 5 * time.Second
	// hedgeDelay is the time after which an address that has not answered is joined by the next one.
	hedgeDelay = 200 * time.Millisecond
	// maxListedErrors limits the failures in one message.
	maxListedErrors = 3
)

// ErrNoAnswer means that a later attempt may succeed.
var ErrNoAnswer = errors.New("no node of the cluster answers at the --join addresses")

// LoadConfig makes one attempt to get the configuration from a node at one of addresses. Each is HOST:PORT, or a
// HOST with a backend server at the default port. Every IP address of a HOST counts as a node of its own.
func LoadConfig(ctx context.Context, source config.Source, addresses []string) (*config.Config, error) {
	credentials, err := source.LoadCredentials()
	if err != nil {
		return nil, err
	}
	options := tcp.GetDefaultOptions()
	options.ClusterID, options.Secret = credentials.Cluster.ID, []byte(credentials.Cluster.Secret)
	if options.TLS, err = credentials.TLS.NewConfig(); err != nil {
		return nil, err
	}
	loops, err := eventloop.Start(1)
	if err != nil {
		return nil, err
	}
	defer loops.Close()
	transport := tcp.New(loops, options, slog.New(slog.DiscardHandler))
	defer transport.Close()
	document, err := fetchDocument(ctx, rpc.Endpoint{Runtime: loops, Transport: transport}, addresses, net.DefaultResolver.LookupHost)
	if err != nil {
		return nil, err
	}
	return source.LoadJoined(document)
}

type hostResolver func(ctx context.Context, host string) ([]string, error)

// fetchDocument asks the nodes at addresses in random order, until one has sent its configuration or all have failed.
func fetchDocument(ctx context.Context, endpoint rpc.Endpoint, addresses []string, lookUpHost hostResolver) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &fetcher{ctx: ctx, endpoint: endpoint, results: make(chan result)}
	for _, address := range addresses {
		host, port, err := net.SplitHostPort(config.CompleteAddress(strings.TrimSpace(address), config.RoleBackend.GetDefaultPort()))
		if err != nil || host == "" || strings.Contains(address, "/") {
			return nil, fmt.Errorf(`--join: %q is invalid; use HOST or HOST:PORT, with a node's address such as "10.0.0.1:7300"`, address)
		}
		f.startTask(func() result { return resolvePeers(ctx, lookUpHost, host, port) })
	}
	return f.waitForDocument()
}

// result is that of a lookup or of a call. It has one of its fields.
type result struct {
	document []byte
	peers    []rpc.Peer
	err      error
}

func resolvePeers(ctx context.Context, lookUpHost hostResolver, host, port string) (found result) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := lookUpHost(ctx, host)
	for _, ip := range ips {
		found.peers = append(found.peers, rpc.Peer{Name: rpc.AnyNodeName, Address: net.JoinHostPort(ip, port)})
	}
	found.err = err
	return found
}

// fetcher is the state of one fetchDocument.
type fetcher struct {
	ctx      context.Context
	endpoint rpc.Endpoint
	results  chan result
	// pendingCount counts the tasks that have not sent their result.
	pendingCount int
}

func (f *fetcher) startTask(task func() result) {
	f.pendingCount++
	go func() {
		select {
		case f.results <- task():
		case <-f.ctx.Done():
		}
	}()
}

func (f *fetcher) callPeer(peer rpc.Peer) (answer result) {
	reply, err := getConfig.Call(f.endpoint, peer, callTimeout, &rpc.Empty{})
	if err != nil {
		return result{err: err}
	}
	for _, referral := range reply.Referrals {
		answer.peers = append(answer.peers, referral.GetPeer())
	}
	answer.document = []byte(reply.Document)
	return answer
}

func (f *fetcher) waitForDocument() ([]byte, error) {
	var queued []rpc.Peer
	var errs []error
	isQueued := map[rpc.Peer]bool{}
	for f.pendingCount > 0 {
		select {
		case <-time.After(hedgeDelay):
		case received := <-f.results:
			if f.pendingCount--; len(received.document) > 0 {
				return received.document, nil
			} else if received.err != nil {
				errs = append(errs, received.err)
			}
			for _, peer := range received.peers {
				if !isQueued[peer] {
					isQueued[peer], queued = true, append(queued, peer)
				}
			}
		}
		if len(queued) > 0 {
			index := rand.IntN(len(queued))
			peer := queued[index]
			queued = slices.Delete(queued, index, index+1)
			f.startTask(func() result { return f.callPeer(peer) })
		}
	}
	return nil, describeFailures(errs)
}

// describeFailures wraps ErrNoAnswer unless every address has rejected this process.
func describeFailures(errs []error) error {
	var messages []string
	summary := errors.New("every node at the --join addresses rejects this process")
	for _, err := range errs {
		if messages = append(messages, err.Error()); !errors.Is(err, tcp.ErrRejected) {
			summary = ErrNoAnswer
		}
	}
	slices.Sort(messages)
	return fmt.Errorf("%w: %s", summary, strings.Join(messages[:min(len(messages), maxListedErrors)], "; "))
}
