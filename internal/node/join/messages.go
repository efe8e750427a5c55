// Package join passes a cluster's configuration from a running node to a process that has only its address.
// Both must have the cluster's ID and secrets already, and no secret is sent.
package join

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:1024

var getConfig = rpc.NewMethod[rpc.Empty, configReply]("join.get_config", rpc.LaneInteractive)

// configReply has one of its fields.
type configReply struct {
	// Document is a result of config.Config.EncodeShared.
	Document string
	// Referrals has the names and addresses of nodes that have a configuration file.
	Referrals []clustermap.Node
}

// ServeConfig answers the processes that join with the result of readConfig, which may block.
func ServeConfig(endpoint rpc.Endpoint, readConfig func() *config.Config) {
	getConfig.Handle(endpoint, func(*rpc.Empty) (*configReply, error) {
		document, err := readConfig().EncodeShared()
		return &configReply{Document: string(document)}, err
	})
}

// ServeReferrals is ServeConfig for a node that has joined itself. If it passed on its own copy, an outdated one could outlive every file.
func ServeReferrals(endpoint rpc.Endpoint, listPeers func() []rpc.Peer) {
	getConfig.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*configReply, error)) {
		reply := new(configReply)
		for _, peer := range listPeers() {
			reply.Referrals = append(reply.Referrals, clustermap.Node{Name: peer.Name, Address: peer.Address})
		}
		respond(reply, nil)
	})
}
