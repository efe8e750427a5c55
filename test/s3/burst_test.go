package s3_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// A burst is refused if the cluster lacks the CPU time to serve it within 1.5 s, so the result depends on the machine's load.
func TestBurstsAreServedWithoutRetries(t *testing.T) {
	f, disposition := startFaultFixture(t, nil, disableRetries), strings.Repeat("d", 8000)
	keys := f.selectKeysOfShard(0, strings.Repeat("k", 1000), 480)
	entryCounts := runConcurrently(len(keys), func(index int) string {
		return getCode(f.putObject(keys[index], []byte("content"), func(input *s3.PutObjectInput) { input.ContentDisposition = &disposition }))
	})
	var violation error
	for name, counts := range map[string]map[string]int{"large entries": entryCounts, "overwrites": f.overwriteThroughHandoff()} {
		for code := range counts {
			require.Contains(t, []string{"OK", "SlowDown"}, code)
		}
		if counts["SlowDown"] > 0 {
			violation = fmt.Errorf("%d requests of the burst of %s were refused", counts["SlowDown"], name)
		}
	}
	knownissue.Report(t, 53, violation)
}
