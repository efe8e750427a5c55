package extent

import (
	"os"
	"strconv"
	"time"
)

// These select the alternatives that journal/extent-batching.md compares.
var (
	experimentFixedOverlap     = os.Getenv("TENURE_FIXED_OVERLAP") != ""
	experimentBatchesPerLoop   = os.Getenv("TENURE_BATCHES_PER_LOOP") != ""
	experimentAffinity, _      = time.ParseDuration(os.Getenv("TENURE_AFFINITY"))
	experimentHold, _          = time.ParseDuration(os.Getenv("TENURE_HOLD"))
	experimentExpectedCount, _ = strconv.Atoi(os.Getenv("TENURE_EXPECTED_COUNT"))
)
