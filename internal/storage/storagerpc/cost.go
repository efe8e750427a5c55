package storagerpc

// recordsPerPermitCost gives a MiB the cost that it has in a gateway's gates.
const recordsPerPermitCost = 8

// ComputeTransferCost returns the cost of recordCount records in a flow.Gate.
func ComputeTransferCost(recordCount int64) int { return 1 + int(recordCount/recordsPerPermitCost) }
