package node

import (
	"maps"
	"sync"
	"time"
)

const (
	// A load balancer is assumed to stop sending requests within notificationDelay of its third failed poll of /readyz.
	notificationPollCount = 3
	notificationDelay     = time.Second
	// maxNotificationTime limits the wait for that, and leaves the rest of stopTimeout to the requests in flight.
	maxNotificationTime = 20 * time.Second
	// A client that has not polled for pollerLifetime is forgotten.
	pollerLifetime = time.Minute
	maxPollerCount = 1024
)

// readinessPollers knows which clients poll /readyz, and what they have been told.
type readinessPollers struct {
	mutex   sync.Mutex
	pollers map[string]readinessPoller
}

type readinessPoller struct {
	pollTime time.Time
	// interval is the time between its last two successful polls, or 0.
	interval time.Duration
	// failedCount counts the polls since the last success, and notifiedTime is that of number notificationPollCount.
	failedCount  int
	notifiedTime time.Time
}

// isActive reports whether the client still polls. A script that waited for the start does not.
func (p readinessPoller) isActive() bool {
	return time.Since(p.pollTime) < 2*p.interval+notificationDelay
}

func (r *readinessPollers) recordPoll(clientIP string, isReady bool) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	poller, isKnown := r.pollers[clientIP]
	if !isKnown {
		maps.DeleteFunc(r.pollers, func(_ string, other readinessPoller) bool { return now.Sub(other.pollTime) >= pollerLifetime })
		if !isReady || len(r.pollers) == maxPollerCount {
			return
		} else if r.pollers == nil {
			r.pollers = map[string]readinessPoller{}
		}
	} else if isReady {
		poller = readinessPoller{interval: min(now.Sub(poller.pollTime), pollerLifetime)}
	} else if poller.failedCount++; poller.failedCount == notificationPollCount {
		poller.notifiedTime = now
	}
	poller.pollTime = now
	r.pollers[clientIP] = poller
}

// waitUntilNotified returns once every load balancer knows that the node is not ready, or after maxNotificationTime.
func (r *readinessPollers) waitUntilNotified() {
	for startTime := time.Now(); time.Since(startTime) < maxNotificationTime && r.hasUnawarePoller(); {
		time.Sleep(notificationDelay / 20)
	}
}

func (r *readinessPollers) hasUnawarePoller() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, poller := range r.pollers {
		if poller.interval > 0 && poller.isActive() && (poller.failedCount < notificationPollCount || time.Since(poller.notifiedTime) < notificationDelay) {
			return true
		}
	}
	return false
}
