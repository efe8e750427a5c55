package liveness_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/controller/liveness"
)

const (
	lease = 2 * time.Second
	now   = time.Minute
	// arbiterCount is the number of storage arbiters, and of member arbiters, in a deficit.
	arbiterCount = 5
)

// TestScenarios runs the scripts in testdata, whose README.md describes them. With the flag -rewrite, it replaces their expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		if strings.HasSuffix(path, ".txt") {
			datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string { return parseScenario(t, data).runCommand(data) })
		}
	})
}

type scenario struct {
	t        *testing.T
	current  *clustermap.Map
	snapshot *liveness.Snapshot
}

func (s *scenario) parseInteger(text string) int {
	value, err := strconv.Atoi(text)
	require.NoError(s.t, err)
	return value
}

// parseDeficit reads the reach that arguments describe: a gateway or none, and the numbers of storage and member arbiters.
func (s *scenario) parseDeficit(arguments []string) clustermap.Deficit {
	storage, members := s.parseInteger(arguments[1]), s.parseInteger(arguments[2])
	return clustermap.NewDeficit(arguments[0] == "gateway", quorum.Tally{Count: storage, Total: arbiterCount}, quorum.Tally{Count: members, Total: arbiterCount})
}

func (s *scenario) findMember(name string) clustermap.IncarnationID {
	if member := s.current.FindMemberByName(name); member != nil {
		return member.Incarnation
	}
	return 0
}

func parseScenario(t *testing.T, data *datadriven.TestData) *scenario {
	s := &scenario{t: t, current: &clustermap.Map{Version: 1}, snapshot: &liveness.Snapshot{
		Timing: liveness.Timing{Lease: lease}, Rows: map[clustermap.IncarnationID]liveness.Row{},
		Gateways: liveness.GatewayReports{UnreachableCounts: map[clustermap.IncarnationID]int{}},
	}}
	for line := range strings.Lines(data.Input) {
		fields := strings.Fields(line)
		if prefix, count, isGroup := strings.Cut(fields[0], "*"); isGroup {
			for index := range s.parseInteger(count) {
				s.addMember(fmt.Sprintf("%s%02d", prefix, index), fields[1:])
			}
		} else {
			s.addMember(fields[0], fields[1:])
		}
	}
	s.snapshot.Self = s.current.Controller
	for _, argument := range data.CmdArgs {
		switch argument.Key {
		case "self":
			s.snapshot.Self = s.findMember(argument.Vals[0])
		case "gateways":
			s.snapshot.Gateways.GatewayCount = s.parseInteger(argument.Vals[0])
		case "reach":
			deficit := s.parseDeficit(argument.Vals)
			s.snapshot.Reach = liveness.Reach{IsMeasured: true, ProvenDeficit: deficit, PossibleDeficit: deficit, StorageHostCount: s.parseInteger(argument.Vals[1])}
		case "published":
			s.current.ControllerDeficit = s.parseDeficit(argument.Vals)
		case "just-published":
			s.snapshot.DeficitPublishedAt = now - lease + 1
		case "starting":
			s.snapshot.AssignAt = now + 1
		case "free":
			s.current.Shards = append(s.current.Shards, make([]clustermap.Shard, s.parseInteger(argument.Vals[0]))...)
		case "sealed":
			sealed := clustermap.Shard{Source: clustermap.Source{Kind: clustermap.SourceLog}}
			s.current.Shards = append(s.current.Shards, slices.Repeat([]clustermap.Shard{sealed}, s.parseInteger(argument.Vals[0]))...)
		case "cluster-seconds":
			s.current.ClusterTime = s.current.ClusterTime.Add(time.Duration(s.parseInteger(argument.Vals[0])) * time.Second)
		case "takeovers":
			for index := range s.parseInteger(argument.Vals[0]) {
				s.current.Shards[index].Source.Incarnation = clustermap.IncarnationID(1000 + index)
			}
		default:
			require.Equal(t, "member", argument.Key, "unknown argument")
		}
	}
	return s
}

