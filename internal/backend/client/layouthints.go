package client

import (
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// A process that was paused or cut off while every backend server moved knows no address that answers. It then gets
// addresses from the layout of another node. That layout may be of an abandoned history, so only a backend server's is adopted (R32).

// SetHintSources sets a function that lists nodes which have called ServeHints. It must not block.
func (d *Directory) SetHintSources(listSources func() []rpc.Peer) {
	d.listHintSources.Store(&listSources)
}

// ServeHints makes a node that is no backend server answer backendrpc.GetLayout. It confirms no layout.
func (d *Directory) ServeHints() {
	backendrpc.GetLayout.HandleInline(d.endpoint, func(request *backendrpc.LayoutRequest, respond func(*backendrpc.LayoutReply, error)) {
		reply := &backendrpc.LayoutReply{}
		if known := d.routing.Load(); known.Fingerprint == request.Fingerprint && known.Version > request.Version {
			reply.Layout = known.Layout
		}
		respond(reply, nil)
	})
}

// requestHint follows a call that no replica has answered. It asks one source in each Options.Timeout in which no server confirms a layout.
func (d *Directory) requestHint() {
	runtime, listSources := d.endpoint.Runtime, d.listHintSources.Load()
	now := runtime.Now()
	if listSources == nil || d.unansweredSince.CompareAndSwap(0, int64(now)) || now-time.Duration(d.unansweredSince.Load()) < d.options.Timeout {
		return
	}
	d.unansweredSince.Store(int64(now))
	sources, known := (*listSources)(), d.routing.Load()
	if len(sources) == 0 {
		return
	}
	request := &backendrpc.LayoutRequest{Fingerprint: known.Fingerprint, Version: known.Version}
	backendrpc.GetLayout.Send(d.endpoint, sources[runtime.Random()%uint64(len(sources))], d.options.Timeout, request, func(hint *backendrpc.LayoutReply, err error) {
		if err != nil || hint.Layout == nil {
			return
		}
		servers := slices.DeleteFunc(slices.Clone(hint.Layout.Servers), func(server backendrpc.LayoutServer) bool { return server.IsDrained })
		if len(servers) == 0 {
			return
		}
		backendrpc.GetLayout.Send(d.endpoint, servers[runtime.Random()%uint64(len(servers))].GetPeer(), d.options.Timeout, request, func(reply *backendrpc.LayoutReply, err error) {
			if err == nil && reply.Layout != nil && reply.IsConfirmed {
				d.AdoptConfirmedLayout(reply.Layout)
			}
		})
	})
}
