package s3

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/eventloop"
	"tenure/internal/object"
)

// discardingStore verifies bodies and stores nothing.
type discardingStore struct{ Store }

func (discardingStore) PutObject(input *object.PutInput) (object.WriteResult, error) {
	_, err := io.Copy(io.Discard, input.Body)
	return object.WriteResult{}, err
}

// BenchmarkTransport reports the CPU of a signed 8 KiB PUT, with that of a client that replays it on 64 connections.
func BenchmarkTransport(b *testing.B) {
	for _, variant := range []string{"nethttp", "fasthttp", "loops"} {
		b.Run(variant, func(b *testing.B) {
			loops, err := eventloop.Start(2)
			require.NoError(b, err)
			defer loops.Close()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			defer listener.Close()
			server := NewServer(discardingStore{}, loops, getTestOptions(), slog.New(slog.DiscardHandler))
			serve := map[string]func(net.Listener) error{"nethttp": server.ServeStandardHTTP, "loops": server.Serve, "fasthttp": func(listener net.Listener) error {
				server.transport.ConnState = nil
				return server.transport.Serve(listener)
			}}[variant]
			go func() { _ = serve(listener) }()
			f := &fixture{t: b, address: listener.Addr().String(), credentials: rootCredentials}
			text := []byte(f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", 8<<10), "If-None-Match: *", "Idempotency-Key: id"))
			var group sync.WaitGroup
			var sentCount atomic.Int64
			b.ReportAllocs()
			b.ResetTimer()
			start := readProcessorTime(b)
			for range 64 {
				connection, response := f.openConnection(), make([]byte, 1024)
				group.Go(func() {
					for sentCount.Add(1) <= int64(b.N) {
						_, _ = connection.Write(text)
						if count, err := connection.Read(response); err != nil || !bytes.HasPrefix(response[:count], []byte("HTTP/1.1 200")) {
							b.Errorf("response %q: %v", response[:count], err)
							return
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric((readProcessorTime(b)-start)/float64(b.N)/1000, "cpu-us/op")
		})
	}
}
