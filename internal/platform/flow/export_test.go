package flow

// SetCredits replaces the gate's own estimate of its window by a receiver's grant.
func (g *Gate) SetCredits(creditCount float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.window.size = creditCount
}
