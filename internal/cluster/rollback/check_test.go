package rollback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
)

var testSet = backendrpc.ReplicaSet{0, 1, 2}

// newObservation describes a quorum of the boots at positions 0 and 1.
func newObservation(bootIDs backendrpc.BootIDs, commitCount uint64) backendrpc.Observation {
	observation := backendrpc.Observation{Set: testSet, OmittedPosition: 2, BootIDs: bootIDs, Epoch: 1}
	observation.CommitCounts[0][backend.ClassLog], observation.CommitCounts[1][backend.ClassLog] = commitCount, commitCount
	return observation
}

// newReplica returns a boot on a disk that holds commitCount commits of boot 2 at position 0.
func newReplica(position int, bootID, commitCount uint64, waivedNames ...string) backendclient.ReplicaState {
	replica := backendclient.ReplicaState{ServerName: fmt.Sprint("backend-", position), Set: testSet, Position: position, FirstEpoch: 1}
	replica.BootID, replica.WaivedWitnesses = bootID, waivedNames
	replica.Lineage.AddBoot(0, backendrpc.BootProgress{BootID: 2, CommitCounts: newObservation(backendrpc.BootIDs{}, commitCount).CommitCounts[0]})
	return replica
}

// newEvidence has one witness on the host that each character of hosts names. Witness N is named N, and has answered if answeringNames has that digit.
func newEvidence(hosts, answeringNames string) *Evidence {
	evidence := &Evidence{WitnessLists: make([][]clustermap.Node, 1)}
	for index, host := range hosts {
		evidence.WitnessLists[0] = append(evidence.WitnessLists[0], clustermap.Node{Name: fmt.Sprint(index), Host: string(host)})
	}
	for _, name := range strings.Split(answeringNames, "") {
		evidence.Records = append(evidence.Records, Record{NodeName: name, Source: SourceStorage})
	}
	return evidence
}

// newMemberRecord returns the record of a metadata server that has used the boots 2 and 4, beside boot 6.
func newMemberRecord(source Source) Record {
	return Record{Source: source, Observations: []backendrpc.Observation{newObservation(backendrpc.BootIDs{2, 4, 6}, 1)}}
}

func newLocal(replicas ...backendclient.ReplicaState) *Local {
	local := &Local{Map: &clustermap.Map{}}
	local.SetReplicas(replicas...)
	return local
}

func TestStartNeedsHalfOfTheWitnessesUnlessTheSilentOnesShareAHost(t *testing.T) {
	for _, test := range []struct {
		witnessCount      int
		silentHosts       string
		hasMetadataServer bool
		mayStart          bool
	}{
		{0, "", false, true}, {2, "a", false, true}, {2, "ab", false, false}, {3, "a", false, true}, {3, "ab", false, false}, {3, "abc", true, true},
		{4, "ab", false, true}, {4, "abc", false, false}, {5, "ab", false, true}, {5, "aaa", false, true}, {5, "aab", false, false},
	} {
		evidence := newEvidence((test.silentHosts + "vwxyz")[:test.witnessCount], "01234"[len(test.silentHosts):test.witnessCount])
		if test.hasMetadataServer {
			evidence.Records = append(evidence.Records, newMemberRecord(SourceVerifier))
		}
		assert.Equal(t, test.mayStart, CheckHistory(newLocal(newReplica(0, 2, 1), newReplica(1, 4, 1)), evidence).Err == nil, "%+v", test)
	}
}

// No witness answers, and every disk holds what the other metadata server has seen.
func TestRunningMetadataServerConfirmsOnlyTheBootsThatItHasUsed(t *testing.T) {
	for _, test := range []struct {
		bootIDs  backendrpc.BootIDs // A boot ID of 0 is not under check.
		source   Source
		expected Kind
	}{
		{backendrpc.BootIDs{2, 4, 0}, SourceVerifier, KindCurrent}, {backendrpc.BootIDs{0, 4, 6}, SourceVerifier, KindCurrent},
		{backendrpc.BootIDs{8, 0, 6}, SourceVerifier, KindUnconfirmed}, {backendrpc.BootIDs{8, 8, 0}, SourceVerifier, KindUnconfirmed},
		{backendrpc.BootIDs{2, 8, 0}, SourceVerifier, KindUnconfirmed}, {backendrpc.BootIDs{2, 0, 0}, SourceVerifier, KindCurrent},
		{backendrpc.BootIDs{0, 0, 6}, SourceVerifier, KindUnconfirmed}, {backendrpc.BootIDs{}, SourceVerifier, KindUnconfirmed},
		{backendrpc.BootIDs{2, 4, 0}, SourceOther, KindUnconfirmed},
	} {
		local, evidence := newLocal(), newEvidence("abc", "")
		evidence.Records = []Record{newMemberRecord(test.source)}
		for position, bootID := range test.bootIDs {
			if bootID != 0 {
				local.Replicas = append(local.Replicas, newReplica(position, bootID, 1))
			}
		}
		assert.Equal(t, test.expected, CheckHistory(local, evidence).Kind, "%+v", test)
	}
}

func TestGatewayNeedsAMetadataServerBesideTheWitnesses(t *testing.T) {
	local, evidence := newLocal(newReplica(0, 8, 1)), newEvidence("abc", "012")
	local.NeedsMetadataServer = true
	require.ErrorIs(t, CheckHistory(local, evidence).Err, errNoMetadataServer)
	evidence.Records = append(evidence.Records, newMemberRecord(SourceVerifier))
	require.NoError(t, CheckHistory(local, evidence).Err)
}

