package backend

import "tenure/internal/platform/rpc"

// Model names the data model of a backend.
type Model string

// The models.
const (
	ModelOrdered    Model = "ordered"    // One sorted key space, split into ranges.
	ModelWideColumn Model = "widecolumn" // Rows placed by hash, with writer timestamps.
)

// Server describes one backend server.
type Server struct {
	// Name identifies the server. A replacement keeps the Name, and may change the Address.
	Name    string
	Address string
	// Host and Zone are failure domains. An empty Host is distinct from every other.
	Host string
	Zone string
}

// GetPeer returns the destination of calls to the server.
func (s Server) GetPeer() rpc.Peer { return rpc.Peer{Name: s.Name, Address: s.Address} }

// Topology is the static configuration of a backend. The order of Servers has no effect.
type Topology struct {
	Model   Model
	Servers []Server
}
