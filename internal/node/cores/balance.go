package cores

// These are shares of the time of some cores.
const (
	// A gateway's cores are saturated from saturatedShare on. It must also have used fittingShare of them, or it was only paused.
	saturatedShare = 0.9
	// Its load fits into cores if it would use less than fittingShare of them.
	fittingShare = 0.7
	// The servers work in bursts and wait for each other, so their cores are saturated from serverSaturatedShare on.
	serverSaturatedShare = 0.75
	// Below idleShare, they lose nothing.
	idleShare = 0.5
)

// releaseSampleCount is the number of consecutive samples after which a gateway gives up cores. It takes one after a single sample.
const releaseSampleCount = 10

// usage is the load during one sample.
type usage struct {
	// busy and cpu are the turns of the gateway's loops and its CPU time, in cores.
	busy, cpu float64
	// serverLoad is the time for which the servers' cores were not idle, in cores. They have serverCount now.
	serverLoad, serverCount float64
}

// balance decides how many cores a gateway takes. It moves one core at a time to the side that is saturated, if the other can spare it.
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
	areServersIdle, canServersYield := sample.serverLoad <= idleShare*sample.serverCount, sample.serverLoad <= idleShare*(sample.serverCount-1)
	if b.excessCount++; !b.hasExcess(sample) {
		b.excessCount = 0
	}
	switch {
	case b.excessCount == releaseSampleCount && b.isSharing:
		b.isSharing, b.excessCount = false, 0
	case b.excessCount == releaseSampleCount:
		b.ownCount, b.excessCount = b.ownCount-1, 0
	case b.isSharing:
	case b.ownCount < b.defaultCount && (isSaturated || canServersYield), b.ownCount < b.maxCount && isSaturated && canServersYield:
		b.ownCount++
	case isSaturated && areServersIdle:
		b.isSharing = true
	}
}

// hasExcess reports whether the gateway should stop sharing, or else give up one core.
func (b *balance) hasExcess(sample usage) bool {
	if b.isSharing {
		return sample.cpu < fittingShare*float64(b.ownCount)
	}
	share, areServersSaturated := sample.cpu/float64(b.ownCount-1), sample.serverLoad >= serverSaturatedShare*sample.serverCount
	if b.ownCount > b.defaultCount {
		return share < fittingShare || areServersSaturated && share < saturatedShare
	}
	return b.ownCount > 1 && areServersSaturated && share < fittingShare
}