func (s *scenario) addMember(name string, attributes []string) {
	id := clustermap.IncarnationID(len(s.current.Members) + 1)
	member := clustermap.Member{Node: clustermap.Node{Name: name, Address: name, Host: name}, Incarnation: id}
	row, shardCount, isReleasing := liveness.Row{State: liveness.StateResponsive}, 1, false
	flags := map[string]*bool{
		"draining": &member.Draining, "isolated": &member.Isolated, "slow": &member.Slow, "dedicated": &member.Dedicated,
		"suspected": &row.IsSuspected, "probation": &row.IsOnProbation, "releasing": &isReleasing, "clients": &row.HasClients,
	}
	setters := map[string]func(value string){
		"controller": func(string) { s.current.Controller = id },
		"planner":    func(string) { s.current.Planner = id },
		"was-slow":   func(string) { member.SlowCount = 1 },
		"host":       func(value string) { member.Host = value },
		"zone":       func(value string) { member.Zone = value },
		"shards":     func(value string) { shardCount = s.parseInteger(value) },
		"reports":    func(value string) { s.snapshot.Gateways.UnreachableCounts[id] = s.parseInteger(value) },
		"reach":      func(value string) { row.Deficit = s.parseDeficit(strings.Split(value, ",")) },
	}
	for state := range liveness.StateSealing + 1 {
		setters[state.String()] = func(string) { row.State = state }
	}
	for _, attribute := range attributes {
		if key, value, _ := strings.Cut(attribute, "="); flags[key] != nil {
			*flags[key] = true
		} else {
			require.Contains(s.t, setters, key)
			setters[key](value)
		}
	}
	s.current.Members, s.snapshot.Rows[id] = append(s.current.Members, member), row
	shard := clustermap.Shard{Owner: id, Releasing: isReleasing, Source: clustermap.Source{Kind: clustermap.SourceOpened}}
	s.current.Shards = append(s.current.Shards, slices.Repeat([]clustermap.Shard{shard}, shardCount)...)
}

// formatMembers abbreviates a long list to its length.
func (s *scenario) formatMembers(members ...clustermap.IncarnationID) string {
	if len(members) > 6 {
		return fmt.Sprint(len(members), " members")
	}
	var names []string
	for _, member := range members {
		if member != 0 {
			names = append(names, s.current.FindMember(member).Name)
		}
	}
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, " ")
}

func (s *scenario) formatTransition(transition liveness.Transition) string {
	name := [...]string{"deficit", "isolate", "reconnect", "dedicate", "undedicate", "planner", "assign", "balance", "resign", "seal"}[transition.Kind]
	switch transition.Kind {
	case liveness.SetDeficit:
		return fmt.Sprint(name, " ", transition.Deficit)
	case liveness.AssignShards, liveness.BalanceShards:
		return name + " " + s.formatMembers(transition.Targets...)
	case liveness.Resign:
		return name + ": " + transition.Reason
	case liveness.Seal:
		return name + " " + s.formatMembers(transition.Member) + ": " + transition.Reason
	}
	return name + " " + s.formatMembers(transition.Member)
}

func (s *scenario) runCommand(data *datadriven.TestData) string {
	var lines []string
	switch data.Cmd {
	case "plan":
		for _, transition := range liveness.Plan(s.current, s.snapshot, now) {
			lines = append(lines, s.formatTransition(transition))
		}
	case "campaign":
		node := clustermap.Node{Name: "outsider"}
		if self := s.current.FindMember(s.snapshot.Self); self != nil {
			node = self.Node
		}
		if reason := liveness.FindReasonToCampaign(s.current, s.snapshot, node); reason != "" {
			lines = append(lines, "yes: "+reason)
		}
	case "successors":
		var name string
		data.ScanArgs(s.t, "member", &name)
		successors := liveness.PredictSuccessors(s.current, s.snapshot, s.findMember(name))
		for _, successor := range slices.Sorted(maps.Keys(successors)) {
			lines = append(lines, fmt.Sprint(s.formatMembers(successor), " ", successors[successor]))
		}
	case "ranks":
		for _, member := range s.current.Members {
			if member.Incarnation != s.current.Controller {
				lines = append(lines, fmt.Sprint(member.Name, " ", liveness.RankCandidate(s.current, member.Name)))
			}
		}
	default:
		s.t.Fatalf("unknown command %q", data.Cmd)
	}
	if len(lines) == 0 {
		return "nothing"
	}
	return strings.Join(lines, "\n")
}
