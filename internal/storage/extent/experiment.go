package extent

import (
	"cmp"
	"os"
	"strconv"
	"time"
)

// These select the alternatives that journal/extent-batching.md compares.
var (
	experimentFixedOverlap     = os.Getenv("TENURE_FIXED_OVERLAP") != ""
	experimentBatchesPerLoop   = os.Getenv("TENURE_BATCHES_PER_LOOP") != ""
	experimentAffinity, _      = time.ParseDuration(cmp.Or(os.Getenv("TENURE_AFFINITY"), "2s"))
	experimentHold, _          = time.ParseDuration(cmp.Or(os.Getenv("TENURE_HOLD"), "4ms"))
	experimentExpectedCount, _ = strconv.Atoi(cmp.Or(os.Getenv("TENURE_EXPECTED_COUNT"), "8"))
)
