package node

import (
	"fmt"
	"net"
	"slices"

	"tenure/internal/node/config"
)

// checkLoopbackName refuses a node that other machines cannot reach, because the DNS name of its address is a loopback
// address on its own machine. Debian's and Ubuntu's installers write such a line to /etc/hosts.
func checkLoopbackName(self config.Node, boundIP net.IP, nodes []config.Node, lookUpIP func(host string) ([]net.IP, error)) error {
	host, _, _ := net.SplitHostPort(self.Address)
	if self.ListenAddress != "" || !boundIP.IsLoopback() || host == "localhost" || net.ParseIP(host) != nil {
		return nil
	}
	for _, other := range nodes {
		otherHost, _, _ := net.SplitHostPort(other.Address)
		if ips, err := lookUpIP(otherHost); err == nil && !slices.ContainsFunc(ips, net.IP.IsLoopback) {
			return fmt.Errorf("address: %q is %s on this machine, which %s at %s cannot reach; give that name this machine's network address in /etc/hosts, or use IP addresses",
				host, boundIP, other.Name, other.Address)
		}
	}
	return nil
}
