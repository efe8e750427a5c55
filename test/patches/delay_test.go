package patches_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// proxyPortOffset separates a proxy's port from that of its target.
const proxyPortOffset = 500

// delayedCluster is a cluster in which every connection, a client's included, passes through a delaying proxy.
type delayedCluster struct {
	*clustertest.Cluster
	client *s3client.Client
	// listeners holds the proxy of each node's address.
	listeners map[string]net.Listener
}

func addPortOffset(address string) string {
	parsed := netip.MustParseAddrPort(address)
	return netip.AddrPortFrom(parsed.Addr(), parsed.Port()+proxyPortOffset).String()
}

func startDelayedCluster(t testing.TB, roundTrip time.Duration) *delayedCluster {
	c := &delayedCluster{listeners: map[string]net.Listener{}}
	c.Cluster = clustertest.Create(t, localcluster.Options{Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			settings.Nodes[index].ListenAddress = addPortOffset(settings.Nodes[index].Address)
		}
	}})
	for _, node := range c.Config.Nodes {
		c.listeners[node.Name] = startDelayProxy(t, node.Address, node.ListenAddress, roundTrip/2)
	}
	c.StartAll()
	c.NewClient(bucketName)
	options := s3client.GetDefaultOptions()
	options.Bucket, options.AccessKey, options.SecretKey = bucketName, c.Config.S3.AccessKey, c.Config.S3.SecretKey
	for _, endpoint := range c.GetEndpoints() {
		options.Endpoints = append(options.Endpoints, startDelayProxy(t, addPortOffset(endpoint), endpoint, roundTrip/2).Addr().String())
	}
	var err error
	c.client, err = s3client.New(options)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

// killProcess also makes the address of process refuse connections.
func (c *delayedCluster) killProcess(process *localcluster.Process) {
	_ = c.listeners[process.Name].Close()
	process.Kill()
}

func startDelayProxy(t testing.TB, address, target string, delay time.Duration) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			callee, err := net.Dial("tcp", target)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go forwardDelayed(callee, caller, delay)
			go forwardDelayed(caller, callee, delay)
		}
	}()
	return listener
}

// forwardDelayed delivers each byte at least delay after its arrival. It keeps reading meanwhile, so the delay does not limit the bandwidth.
func forwardDelayed(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		buffer := make([]byte, 64<<10)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			packets <- packet{slices.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	timer := newPreciseTimer()
	defer timer.file.Close()
	for next := range packets {
		timer.sleepUntil(next.dueTime)
		if _, err := destination.Write(next.data); err != nil {
			_ = destination.Close() // This ends the other direction, which closes source.
		}
	}
}

// preciseTimer is a timerfd. time.Sleep rounds up to milliseconds in an idle process, which turns a round trip of 3 ms into 4.7 ms.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() preciseTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Sprintf("create a timerfd: %v", err))
	}
	return preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
}

func (t preciseTimer) sleepUntil(dueTime time.Time) {
	var expirationCount [8]byte
	for delay := time.Until(dueTime); delay > 0; delay = time.Until(dueTime) {
		if unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) == nil {
			_, _ = t.file.Read(expirationCount[:])
		}
	}
}
