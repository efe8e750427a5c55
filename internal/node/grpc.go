package node

import (
	"fmt"

	"tenure/internal/gateway/reapi"
	"tenure/internal/gateway/s3"
)

// grpcShareDivisor is the ratio of a gateway's connections to those for gRPC. Each of those carries many calls at a time.
const grpcShareDivisor = 8

// divideConnections moves a part of the connections of options to the result, unless the gateway has no grpc_address.
func (p *process) divideConnections(options *s3.Options) (grpcCount int) {
	if p.self.GRPCAddress == "" {
		return 0
	}
	totalCount := options.MaxConnections + options.SpareConnections
	grpcCount = max(1, min(totalCount/grpcShareDivisor, int(p.memoryLimit/connectionShareDivisor/2/reapi.ConnectionBytes)))
	options.FitConnections(totalCount - grpcCount)
	return grpcCount
}

// startGRPC serves Bazel's cache on grpc_address, with the settings and the counters of g.server, which must not be serving yet.
func (g *gatewayService) startGRPC(shared s3.Options, maxConnections int) error {
	listener, err := listen("grpc_address", g.self.GRPCAddress)
	if err != nil {
		return err
	}
	if err := g.checkListener("grpc_address", g.self.GRPCAddress, listener); err != nil {
		return err
	}
	options := reapi.Options{
		Options: shared.Options, ProxyTerminatesTLS: shared.ProxyTerminatesTLS, AccessLog: shared.AccessLog, RecordRefusal: shared.RecordRefusal,
	}
	options.MaxConnections = maxConnections
	g.grpcServer = reapi.NewServer(g.API, g.server.GetCounters(), options, g.Logger)
	go func() {
		if err := g.grpcServer.Serve(listener); err != nil {
			g.reportFailure(fmt.Errorf("serve grpc_address: %w", err))
		}
	}()
	return nil
}
