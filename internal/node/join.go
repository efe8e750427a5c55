package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/roster"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/config"
	"tenure/internal/node/join"
	"tenure/internal/platform/rpc"
)

const (
	joinRetryInterval = 500 * time.Millisecond
	nameProbeTimeout  = 2 * time.Second
	// rosterReadCount allows for the handshakes of a starting process on a busy machine.
	rosterReadCount = 3
)

// WaitForConfig repeats join.LoadConfig, since the nodes at addresses may start after this one. It returns nil, nil if it receives from signals.
func WaitForConfig(source config.Source, addresses []string, signals <-chan os.Signal, logger *slog.Logger) (*config.Config, error) {
	for loggedReason := ""; ; {
		settings, err := join.LoadConfig(context.Background(), source, addresses)
		if !errors.Is(err, join.ErrNoAnswer) {
			return settings, err
		}
		if err.Error() != loggedReason {
			loggedReason = err.Error()
			logger.Warn("the node cannot start yet", "reason", err)
		}
		select {
		case <-signals:
			return nil, nil
		case <-time.After(joinRetryInterval):
		}
	}
}

// enterRoster serves the nodes that join, and announces this one if it has no table (R47). The process calls leave when it ends.
func (p *process) enterRoster() (leave func(), err error) {
	if p.self.Role == config.RoleBackend {
		roster.Serve(p.Endpoint, p.directory)
	}
	if p.settings.HasNode(p.self.Name) {
		join.ServeConfig(p.Endpoint, p.readCurrentConfig)
		return func() {}, nil
	}
	join.ServeReferrals(p.Endpoint, p.Roster.ListKeepers)
	if err := p.checkNameIsFree(); err != nil {
		return nil, err
	}
	return p.Roster.StartAnnouncing(p.Node, p.self.Role == config.RoleGateway), nil
}

// readCurrentConfig returns what a node that started now from this one's file would have, since adding a server restarts no other node.
func (p *process) readCurrentConfig() *config.Config {
	current, err := p.arguments.Source.Load()
	if err == nil && current.Cluster.ID != p.settings.Cluster.ID {
		err = fmt.Errorf("cluster.id has changed to %q", current.Cluster.ID)
	}
	if err != nil {
		p.Logger.Warn("a node that joins gets the configuration from this node's start, because the file is unusable now", "error", err)
		return p.settings
	}
	return current
}

// checkNameIsFree refuses the name of a joined node that answers. The controller and the planner each compare only the names of one role (R23).
func (p *process) checkNameIsFree() error {
	var list roster.List
	for readCount := 0; readCount < rosterReadCount && !list.IsSettled; readCount++ {
		list = p.Roster.ReadList()
	}
	for _, entry := range list.Entries {
		if entry.HasLeft || entry.Node.Name != p.self.Name || entry.Node.Address == p.self.Address {
			continue
		}
		holder, err := controllerrpc.GetNode.Call(p.Endpoint, entry.Node.GetPeer(), nameProbeTimeout, &rpc.Empty{})
		if err == nil {
			return controllerrpc.NewNameConflict(*holder)
		}
	}
	return nil
}

// getLogOrdinal spreads the metadata servers' logs over the backend: evenly for those with a table, and at random for the others.
func getLogOrdinal(settings *config.Config, self config.Node) int {
	ordinal := slices.IndexFunc(settings.GetNodes(self.Role), func(node config.Node) bool { return node.Name == self.Name })
	if ordinal < 0 {
		return int(xxh3.HashString(self.Name) >> 33)
	}
	return ordinal
}