func TestWaiverCountsOnlyForSilentWitnessesThatEveryBootNames(t *testing.T) {
	for _, test := range []struct {
		answeringNames, leftWaiver, rightWaiver string
		expected                                Kind
	}{
		{"34", "", "", KindUnconfirmed}, {"34", "012", "012", KindWaived}, {"34", "0", "0", KindWaived}, {"234", "012", "012", KindCurrent},
		{"34", "012", "", KindUnconfirmed}, {"34", "", "012", KindUnconfirmed}, {"34", "0", "1", KindUnconfirmed}, {"34", "34", "34", KindUnconfirmed},
		{"", "012", "012", KindUnconfirmed}, {"", "01234", "01234", KindWaived}, {"4", "014", "014", KindUnconfirmed}, {"34", "03", "03", KindWaived},
	} {
		local := newLocal(newReplica(0, 8, 1, strings.Split(test.leftWaiver, "")...), newReplica(1, 8, 1, strings.Split(test.rightWaiver, "")...))
		assert.Equal(t, test.expected, CheckHistory(local, newEvidence("abcde", test.answeringNames)).Kind, "%+v", test)
	}
	require.ErrorContains(t, CheckHistory(newLocal(), newEvidence("abcde", "34")).Err, "no backend disk was rolled back, run 'tenure witness waive 0 1 2'")
}

// Every subset of the witnesses answers and is waived in turn. Witness 0 has recorded the second commit.
func TestNoWaiverOverridesAWitnessThatAnswers(t *testing.T) {
	const names = "01234"
	selectNames := func(mask int) (selected []string) {
		for index := range names {
			if mask&(1<<index) != 0 {
				selected = append(selected, names[index:index+1])
			}
		}
		return selected
	}
	for answeringMask := 1; answeringMask < 1<<len(names); answeringMask += 2 {
		for waivedMask := range 1 << len(names) {
			evidence := newEvidence("abcde", strings.Join(selectNames(answeringMask), ""))
			evidence.Records[0].Observations = []backendrpc.Observation{newObservation(backendrpc.BootIDs{2, 4, 6}, 2)}
			verdict := CheckHistory(newLocal(newReplica(0, 8, 1, selectNames(waivedMask)...)), evidence)
			require.Equal(t, KindRolledBack, verdict.Kind, "answeringMask=%b waivedMask=%b", answeringMask, waivedMask)
			require.ErrorIs(t, verdict.Err, backendclient.ErrRolledBack)
			require.NotEqual(t, KindRolledBack, CheckHistory(newLocal(newReplica(0, 8, 2)), evidence).Kind)
		}
	}
}

func TestMetadataServerStartsUnlessItsWitnessesContradictTheBackend(t *testing.T) {
	published := &clustermap.Map{CreationID: 1, Version: 20, Terms: []clustermap.Term{{ID: 1}, {ID: 2, BaseVersion: 10}}, RefusedTerms: []clustermap.TermID{7}}
	positions := map[rune]clustermap.Position{
		'=': {Version: 20, TermID: 2}, '<': {Version: 10, TermID: 1}, '>': {Version: 30, TermID: 2}, 'h': {Version: 15, TermID: 1},
		// These are ahead of the map, in a term that has ended in it, that it has refused, and that it does not know.
		'e': {Version: 30, TermID: 1}, 'r': {Version: 30, TermID: 7}, 'u': {Version: 30, TermID: 8},
		// This one is of another creation.
		'c': {Version: 90, TermID: 9},
	}
	const started = "returned <nil>"
	for _, test := range []struct {
		// In storage, "_" is an empty disk and "-" a silent server.
		storage        string
		runningVersion clustermap.Version
		expected       string
	}{
		{"=<", 0, started}, {"==c", 0, started}, {"=c", 0, started}, {"==h", 0, started}, {"==e", 0, started}, {"==r", 0, started},
		{"==>", 0, "storage-2 has used version 30"}, {"==u", 0, "storage-2 has used version 30"}, {"==", 21, "running has used version 21"},
		{"er=", 0, "another history: storage-0, storage-1"}, {"hh<", 0, "another history: storage-0, storage-1"},
		{"cc", 0, "another creation of the cluster: storage-0, storage-1"},
		{"_-", 0, "waiting for a storage server"}, {"__-", 0, started}, {"=--", 0, started},
	} {
		evidence := &Evidence{Disks: &identity.Positions{}}
		for index, state := range test.storage {
			switch disk := (identity.NodePosition{Name: fmt.Sprint("storage-", index), CreationID: 1, Position: positions[state]}); state {
			case '_':
				evidence.Disks.EmptyNames = append(evidence.Disks.EmptyNames, disk.Name)
			case '-':
				evidence.Disks.SilentNames = append(evidence.Disks.SilentNames, disk.Name)
			case 'c':
				disk.CreationID = 2
				fallthrough
			default:
				evidence.Disks.Joined = append(evidence.Disks.Joined, disk)
			}
		}
		if test.runningVersion > 0 {
			evidence.Members = []identity.NodePosition{{Name: "running", Position: clustermap.Position{Version: test.runningVersion}}}
		}
		verdict := CheckHistory(&Local{Map: published, ProposedVersion: published.Version}, evidence)
		assert.Contains(t, fmt.Sprint("returned ", verdict.Err), test.expected, "%+v", test)
	}
}
