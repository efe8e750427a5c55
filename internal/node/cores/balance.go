package cores

// These are shares of the time of some cores.
const (
	// Cores are saturated from saturatedShare on. A gateway must also have used fittingShare of them, or it was only paused.
	saturatedShare = 0.9
	// A load fits into cores if it would use less than fittingShare of them.
	fittingShare = 0.7
	// The servers have time to spare below spareShare, which is high because their batches shrink until they use it.
	spareShare = 0.85
	// Below idleShare, they lose nothing by sharing their cores.
	idleShare = 0.5
)

// releaseSampleCount is the number of consecutive samples after which a gateway gives up cores. It takes one after a single sample.
const releaseSampleCount = 10

// usage is the load during one sample.
type usage struct {
	// busy and cpu are the turns of the gateway's loops and its CPU time, in cores.
	busy, cpu float64
	// serverShare is the share of the time for which the servers' cores were not idle.
	serverShare float64
}

// balance decides how many cores a gateway takes. It moves one core at a time to the side that is saturated.
type balance struct {
	defaultCount, maxCount int
	ownCount               int
	// isSharing is set while the gateway also runs on the servers' cores.
	isSharing bool
	// excessCount counts the latest consecutive samples in which the gateway had too many cores.
	excessCount int
}

func (b *balance) applyUsage(sample usage) {
	ownCount := float64(b.ownCount)
	isSaturated := sample.cpu >= fittingShare*ownCount && max(sample.busy, sample.cpu) >= saturatedShare*ownCount
	if b.excessCount++; !b.hasExcess(sample) {
		b.excessCount = 0
	}
	switch {
	case b.excessCount == releaseSampleCount && b.isSharing:
		b.isSharing, b.excessCount = false, 0
	case b.excessCount == releaseSampleCount:
		b.ownCount, b.excessCount = b.ownCount-1, 0
	case b.isSharing:
	case b.ownCount < b.defaultCount && (isSaturated || sample.serverShare < idleShare), b.ownCount < b.maxCount && isSaturated && sample.serverShare < spareShare:
		b.ownCount++
	case isSaturated && sample.serverShare <= idleShare:
		b.isSharing = true
	}
}

// hasExcess reports whether the gateway should stop sharing, or else give up one core.
func (b *balance) hasExcess(sample usage) bool {
	if b.isSharing {
		return sample.cpu < fittingShare*float64(b.ownCount)
	}
	share, areServersSaturated := sample.cpu/float64(b.ownCount-1), sample.serverShare >= saturatedShare
	if b.ownCount > b.defaultCount {
		return share < fittingShare || areServersSaturated && share < saturatedShare
	}
	return b.ownCount > 1 && areServersSaturated && share < fittingShare
}
