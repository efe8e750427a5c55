package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

func TestNameThatIsLoopbackOnlyOnItsOwnMachineIsRefused(t *testing.T) {
	ips := map[string]net.IP{"own": net.ParseIP("127.0.1.1"), "alias": net.ParseIP("127.0.1.1"), "remote": net.ParseIP("192.0.2.2")}
	check := func(self config.Node, boundIP net.IP, otherAddress string) error {
		return checkLoopbackName(self, boundIP, []config.Node{self, {Name: "other", Address: otherAddress}}, func(host string) ([]net.IP, error) { return []net.IP{ips[host]}, nil })
	}
	self := config.Node{Address: "own:7300"}
	require.ErrorContains(t, check(self, ips["own"], "remote:7300"), `"own" is 127.0.1.1 on this machine, which other at remote:7300 cannot reach`)
	require.NoError(t, check(self, ips["own"], "alias:7301"), "the cluster is on one machine")
	require.NoError(t, check(self, net.ParseIP("192.0.2.1"), "remote:7300"))
	require.NoError(t, check(config.Node{Address: "own:7300", ListenAddress: "127.0.0.1:7400"}, ips["own"], "remote:7300"), "a proxy forwards the address")
}
