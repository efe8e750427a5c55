package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/cluster/roster"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	pollTimeout = 500 * time.Millisecond
	// creationTimeout covers three polls and a synced write.
	creationTimeout     = 10 * time.Second
	minPollInterval     = 10 * time.Millisecond
	maxPollInterval     = 250 * time.Millisecond
	pollIntervalPerNode = 2 * time.Millisecond
	// quorumSize is the number of backend disks that together hold every acknowledged write.
	quorumSize = 2
	// maxListedNames limits the node names in one message.
	maxListedNames = 5
)

// ErrOtherCreation means that a disk holds the data of another creation of the cluster.
var ErrOtherCreation = errors.New("the disk belongs to another creation of the cluster")

// ErrExists means that a request for a creation found a node with the state of an earlier one.
var ErrExists = rpc.NewError("identity.exists", "the cluster already exists")

var errJoinFailed = errors.New("record the creation on the disk")

// Admission decides whether a backend server may serve from its disk (R24). Empty
// backend disks would answer that no key exists, and a new map would form on them.
type Admission struct {
	Endpoint rpc.Endpoint
	Store    Store
	// Name is this server's name.
	Name string
	// The other nodes of the configuration, by role. StatelessNodes holds the gateways and the metadata servers.
	BackendServers, StorageServers, StatelessNodes []rpc.Peer
	// Roster has the gateways and metadata servers that the configuration lacks. It may be nil.
	Roster *roster.Client
	// MayCreate has the effect of a standing RequestCreation. The caller keeps it on the disk, so a failed mount hides it.
	MayCreate bool
	// IsRecovered means that a recovery has named this disk, so that empty ones may join beside it alone.
	IsRecovered bool
	// ReportDelay receives the reason after each attempt that does not admit the server.
	ReportDelay func(reason error)

	// isMergeApproved lets an empty disk join when only one backend disk of the cluster remains.
	isMergeApproved atomic.Bool
}

// RequestCreation makes one attempt to begin a creation on the empty disks of backendServers.
func RequestCreation(endpoint rpc.Endpoint, backendServers []rpc.Peer) error {
	return RequestRestore(endpoint, backendServers, "")
}

// RequestRestore is RequestCreation for a creation whose disks record restorePoint.
func RequestRestore(endpoint rpc.Endpoint, backendServers []rpc.Peer, restorePoint string) error {
	first := slices.MinFunc(backendServers, func(left, right rpc.Peer) int { return strings.Compare(left.Name, right.Name) })
	if _, err := create.Call(endpoint, first, creationTimeout, &creationRequest{RestorePoint: restorePoint}); err != nil {
		return fmt.Errorf("%s: %w", first.Name, err)
	}
	return nil
}

// ApproveMerge lets the empty disk of backendServer join beside a single disk of the cluster. It lasts as long as that process.
func ApproveMerge(endpoint rpc.Endpoint, backendServer rpc.Peer) error {
	_, err := approveMerge.Call(endpoint, backendServer, pollTimeout, &rpc.Empty{})
	return err
}

// Wait returns nil once the server may start. An empty disk has joined a creation by then. Call it once.
func (a *Admission) Wait(ctx context.Context) error {
	runtime := a.Endpoint.Runtime
	joinLock := sched.NewSemaphore(runtime, 1)
	joinCreation := func(mayCreate bool, restorePoint string) error {
		backends := pollNodes(a.Endpoint, a.BackendServers)
		creation, isNew, err := a.chooseCreation(backends, mayCreate)
		if !isNew {
			restorePoint = backends.restorePoints[creation]
		}
		joinLock.Acquire(1, sched.Forever)
		defer joinLock.Release(1)
		if a.Store.GetDisk().Joined {
			return ErrExists
		} else if err != nil {
			return err
		} else if err := joinRestored(a.Store, creation, restorePoint, runtime.Random()); err != nil {
			return fmt.Errorf("%w: %w", errJoinFailed, err)
		} else if !isNew {
			return ErrExists
		}
		return nil
	}
	create.Handle(a.Endpoint, func(request *creationRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, joinCreation(true, request.RestorePoint)
	})
	approveMerge.Handle(a.Endpoint, func(*rpc.Empty) (*rpc.Empty, error) {
		a.isMergeApproved.Store(true)
		return &rpc.Empty{}, nil
	})
	wasEmpty := !a.Store.GetDisk().Joined
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		var err error
		if !wasEmpty {
			if err = a.checkUsedDisk(); err == nil || errors.Is(err, ErrOtherCreation) {
				return err
			}
		} else if err = joinCreation(a.MayCreate, ""); a.Store.GetDisk().Joined {
			return nil
		} else if errors.Is(err, errJoinFailed) {
			return err
		}
		a.ReportDelay(err)
		runtime.Sleep(GetPollInterval(attemptCount, len(a.BackendServers)+len(a.StorageServers)+len(a.StatelessNodes)))
	}
	return ctx.Err()
}

func (a *Admission) checkUsedDisk() error {
	backends := pollNodes(a.Endpoint, a.BackendServers)
	for _, peer := range a.BackendServers {
		if a.IsRecovered && len(backends.joined) == 0 && slices.Contains(backends.empty, peer.Name) {
			_ = ApproveMerge(a.Endpoint, peer) // The next poll repeats it.
		}
	}
	return checkCreation(a.Store.GetDisk().CreationID, backends)
}

