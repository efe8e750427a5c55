package tcp

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// refreshTimeout is how long a dial waits for a lookup if it can use the host's previous addresses instead.
const refreshTimeout = 100 * time.Millisecond

// resolver looks host names up outside the timeouts of a dial, and keeps each one's latest addresses. A lookup
// takes seconds while a nameserver is down. An outdated address is safe, since a connection names its node (R23).
type resolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	addresses  sync.Map // A host's name to a []string.
}

// resolveHost returns the IP addresses of host, which may be one itself. The lookup continues in the background until ctx ends.
func (r *resolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	results := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := r.lookUpHost(ctx, host)
		if err == nil {
			r.addresses.Store(host, addresses)
		}
		return nil, err
	})
	var timeout <-chan time.Time
	if _, isKnown := r.addresses.Load(host); isKnown {
		timeout = time.After(refreshTimeout)
	}
	var result singleflight.Result
	select {
	case result = <-results:
	case <-timeout:
	}
	if addresses, isKnown := r.addresses.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, result.Err
}

// dialAddress connects to the first IP address of address that accepts. Otherwise it returns the first one's error.
func (t *Transport) dialAddress(dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := t.resolver.resolveHost(t.ctx, host)
	for _, ip := range ips {
		dialed, dialErr := dialer.DialContext(t.ctx, "tcp", net.JoinHostPort(ip, port))
		if dialErr == nil {
			return dialed, nil
		} else if err == nil {
			err = dialErr
		}
	}
	return nil, err
}

// ResolveAddresses returns once the host of each address has been looked up, so that no later call's timeout includes that.
func (t *Transport) ResolveAddresses(addresses []string) {
	var lookups sync.WaitGroup
	for _, address := range addresses {
		if host, _, err := net.SplitHostPort(address); err == nil {
			lookups.Go(func() { _, _ = t.resolver.resolveHost(t.ctx, host) }) // A dial reports the error.
		}
	}
	lookups.Wait()
}
