package backendrpc

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BootToken

// BootToken names the processes that served a slot at one time: the slot's epoch, and the run at each position of its replica set.
type BootToken struct {
	Epoch   uint64
	BootIDs BootIDs
}
