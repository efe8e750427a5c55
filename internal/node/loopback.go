package node

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"tenure/internal/node/config"
)

// checkLoopbackName refuses a node that other machines cannot reach, because the DNS name of its address is a loopback
// address on its own machine. Debian's and Ubuntu's installers write such a line to /etc/hosts.
func checkLoopbackName(self config.Node, boundIP net.IP, nodes []config.Node, lookUpIP func(host string) ([]net.IP, error)) error {
	if self.ListenAddress != "" {
		return nil
	}
	return checkBoundName("address", self.Address, boundIP, nodes, lookUpIP)
}

// checkListener is checkLoopbackName for the listener of another setting than address.
func (p *process) checkListener(key, address string, listener net.Listener) error {
	return checkBoundName(key, address, listener.Addr().(*net.TCPAddr).IP, p.settings.Nodes, net.LookupIP)
}

// checkBoundName accepts a loopback address that the setting key selects on purpose: by its IP address, or by a name such as localhost.localdomain.
func checkBoundName(key, address string, boundIP net.IP, nodes []config.Node, lookUpIP func(host string) ([]net.IP, error)) error {
	host, _, _ := net.SplitHostPort(address)
	if !boundIP.IsLoopback() || strings.Contains(host, "localhost") || net.ParseIP(host) != nil {
		return nil
	}
	for _, other := range nodes {
		otherHost, _, _ := net.SplitHostPort(other.Address)
		if ips, err := lookUpIP(otherHost); err == nil && !slices.ContainsFunc(ips, net.IP.IsLoopback) {
			return fmt.Errorf("%s: %q is %s on this machine, which %s at %s cannot reach; give that name this machine's network address in /etc/hosts, or use IP addresses",
				key, host, boundIP, other.Name, other.Address)
		}
	}
	return nil
}
