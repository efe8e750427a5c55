package admin

import (
	"fmt"
	"slices"

	"tenure/internal/backend/placement"
	"tenure/internal/controller/controllerrpc"
)

const (
	// limitWarningPercent equals the threshold of the alert TenureLimitNear.
	limitWarningPercent = 80
	limitBackendServers = "backend_servers"
)

// Limit is how much of one limit the cluster uses.
type Limit struct {
	Name    string `json:"name"`
	Used    int64  `json:"used"`
	Maximum int64  `json:"maximum"`
}

type limitDescription struct{ noun, effect, remedy string }

var limitDescriptions = map[string]limitDescription{
	controllerrpc.LimitVolumes:       {"volumes", "writes get 507", "set volume_size to 'auto', and delete objects"},
	controllerrpc.LimitVolumeIDs:     {"volume IDs", "writes get 507", "migrate to a new cluster"},
	controllerrpc.LimitBuckets:       {"buckets", "no bucket can be created", "delete buckets"},
	controllerrpc.LimitBucketIDs:     {"bucket IDs", "no bucket can be created", "migrate to a new cluster"},
	controllerrpc.LimitAccessKeys:    {"access keys", "no access key can be created", "delete access keys"},
	controllerrpc.LimitRuleBytes:     {"bytes of rules and grants", "new rules and grants are refused", "delete some of them"},
	controllerrpc.LimitRecentChanges: {"recent changes of buckets, rules and keys", "more get 503", "find their sender in the controller's log"},
	controllerrpc.LimitAbsentBuckets: {"absent buckets that clients write to", "writes to further absent buckets get 503 instead of 404", "correct those clients"},
	controllerrpc.LimitDrainedNames:  {"drained names", "no server can be drained", "run 'tenure drain --cancel' for servers that were removed"},

	controllerrpc.LimitGateways:        {"gateways", "no gateway can join", "use fewer, larger machines"},
	controllerrpc.LimitMetadataServers: {"metadata servers", "no metadata server can join", "use fewer, larger machines"},
	controllerrpc.LimitStorageServers:  {"storage servers", "no storage server can join", "drain and remove small servers"},
	limitBackendServers:                {"backend servers, drained ones included", "no backend server can join", "reuse the names of drained servers"},
}

// ListLimits returns the limits that the controller has reported, and that of the backend's layout.
func ListLimits(reported []controllerrpc.LimitUsage, layout *placement.Placement) (limits []Limit) {
	for _, usage := range reported {
		limits = append(limits, Limit(usage))
	}
	return append(limits, Limit{Name: limitBackendServers, Used: int64(len(layout.Servers)), Maximum: placement.MaxServerCount})
}

func (l Limit) isReached() bool { return controllerrpc.LimitUsage(l).IsReached() }

// addLimitProblems adds a problem for each limit that is reached, and a warning for each that is near.
func (s *Status) addLimitProblems() {
	for _, limit := range s.Limits {
		description := limitDescriptions[limit.Name]
		if limit.isReached() {
			s.addProblem(KindLimitReached, nil, "the cluster has reached its limit of %d %s, so %s; %s",
				limit.Maximum, description.noun, description.effect, description.remedy)
		} else if percent := 100 * limit.Used / limit.Maximum; percent >= limitWarningPercent {
			s.Warnings = append(s.Warnings, fmt.Sprintf("the cluster uses %d%% of its limit of %d %s, at which %s; %s",
				percent, limit.Maximum, description.noun, description.effect, description.remedy))
		}
	}
}

// describeWriteLimit returns the limit that refuses the bodies of clients, or "".
func (s *Status) describeWriteLimit() string {
	index := slices.IndexFunc(s.Limits, func(limit Limit) bool {
		return limit.isReached() && (limit.Name == controllerrpc.LimitVolumes || limit.Name == controllerrpc.LimitVolumeIDs)
	})
	if index < 0 {
		return ""
	}
	return "the cluster has reached its limit of " + limitDescriptions[s.Limits[index].Name].noun
}
