package simulator

import (
	"slices"
	"time"

	"tenure/internal/platform/rpc"
)

// retransmissionTimeout is the minimum of Linux's TCP.
const retransmissionTimeout = 200 * time.Millisecond

// maxPacketBytes is the MTU of Ethernet.
const maxPacketBytes = 1500

// Degradation delays the messages from Source to Destination. An empty address matches every process.
type Degradation struct {
	Source, Destination string
	// Delay is added to every message, and so is a random duration up to Jitter.
	Delay, Jitter time.Duration
	// PacketLossProbability is the share of the messages that arrive one retransmission timeout late.
	PacketLossProbability float64
	// MessageCost is the time for which each message occupies a queue that all matching messages share, such as
	// the CPU of Destination. A request also occupies it for ByteCost for each of its bytes.
	MessageCost, ByteCost time.Duration
	// ConnectionCost is the time for which the handshakes of a new connection occupy that queue, before its first request.
	ConnectionCost time.Duration
	// CountRequests, if set, returns the number of requests in the message of a call. Each then costs MessageCost.
	CountRequests func(method rpc.MethodID, message []byte) int
	// MaxPacketWait, if set, limits the wait in that queue for a message of up to maxPacketBytes, as the finite buffer of a link does.
	MaxPacketWait time.Duration
	// MaxMessageBytes, if set, drops each larger message, as a link with a wrong MTU does. It needs Source and Destination.
	MaxMessageBytes int
	// BusyTime, if set, accumulates those costs.
	BusyTime *time.Duration

	queueEmptyAt time.Duration
}

// DegradeLinks applies degradation until restore is called. Degradations add up.
func (s *Simulator) DegradeLinks(degradation Degradation) (restore func()) {
	s.network.degradations = append(s.network.degradations, &degradation)
	return func() {
		s.network.degradations = slices.DeleteFunc(s.network.degradations, func(other *Degradation) bool { return other == &degradation })
	}
}

// DrawLinkDelay returns the delay that degradations add to one message from source to destination.
func (s *Simulator) DrawLinkDelay(source, destination string) time.Duration {
	return s.drawMessageDelay(source, destination, nil, 0)
}

func (s *Simulator) isTooLarge(route link, messageBytes int) bool {
	return slices.ContainsFunc(s.network.degradations, func(d *Degradation) bool {
		return d.MaxMessageBytes > 0 && messageBytes > d.MaxMessageBytes && route == link{d.Source, d.Destination}
	})
}

func (d *Degradation) matchesLink(route link) bool {
	return route.source != route.destination && (d.Source == "" || d.Source == route.source) && (d.Destination == "" || d.Destination == route.destination)
}

// getTransmissionEnd returns the time at which the limits on the bandwidth of route will have passed all queued bytes.
func (s *Simulator) getTransmissionEnd(route link) (endTime time.Duration) {
	for _, d := range s.network.degradations {
		if d.ByteCost > 0 && d.matchesLink(route) {
			endTime = max(endTime, d.queueEmptyAt)
		}
	}
	return endTime
}

// getRoundTripDelay returns what degradations add to the acknowledgement of a packet on route. A kernel sends that without waiting for its process.
func (s *Simulator) getRoundTripDelay(route link) (delay time.Duration) {
	for _, d := range s.network.degradations {
		for _, direction := range [...]link{route, {route.destination, route.source}} {
			if d.matchesLink(direction) {
				delay += d.Delay
			}
		}
	}
	return delay
}

// drawMessageDelay takes a nil request for any other message.
func (s *Simulator) drawMessageDelay(source, destination string, request *callInFlight, byteCount int) (delay time.Duration) {
	for _, d := range s.network.degradations {
		if !d.matchesLink(link{source, destination}) {
			continue
		}
		cost := d.MessageCost + time.Duration(byteCount)*d.ByteCost
		if request != nil && d.CountRequests != nil {
			cost += time.Duration(d.CountRequests(request.call.Method, request.request)-1) * d.MessageCost
		}
		if request != nil && request.opensConnection {
			cost += d.ConnectionCost
		}
		if d.queueEmptyAt = max(d.queueEmptyAt, s.Now()) + cost; d.BusyTime != nil {
			*d.BusyTime += cost
		}
		queueWait := d.queueEmptyAt - s.Now()
		if d.MaxPacketWait > 0 && byteCount <= maxPacketBytes {
			queueWait = min(queueWait, d.MaxPacketWait)
		}
		delay += queueWait + d.Delay + s.DrawDuration(0, d.Jitter)
		if s.DrawChance(d.PacketLossProbability) {
			delay += retransmissionTimeout
		}
	}
	return delay
}
