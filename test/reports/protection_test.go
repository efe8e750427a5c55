package reports_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/tools/s3client"
)

func TestReportsOfAnswersThatNoWitnessesHaveProtected(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	metadata := f.scrape("metadata")
	for _, name := range []string{"storage-1", "storage-2"} {
		f.FindProcess(name).Kill()
	}
	require.Equal(t, map[int]int{http.StatusNoContent: 5}, f.startRequests(5, s3client.Request{Method: http.MethodDelete, Key: "absent"})())
	f.requireIncrease("metadata", metadata, bounds{"tenure_metadata_unprotected_answers_total": expectAtLeast(5)})
	require.GreaterOrEqual(t, f.GetAdminClient().ReadStatus().FindNode("metadata-1").Metadata.UnprotectedAnswers, uint64(5))
}

// A late copy causes a round too, so a busy machine may need several attempts.
func TestMostCommitsOfABusyOwnerNeedNoRound(t *testing.T) {
	const requestCount = 100
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	require.Eventually(t, func() bool {
		before := f.scrape("metadata")
		for range requestCount {
			f.startRequests(1, s3client.Request{Method: http.MethodDelete, Key: "absent"})()
		}
		after := f.scrape("metadata")
		getIncrease := func(name string) float64 { return after[name] - before[name] }
		return getIncrease("tenure_metadata_witness_rounds_total") < requestCount/2 && getIncrease("tenure_metadata_log_batches_total") >= requestCount &&
			getIncrease("tenure_metadata_unprotected_answers_total") == 0
	}, time.Minute, time.Millisecond)
}
