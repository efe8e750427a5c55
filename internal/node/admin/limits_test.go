package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func TestStatusNamesEachLimitBeforeAndWhenItIsReached(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	for _, usage := range controllerrpc.MeasureLimits(&clustermap.Map{}, 0, 0) {
		description := limitDescriptions[usage.Name]
		require.NotEmpty(t, description.remedy, usage.Name)
		buildStatus := func(used int64) *Status {
			f.controller.Limits = []controllerrpc.LimitUsage{{Name: usage.Name, Used: used, Maximum: usage.Maximum}}
			return f.buildStatus()
		}
		require.Empty(t, buildStatus(usage.Maximum/2).Warnings)

		status := buildStatus(usage.Maximum * 9 / 10)
		require.True(t, status.Healthy)
		require.Len(t, status.Warnings, 1)
		require.Contains(t, status.Warnings[0], description.noun)

		status = buildStatus(usage.Maximum)
		require.Equal(t, KindLimitReached, status.ListProblems(CategoryCause)[0].Kind)
		require.Contains(t, status.FormatProblems(), description.noun)
		require.Equal(t, !status.IsClientAffected(), status.IsSettled(), "a rolling restart must not wait for a limit alone")
	}
}

func TestStatusBlamesTheVolumeLimitAndNotFreeSpace(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.current.StorageFull = true
	f.controller.Limits = []controllerrpc.LimitUsage{{Name: controllerrpc.LimitVolumes, Used: 60, Maximum: 60}}
	status := f.buildStatus()
	require.Equal(t, []ProblemKind{KindWritesUnavailable, KindLimitReached}, listKinds(status))
	require.Equal(t, "writes fail: the cluster has reached its limit of volumes", status.Problems[0].Message)
}
