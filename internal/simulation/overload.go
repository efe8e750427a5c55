package simulation

import (
	"errors"
	"slices"
	"time"

	"tenure/internal/gateway/api"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

const (
	floodPrefix = "flood/"
	// floodClientID and the IDs above it identify the requests of a flood in the history.
	floodClientID = 1 << 20
	// floodRate is about three times what a cluster serves when limitCPU holds back one of its servers.
	floodRate = 900
	// maxFloodDuration bounds the cost of a run. It is several times what the flow control needs to start refusing.
	maxFloodDuration = 3 * time.Second
	// floodReadShare is the part of a flood that reads an earlier key.
	floodReadShare = 0.2
	// handshakeCost is the CPU time of a new connection on a server that limitCPU holds back.
	handshakeCost = 5 * time.Millisecond
)

// cpuCosts is the CPU time of a server that limitCPU holds back. An owner pays for each request, and the other
// roles mostly for the bytes of their batches.
var cpuCosts = map[roleName]simulator.Degradation{
	roleMetadata: {MessageCost: 2 * time.Millisecond, ConnectionCost: handshakeCost, CountRequests: metadatarpc.CountRequests},
	roleStorage:  {MessageCost: 100 * time.Microsecond, ConnectionCost: handshakeCost, ByteCost: time.Microsecond},
	roleBackend:  {MessageCost: 100 * time.Microsecond, ConnectionCost: handshakeCost, ByteCost: 5 * time.Microsecond},
}

func init() {
	registerFaultKinds(faultKind{"overload", []roleName{roleMetadata, roleMetadata, roleStorage, roleBackend}, true, (*cluster).overloadRole})
}

// limitCPU makes the messages to each server of role wait for that server's one CPU, in order of arrival.
func (c *cluster) limitCPU(role roleName) (restore func()) {
	var restorers []func()
	for _, n := range c.listNodes(role) {
		cost := cpuCosts[role]
		cost.Destination, cost.BusyTime = n.getPeer().Address, &n.busyTime
		restorers = append(restorers, c.DegradeLinks(cost))
	}
	return func() {
		for _, restore := range restorers {
			restore()
		}
	}
}

// overloadRole makes the role of n the bottleneck, and has another access key send more than it can serve.
func (c *cluster) overloadRole(n *node) func() {
	if c.clients == nil || c.isFlooded {
		return nil
	}
	c.isFlooded = true
	restore, sent := c.limitCPU(n.role), &flood{workload: c.clients, accessKeyID: floodKeyID}
	isHealed, end := false, c.Now()+maxFloodDuration
	c.clients.startTask(func() {
		sent.offerLoad(floodRate*float64(len(c.listNodes(n.role))), func() bool { return isHealed || c.Now() >= end })
	})
	return func() {
		isHealed = true
		restore()
	}
}

// flood sends creates and reads in an open loop, and never retries. The history checks each of them.
type flood struct {
	*workload
	accessKeyID string
	keys        []string
}

// floodResult describes the requests of one call of offerLoad.
type floodResult struct {
	// latencies covers the definite answers.
	latencies                  []time.Duration
	refusalCount, failureCount int
}

func (r *floodResult) countAnswersWithin(limit time.Duration) int {
	slices.Sort(r.latencies)
	count, _ := slices.BinarySearch(r.latencies, limit)
	return count
}

// offerLoad starts requests with Poisson arrivals at ratePerSecond until isFinished. The result grows as they are answered.
func (f *flood) offerLoad(ratePerSecond float64, isFinished func() bool) *floodResult {
	result := &floodResult{}
	for ; !isFinished(); f.Sleep(time.Duration(f.GetRandom().ExpFloat64() / ratePerSecond * float64(time.Second))) {
		f.startTask(func() {
			start := f.Now()
			switch err := f.sendRequest(); {
			case isDefinite(err):
				result.latencies = append(result.latencies, f.Now()-start)
			case errors.Is(err, object.ErrOverloaded):
				result.refusalCount++
				f.CountFault("reached: request refused for overload")
			default:
				result.failureCount++
			}
		})
	}
	return result
}

func (f *flood) sendRequest() error {
	f.lastID++
	sender := &client{workload: f.workload, id: floodClientID + int(f.lastID), gatewayIndex: f.GetRandom().IntN(f.scenario.GatewayCount)}
	if sender.accessKeyID = f.accessKeyID; len(f.keys) > 0 && f.DrawChance(floodReadShare) {
		name := getName(chooseOne(f.GetRandom(), f.keys...))
		head := history.Operation{Kind: history.KindHead, Key: name.Key}
		return sender.sendAttempt(sender.newAPIRequest(head, func(request *api.Request, record *history.Operation) error {
			version, err := request.LookUpObject(name, api.LookupContent)
			if err == nil {
				record.ETag = version.ETag.String()
			}
			return err
		}))
	}
	body, write := f.newPayloadOfSize(1<<10), object.Write{Caller: f.newCaller(), Name: getName(f.generateName(floodPrefix))}
	write.Conditions.IfNoneMatch, f.keys = "*", append(f.keys, write.Key)
	operation := history.Operation{Kind: history.KindPutIfAbsent, Key: write.Key, RequestID: write.IdempotencyKey, Content: body.getContent()}
	return sender.sendAttempt(sender.newWriteRequest(operation, func(request *api.Request) (object.WriteResult, error) {
		return request.PutObject(body.newInput(write))
	}))
}
