package tcp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

func TestStoredAddressNeedsConfigurationsThatShareANode(t *testing.T) {
	caller, backend := rpc.Peer{Name: "gateway-1", Address: "old-site:1"}, rpc.Peer{Name: "backend-1", Address: "old-site:2"}
	movedCaller, movedBackend := rpc.Peer{Name: caller.Name, Address: "new-site:1"}, rpc.Peer{Name: backend.Name, Address: "new-site:2"}
	server := startNode(t, func(options *Options) { options.ConfiguredPeers = []rpc.Peer{backend, caller} })
	for name, test := range map[string]struct {
		configured []rpc.Peer
		expected   error
	}{
		"the caller has moved":            {[]rpc.Peer{movedCaller, backend}, nil},
		"the backend has moved":           {[]rpc.Peer{caller, movedBackend}, nil},
		"the address is configured":       {[]rpc.Peer{movedCaller, movedBackend, server.peer}, nil},
		"every node has a second address": {[]rpc.Peer{movedCaller, movedBackend}, rpc.ErrWrongNode},
	} {
		t.Run(name, func(t *testing.T) {
			client := startNode(t, func(options *Options) { options.ConfiguredPeers = test.configured })
			require.ErrorIs(t, client.callEcho(server.peer), test.expected)
		})
	}
}
