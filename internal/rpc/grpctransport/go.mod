module tenure/internal/rpc/grpctransport

go 1.26.8

require (
	github.com/tinylib/msgp v1.6.5
	google.golang.org/grpc v1.86.0
	tenure v0.0.0
)

require (
	github.com/philhofer/fwd v1.2.0 // indirect
	golang.org/x/net v0.62.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
	golang.org/x/text v0.44.0 // indirect
	google.golang.org/genproto/googleapis/rpc v0.0.0-20260921155816-b14227669459 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

replace tenure => ../../..
