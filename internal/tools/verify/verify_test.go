package verify_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client/s3mock"
	"tenure/internal/tools/verify"
)

func getTestOptions() verify.Options {
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 2, 1e6
	return options
}

// runVerifier runs until the store has given answerCount answers.
func runVerifier(t *testing.T, defect s3mock.Defect, options verify.Options, answerCount int) *verify.Report {
	server := s3mock.Start(t)
	server.SetDefect(defect)
	verifier, err := verify.Start(t.Context(), server.NewClient(t), options)
	require.NoError(t, err)
	verifier.RecordEvent("<start>")
	require.Eventually(t, func() bool { return verifier.GetAnswerCount() >= answerCount }, 2*time.Minute, time.Millisecond)
	return verifier.Finish(t.Context())
}

func getBrokenPromises(report *verify.Report) (promises []history.Promise) {
	for _, violation := range report.History.Violations {
		promises = append(promises, violation.Promise)
	}
	return promises
}

func TestCorrectStorePassesDespiteLostReplies(t *testing.T) {
	report := runVerifier(t, s3mock.DefectLostReply, getTestOptions(), 8000)
	require.NoError(t, report.GetError())
	require.Zero(t, report.History.Counts.UnknownWrites)
	require.Equal(t, verify.ResultNotTested, report.Verdicts[0].Result)
	for _, verdict := range report.Verdicts[1:] {
		require.Equal(t, verify.ResultKept, verdict.Result, verdict.Omissions)
	}
	page, err := report.FormatHTML()
	require.NoError(t, err)
	require.Contains(t, string(page), "&lt;start&gt;")
	require.Contains(t, string(page), `src="data:image/svg`)
}

func TestEachDefectBreaksItsPromise(t *testing.T) {
	for defect, expected := range map[s3mock.Defect][]history.Promise{
		s3mock.DefectIgnoredIfAbsent:    {history.PromiseTotalOrder},
		s3mock.DefectIgnoredIfMatch:     {history.PromiseTotalOrder},
		s3mock.DefectFalseRefusal:       {history.PromiseTotalOrder},
		s3mock.DefectLostWrite:          {history.PromiseDurability, history.PromiseFreshReads},
		s3mock.DefectCorruptBody:        {history.PromiseDurability, history.PromiseFreshReads},
		s3mock.DefectStaleRead:          {history.PromiseFreshReads},
		s3mock.DefectIncompleteListing:  {history.PromiseDurability, history.PromiseFreshReads},
		s3mock.DefectWrongListedSize:    {history.PromiseFreshReads},
		s3mock.DefectWrongHeadSize:      {history.PromiseFreshReads},
		s3mock.DefectForgottenRequestID: {history.PromiseExactlyOnce},

		s3mock.DefectUnconditionalCopy:        {history.PromiseTotalOrder},
		s3mock.DefectUnconditionalCompletion:  {history.PromiseTotalOrder},
		s3mock.DefectUnconditionalBatchDelete: {history.PromiseTotalOrder, history.PromiseFreshReads, history.PromiseDurability},
		s3mock.DefectRepeatedPatch:            {history.PromiseExactlyOnce},
		s3mock.DefectStalePatch:               {history.PromiseTotalOrder, history.PromiseFreshReads},
		s3mock.DefectStaleSelfCopy:            {history.PromiseTotalOrder, history.PromiseFreshReads},
	} {
		t.Run(string(defect), func(t *testing.T) {
			report := runVerifier(t, defect, getTestOptions(), 2000)
			require.Error(t, report.GetError())
			broken := getBrokenPromises(report)
			require.True(t, slices.ContainsFunc(expected, func(promise history.Promise) bool { return slices.Contains(broken, promise) }), broken)
			require.Contains(t, report.FormatText(), "VIOLATED")
		})
	}
}

func TestStoreWithoutRequestIDsIsNotTestedForReplays(t *testing.T) {
	options := getTestOptions()
	options.IgnoresRequestIDs = true
	report := runVerifier(t, s3mock.DefectForgottenRequestID, options, 2000)
	require.NoError(t, report.GetError())
	require.Equal(t, "not tested", report.Verdicts[3].Result)
}

func TestSkippedFeaturesAreReportedAsNotTested(t *testing.T) {
	options := getTestOptions()
	options.SkippedFeatures = []string{"multipart", "limits"}
	report := runVerifier(t, s3mock.DefectUnconditionalCompletion, options, 2000)
	require.NoError(t, report.GetError())
	require.Equal(t, verify.ResultPartlyTested, report.Verdicts[1].Result)
	require.Contains(t, report.FormatText(), "not tested: CompleteMultipartUpload with If-None-Match")
	require.Contains(t, report.FormatText(), "not tested: keys and metadata of the maximum size")

	options.SkippedFeatures = []string{"copies"}
	_, err := verify.Start(t.Context(), nil, options)
	require.ErrorContains(t, err, `cannot skip "copies"`)
}

func TestTruncatedMetadataIsAnInvalidResponse(t *testing.T) {
	require.ErrorContains(t, runVerifier(t, s3mock.DefectTruncatedMetadata, getTestOptions(), 2000).GetError(), "x-amz-meta-verify")
}

func TestTooLittleTrafficFails(t *testing.T) {
	options := getTestOptions()
	options.Rate = 0.001
	require.Equal(t, []history.Promise{history.InsufficientTraffic}, getBrokenPromises(runVerifier(t, s3mock.DefectNone, options, 1)))
}

func TestOutageAboveLimitBreaksAvailability(t *testing.T) {
	options := getTestOptions()
	options.History.MaxOutage = 10 * time.Millisecond
	// A retry after a lost reply takes at least 20 ms.
	require.Contains(t, getBrokenPromises(runVerifier(t, s3mock.DefectLostReply, options, 1000)), history.PromiseAvailability)
}

func TestMissingCopyBreaksDurability(t *testing.T) {
	options := getTestOptions()
	options.CheckCopies = func(string, string) error { return errors.New("one copy is missing") }
	require.Equal(t, []history.Promise{history.PromiseDurability}, getBrokenPromises(runVerifier(t, s3mock.DefectNone, options, 2000)))
}
