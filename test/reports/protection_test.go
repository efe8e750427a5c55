package reports_test

import (
	"net/http"
	"testing"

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
}
