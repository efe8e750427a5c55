package reports_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/tools/s3client"
)

// Those answers wait until the dead witnesses are waived.
func TestReportsOfAnswersThatNoWitnessesHaveProtected(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	metadata := f.scrape("metadata")
	deadNames := []string{"storage-1", "storage-2"}
	for _, name := range deadNames {
		f.FindProcess(name).Kill()
	}
	countStatuses := f.startRequests(5, s3client.Request{Method: http.MethodDelete, Key: "absent"})
	time.Sleep(500 * time.Millisecond)
	require.Equal(t, metadata["tenure_metadata_unprotected_answers_total"], f.scrape("metadata")["tenure_metadata_unprotected_answers_total"])
	waiver, err := f.GetAdminClient().PlanWaiver(deadNames)
	require.NoError(t, err)
	require.NoError(t, f.GetAdminClient().ApplyWaiver(waiver))
	require.Equal(t, map[int]int{http.StatusNoContent: 5}, countStatuses())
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
