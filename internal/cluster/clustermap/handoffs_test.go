package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// handoffFixture has the members "a", "b" and "c" with the incarnations 1 to 3. "a" owns every shard.
type handoffFixture struct {
	t          *testing.T
	current    *Map
	now        time.Time
	isShutDown bool
}

func newHandoffFixture(t *testing.T) *handoffFixture {
	f := &handoffFixture{t: t, current: &Map{}, now: time.Unix(1000, 0)}
	f.publishMap(func(draft *Draft) {
		draft.Initialize(4)
		for index, name := range []string{"a", "b", "c"} {
			draft.AddMember(Node{Name: name}, IncarnationID(index+1))
		}
	})
	f.publishMap(func(draft *Draft) { draft.AssignShards([]IncarnationID{1}) })
	require.Empty(t, f.current.Handoffs)
	return f
}

// publishMap passes the change through a delta, as a new controller would receive it.
func (f *handoffFixture) publishMap(transition func(*Draft)) {
	draft := NewDraft(f.current)
	transition(draft)
	f.now = f.now.Add(time.Second)
	draft.RecordHandoffs(f.now, func(IncarnationID) bool { return f.isShutDown })
	next, err := f.current.ApplyDeltas(Deltas{ComputeDelta(f.current, &draft.Map)})
	require.NoError(f.t, err)
	require.Equal(f.t, draft.Handoffs, next.Handoffs)
	f.current = next
}

func (f *handoffFixture) moveShard(id ShardID, owner IncarnationID) {
	f.publishMap(func(draft *Draft) { draft.editShard(id).Owner = owner })
}

func (f *handoffFixture) requireLatest(kind HandoffKind, shardCount int, from []string, to ...string) {
	f.t.Helper()
	latest := f.current.Handoffs[len(f.current.Handoffs)-1]
	require.Equal(f.t, []any{kind, shardCount, from, to}, []any{latest.Kind, latest.ShardCount, latest.From, latest.To})
}

func TestTakeoverNamesOwnersThatALaterMapAssigns(t *testing.T) {
	f := newHandoffFixture(t)
	f.publishMap(func(draft *Draft) { draft.SealMember(1, 0, nil) })
	f.requireLatest(HandoffTakeover, 4, []string{"a"})
	f.publishMap(func(draft *Draft) { draft.AssignShards([]IncarnationID{2, 3}) })
	f.requireLatest(HandoffTakeover, 4, []string{"a"}, "b", "c")
	require.Len(t, f.current.Handoffs, 1)
	require.Empty(t, f.current.Handoffs[0].Unassigned)
}

func TestSealsAfterAShutdownFormOneRestart(t *testing.T) {
	f := newHandoffFixture(t)
	f.moveShard(0, 2)
	f.publishMap(func(draft *Draft) { draft.SetStopping(1) })
	f.publishMap(func(draft *Draft) { draft.SealMember(1, 0, nil) })
	f.isShutDown = true
	f.publishMap(func(draft *Draft) { draft.SealMember(2, 0, nil) })
	f.publishMap(func(draft *Draft) { draft.AssignShards([]IncarnationID{3}) })
	f.requireLatest(HandoffRestart, 4, []string{"a", "b"}, "c")
}

func TestStepsOfOneDrainFormOneHandoff(t *testing.T) {
	f := newHandoffFixture(t)
	f.publishMap(func(draft *Draft) { draft.SetDrained("a", true) })
	for id := range ShardID(4) {
		f.moveShard(id, IncarnationID(2+id%2))
	}
	f.requireLatest(HandoffDrain, 4, []string{"a"}, "b", "c")
	f.publishMap(func(draft *Draft) { draft.SetDrained("a", false) })
	f.moveShard(0, 1)
	f.moveShard(1, 1)
	f.requireLatest(HandoffRebalance, 2, []string{"b", "c"}, "a")
	f.publishMap(func(draft *Draft) { draft.SetDrained("a", true) })
	f.moveShard(0, 2)
	f.requireLatest(HandoffDrain, 1, []string{"a"}, "b")
}

func TestPlannedMovesDoNotDisplaceATakeover(t *testing.T) {
	f := newHandoffFixture(t)
	f.publishMap(func(draft *Draft) {
		draft.SealMember(1, 0, nil)
		draft.AssignShards([]IncarnationID{2})
	})
	for index := range 3 * maxPlannedMoveCount {
		f.now = f.now.Add(maxHandoffPause)
		f.moveShard(0, IncarnationID(3-index%2))
	}
	require.Len(t, f.current.Handoffs, 1+maxPlannedMoveCount)
	require.Equal(t, HandoffTakeover, f.current.Handoffs[0].Kind)
	require.EqualValues(t, 2+2*maxPlannedMoveCount, f.current.Handoffs[1].Number)
}
