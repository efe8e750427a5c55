package controller

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/controller/controllerrpc"
)

const (
	// observersPerMember is the number of gateways that ping each member, so the total rate is linear in the members.
	observersPerMember = 5
	// minTargetsPerGateway gives each ping enough simultaneous ones to be compared with.
	minTargetsPerGateway = 4
	// latencyWindowSeconds is the period over which pings are counted.
	latencyWindowSeconds = 8
	// minLateSecondsPerObserver keeps one stall, whose answers span at most two seconds, from confirming another gateway's lossy link.
	minLateSecondsPerObserver = 3
)

// selectPingTargets returns the members that the gateway at gatewayIndex of gatewayCount pings.
// A member's observers have evenly spaced indexes, so they span the zones if the gateways are sorted by zone (bug 1762).
func selectPingTargets(members []clustermap.Member, gatewayIndex, gatewayCount int) (targets []clustermap.IncarnationID) {
	pairCount := observersPerMember * len(members)
	targetCount := min(len(members), max(minTargetsPerGateway, (pairCount+gatewayCount-1)/gatewayCount))
	if len(members) < 2 {
		return nil
	}
	pingerCount := min(gatewayCount, (pairCount+targetCount-1)/targetCount)
	countPingersBefore := func(index int) int { return (index*pingerCount + gatewayCount - 1) / gatewayCount }
	pingerIndex := countPingersBefore(gatewayIndex)
	if countPingersBefore(gatewayIndex+1) == pingerIndex {
		return nil
	}
	for offset := range targetCount {
		targets = append(targets, members[(pingerIndex*targetCount+offset)%len(members)].Incarnation)
	}
	return targets
}

// pingBucket counts the pings that were reported in one second of the controller's clock.
type pingBucket struct {
	second                   int64
	answeredCount, lateCount int
}

type pingLink struct {
	member  clustermap.IncarnationID
	gateway string
}

// latencyTable holds the gateways' ping counts of the last latencyWindowSeconds. It is safe for concurrent use.
type latencyTable struct {
	mutex sync.Mutex
	links map[pingLink]*[latencyWindowSeconds]pingBucket
}

func (l *latencyTable) recordPings(gateway string, pings []controllerrpc.PingCounts, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.links == nil {
		l.links = map[pingLink]*[latencyWindowSeconds]pingBucket{}
	}
	second := int64(now / time.Second)
	for _, counts := range pings {
		link := pingLink{member: counts.Member, gateway: gateway}
		if l.links[link] == nil {
			l.links[link] = new([latencyWindowSeconds]pingBucket)
		}
		bucket := &l.links[link][uint64(second)%latencyWindowSeconds]
		if bucket.second != second {
			*bucket = pingBucket{second: second}
		}
		bucket.answeredCount += int(counts.AnsweredCount)
		bucket.lateCount += int(counts.LateCount)
	}
}

// pingWindow counts pings over the window, and in each of its seconds.
type pingWindow struct {
	total   pingBucket
	seconds [latencyWindowSeconds]pingBucket
}

// latencySummary describes one member's pings in the window.
type latencySummary struct {
	pingWindow
	// observers has one element for each gateway, in no defined order.
	observers []pingWindow
}

func (b *pingBucket) addCounts(other pingBucket) {
	b.answeredCount, b.lateCount = b.answeredCount+other.answeredCount, b.lateCount+other.lateCount
}

func (b pingBucket) getLateRatio() float64 {
	return float64(b.lateCount) / float64(max(1, b.answeredCount))
}

// countSeconds returns the number of seconds with pings whose late ratio is at least minRatio.
func (w pingWindow) countSeconds(minRatio float64) (count int) {
	for _, second := range w.seconds {
		count += countIf(second.answeredCount > 0 && second.getLateRatio() >= minRatio)
	}
	return count
}

func (s latencySummary) countLateSeconds() int { return s.countSeconds(math.SmallestNonzeroFloat64) }

// getTypicalLateRatio returns the ratio of the median gateway, which a minority of gateways with lossy links does not raise (bug 1371).
func (s latencySummary) getTypicalLateRatio() float64 {
	ratios := make([]float64, len(s.observers))
	for index, observer := range s.observers {
		ratios[index] = observer.total.getLateRatio()
	}
	slices.Sort(ratios)
	return (ratios[(len(ratios)-1)/2] + ratios[len(ratios)/2]) / 2
}

// isLateForMajority reports whether most gateways share the late pings, which one slow link does not cause.
// Each must have seen minRatio in several seconds, since one lossy gateway alone raises the total ratio of every second (bug 1760).
func (s latencySummary) isLateForMajority(minRatio float64) bool {
	return quorum.CountVotes(s.observers, func(observer pingWindow) bool {
		return observer.countSeconds(minRatio) >= minLateSecondsPerObserver && 4*observer.total.getLateRatio() >= s.total.getLateRatio()
	}).IsMajority()
}

// isLateForOneLink reports whether one of several gateways has late pings for most of the time, and no other has any.
func (s latencySummary) isLateForOneLink() bool {
	return len(s.observers) > 1 && quorum.Tally{Count: s.countLateSeconds(), Total: latencyWindowSeconds}.IsMajority() &&
		slices.ContainsFunc(s.observers, func(observer pingWindow) bool { return observer.total.lateCount == s.total.lateCount })
}

// summarizeWindow also removes the links that have no ping in the window.
func (l *latencyTable) summarizeWindow(now time.Duration) map[clustermap.IncarnationID]latencySummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	summaries := map[clustermap.IncarnationID]latencySummary{}
	maps.DeleteFunc(l.links, func(link pingLink, buckets *[latencyWindowSeconds]pingBucket) bool {
		summary, observer := summaries[link.member], pingWindow{}
		for index, bucket := range *buckets {
			if int64(now/time.Second)-bucket.second < latencyWindowSeconds {
				observer.total.addCounts(bucket)
				observer.seconds[index] = bucket
				summary.seconds[index].addCounts(bucket)
			}
		}
		if observer.total.answeredCount > 0 {
			summary.total.addCounts(observer.total)
			summary.observers = append(summary.observers, observer)
			summaries[link.member] = summary
		}
		return observer.total.answeredCount == 0
	})
	return summaries
}

// getMedianLateRatio returns the lower median over the members that have pings in slowSecondCount seconds, or 0 if none has.
func getMedianLateRatio(members []clustermap.IncarnationID, summaries map[clustermap.IncarnationID]latencySummary) float64 {
	var ratios []float64
	for _, member := range members {
		if summary := summaries[member]; summary.countSeconds(0) >= slowSecondCount {
			ratios = append(ratios, summary.getTypicalLateRatio())
		}
	}
	return getLowerMedian(ratios)
}

// getLowerMedian sorts values. It returns 0 if there are none.
func getLowerMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