// GetPollInterval returns the delay after the attempt with the index attemptCount. It doubles up to maxPollInterval. It also limits one waiting
// server to one call in each pollIntervalPerNode, so that the polls of all do not grow with the square of the cluster.
func GetPollInterval(attemptCount, nodeCount int) time.Duration {
	const maxDoublingCount = 16
	return max(min(minPollInterval<<min(attemptCount, maxDoublingCount), maxPollInterval), time.Duration(nodeCount)*pollIntervalPerNode)
}

// pollResult groups the names of the polled nodes by their answers.
type pollResult struct {
	joined, empty, silent []string
	// creations and positions are parallel to joined.
	creations []clustermap.CreationID
	positions []clustermap.Position
	// restorePoints has the Disk.RestorePoint of each of creations.
	restorePoints map[clustermap.CreationID]string
}

func pollNodes(endpoint rpc.Endpoint, peers []rpc.Peer) (result pollResult) {
	replies := make([]*membership, len(peers))
	result.restorePoints = map[clustermap.CreationID]string{}
	_ = sched.RunParallel(endpoint.Runtime, len(peers), len(peers), func(index int) error {
		replies[index], _ = getMembership.Call(endpoint, peers[index], pollTimeout, &rpc.Empty{})
		return nil
	})
	for index, reply := range replies {
		switch name := peers[index].Name; {
		case reply == nil:
			result.silent = append(result.silent, name)
		case reply.Joined:
			result.joined, result.creations = append(result.joined, name), append(result.creations, reply.CreationID)
			result.positions, result.restorePoints[reply.CreationID] = append(result.positions, reply.Position), reply.RestorePoint
		default:
			result.empty = append(result.empty, name)
		}
	}
	return result
}

func (r *pollResult) countMembers(creation clustermap.CreationID) (count int) {
	for _, other := range r.creations {
		if other == creation {
			count++
		}
	}
	return count
}

// findLargestCreation returns the creation that most nodes have joined, and their number.
func (r *pollResult) findLargestCreation() (largest clustermap.CreationID, memberCount int) {
	for _, creation := range r.creations {
		if count := r.countMembers(creation); count > memberCount {
			largest, memberCount = creation, count
		}
	}
	return largest, memberCount
}

// checkCreation admits a used disk if another backend disk confirms its creation, and no other creation has more.
func checkCreation(own clustermap.CreationID, backends pollResult) error {
	ownCount := 1 + backends.countMembers(own)
	if largest, count := backends.findLargestCreation(); count > ownCount {
		return fmt.Errorf("%w: it has creation ID %016x, and %d backend servers have %016x; mount the right disk, or empty data_dir", ErrOtherCreation, own, count, largest)
	}
	if ownCount < quorumSize {
		return fmt.Errorf("waiting for another backend server with a disk of this cluster (empty data_dir: %s; no answer: %s; another creation of the cluster: %s)",
			FormatNames(backends.empty), FormatNames(backends.silent), FormatNames(backends.joined))
	}
	return nil
}

// chooseCreation returns the creation that an empty disk may join: one that has kept two backend disks, or with mayCreate
// a new one while no node holds any state. Package replication then requires two used disks in each replica set.
func (a *Admission) chooseCreation(backends pollResult, mayCreate bool) (creation clustermap.CreationID, isNew bool, err error) {
	creation, memberCount := backends.findLargestCreation()
	if memberCount >= quorumSize || memberCount > 0 && a.isMergeApproved.Load() {
		return creation, false, nil
	}
	statelessNodes, isSettled := a.Roster.AddNodes(a.StatelessNodes)
	storage, stateless := pollNodes(a.Endpoint, a.StorageServers), pollNodes(a.Endpoint, statelessNodes)
	used := slices.Concat(storage.joined, stateless.joined)
	switch {
	case len(used) > 0 && memberCount == 0 && len(backends.silent) == 0:
		err = fmt.Errorf("the data_dir of every backend server is empty, but %w on %s; mount the backend disks and restart the backend servers. "+
			"To discard the cluster instead, stop every node and empty the data_dir of every storage server", ErrExists, FormatNames(used))
	case len(used) > 0:
		err = fmt.Errorf("%w, but data_dir is empty, and only %d of the %d backend servers that are needed to refill it have their data (empty data_dir: %s; no answer: %s); "+
			"start the others with their disks. If only one backend disk is left, run 'tenure merge-disks'",
			ErrExists, memberCount, quorumSize, FormatNames(backends.empty), FormatNames(backends.silent))
	case memberCount == 0 && !mayCreate:
		err = errors.New("data_dir is empty, and no node that answers has data; if the cluster is new, run 'tenure create', and otherwise mount the disks and restart the nodes")
	case !quorum.Tally{Count: len(storage.empty), Total: len(a.StorageServers)}.IsMajority():
		err = fmt.Errorf("data_dir is empty, so most storage servers must confirm that the cluster is new (no answer: %s)", FormatNames(storage.silent))
	case memberCount > 0:
		return creation, false, nil
	// Only the server with the lowest name draws the ID, so that all agree on it.
	case slices.ContainsFunc(a.BackendServers, func(peer rpc.Peer) bool { return peer.Name < a.Name }) || len(backends.silent) > 0:
		err = fmt.Errorf("the cluster is new, and waits for its backend servers (no answer: %s)", FormatNames(backends.silent))
	case !isSettled && !a.MayCreate: // The permit is as new as the cluster's ID, so no node can have state.
		err = roster.ErrUnsettled
	default:
		return clustermap.CreationID(max(1, a.Endpoint.Runtime.Random())), true, nil
	}
	return 0, false, err
}

// FormatNames lists the first few of names for a message.
func FormatNames(names []string) string {
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > maxListedNames:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}
