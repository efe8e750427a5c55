package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client/s3mock"
)

func TestPublishersPassACorrectStoreAndExposeDefects(t *testing.T) {
	for _, defect := range []s3mock.Defect{s3mock.DefectLostReply, s3mock.DefectIgnoredIfMatch, s3mock.DefectLostWrite, s3mock.DefectCorruptBody} {
		for _, rate := range []float64{0, 500} {
			t.Run(string(defect), func(t *testing.T) {
				options := getTestOptions(WorkloadManifests)
				options.PipelineDepth, options.Rate, options.Prefill = 8, rate, 0
				runUntil(t, options, func(options Options) *Report {
					server := s3mock.Start(t)
					server.SetDefect(defect)
					return requireRun(t, server.NewClient(t), options)
				}, func(report *Report) bool {
					if defect != s3mock.DefectLostReply {
						return report.Violations.Count > 0
					}
					require.NoError(t, report.GetError(), report.FormatText())
					return report.getOperation(operationReplace).Succeeded > 0 && report.getOperation(operationReplace).Refused > 0
				})
			})
		}
	}
}

func TestPipeliningRequiresTheManifestsWorkload(t *testing.T) {
	options := getTestOptions(WorkloadPublish)
	options.PipelineDepth = 8
	require.ErrorContains(t, options.validate(), "pipeline depth 8 requires the manifests workload")
}
