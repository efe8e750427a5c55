package flow

import "time"

// excessiveStepDuration is the duration of a step, without its QueueTime, beyond which calls begin to time out.
const excessiveStepDuration = 3 * time.Second

// TransferLimiter admits the steps of one large body, each from its request to the storage servers to their reply.
// So a slow client holds no capacity, and nothing is in flight that a Gate does not count. Only the body's task calls it.
type TransferLimiter interface {
	// StartStep waits until a step of byteCount may start.
	StartStep(byteCount int) (*Permit, error)
	// TryStartStep returns nil if the step would have to wait.
	TryStartStep(byteCount int) *Permit
	// GetAccessKey names the sender, so that memory can be divided between senders.
	GetAccessKey() string
}

// FinishStep releases the permit of a step, which may be nil. A step that has failed lowers the limit, and is no progress.
// Any goroutine may call it, if nothing else uses the permit.
func (p *Permit) FinishStep(err error) {
	if p == nil || p.gate == nil {
		return
	}
	gate := p.gate
	gate.mutex.Lock()
	if duration := gate.runtime.Now() - p.grantedAt - p.QueueTime; duration >= excessiveStepDuration {
		gate.window.reset(p.others.cost, duration)
	}
	gate.mutex.Unlock()
	if err != nil {
		p.ReportOverload()
	} else {
		p.Release()
	}
}
