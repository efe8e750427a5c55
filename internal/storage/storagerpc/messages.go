// Package storagerpc declares the calls that a storage server answers.
package storagerpc

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple AppendRequest AppendReply ReadRequest ReadReply VolumeStatus
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.BootID with:uint64
//msgp:limit arrays:1048576

// MaxRecordCount limits the records of one append or read.
const MaxRecordCount = 2048

// ReadLeaseDuration is how long one RenewReadLeases call delays a deletion.
const ReadLeaseDuration = 10 * time.Second

// MaxReadLeaseDuration replaces ReadLeaseDuration for a Holder that neither renews nor releases its lease, while the server has space.
// The server cannot tell a paused gateway from a dead one. Few clients wait longer for a stalled download.
const MaxReadLeaseDuration = 5 * time.Minute

// The methods. Each is idempotent.
var (
	// Append stores records at an explicit address, and replies after they are synced.
	Append = rpc.NewMethod[AppendRequest, AppendReply]("storage.append", rpc.LaneData)
	// Read returns consecutive records.
	Read = rpc.NewMethod[ReadRequest, ReadReply]("storage.read", rpc.LaneData)
	// AcquirePermit replies once the server has bandwidth for one large append or read. ReleasePermit ends that.
	// After ErrPermitQueued, a call with the same ID keeps the position in the queue.
	// They only keep senders from saturating a slow server together, and no append or read needs them.
	AcquirePermit = rpc.NewMethod[PermitRequest, rpc.Empty]("storage.acquire_permit", rpc.LaneInteractive)
	ReleasePermit = rpc.NewMethod[PermitRelease, rpc.Empty]("storage.release_permit", rpc.LaneInteractive)
	// GetStatus reports space and volume states from memory.
	GetStatus = rpc.NewMethod[StatusRequest, Status]("storage.get_status", rpc.LaneLiveness)
	// ProbeDisk succeeds once a write that starts after the call has been synced and read back.
	ProbeDisk = rpc.NewMethod[rpc.Empty, rpc.Empty]("storage.probe_disk", rpc.LaneInteractive)
	// ProbeLink discards its attachment, and replies at once. Its latency shows the bandwidth to the server.
	ProbeLink = rpc.NewMethod[LinkProbe, rpc.Empty]("storage.probe_link", rpc.LaneData)
	// RenewReadLeases keeps replicas readable for ReadLeaseDuration, even if a map drops their volumes.
	RenewReadLeases = rpc.NewMethod[ReadLeaseRequest, rpc.Empty]("storage.renew_read_leases", rpc.LaneInteractive)
	// Seal makes a replica refuse appends permanently, and returns its contents.
	Seal = rpc.NewMethod[SealRequest, SealReply]("storage.seal", rpc.LaneBackground)
	// Restore adds the valid ones of the records to a sealed replica, and replies after they are synced.
	Restore = rpc.NewMethod[AppendRequest, rpc.Empty]("storage.restore", rpc.LaneBackground)
	// Copy starts the copy of a sealed volume to the called server, or returns its result. It
	// returns the error of a failed attempt once; the next call starts another.
	Copy = rpc.NewMethod[CopyRequest, CopyReply]("storage.copy", rpc.LaneInteractive)
)

// Errors that a storage server reports.
var (
	ErrNotReady      = rpc.NewError("storage.not_ready", "the storage server has not loaded the map or the volume yet")
	ErrUnknownVolume = rpc.NewError("storage.unknown_volume", "the storage server holds no replica of the volume")
	ErrSealed        = rpc.NewError("storage.sealed", "the volume accepts no more appends")
	ErrDiskFull      = rpc.NewError("storage.disk_full", "the storage server's disk is full")
	ErrDamaged       = rpc.NewError("storage.damaged", "a record is missing or fails its checksum")
	ErrLost          = rpc.NewError("storage.lost", "a record is missing, and every other server that may hold it is declared lost")
	ErrNoSource      = rpc.NewError("storage.no_source", "a server that may hold records of the volume cannot be read")
	ErrStaleCopy     = rpc.NewError("storage.stale_copy", "the volume is open, removed or changed since the copy was requested")
	ErrPermitQueued  = rpc.NewError("storage.permit_queued", "the storage server completes other transfers, and the permit is still queued")
	ErrPermitRefused = rpc.NewError("storage.permit_refused", "the storage server has no bandwidth for another upload")
	ErrBadRequest    = rpc.NewError("storage.bad_request", "the request is malformed")
)

// AppendRequest carries whole records as its attachment.
type AppendRequest struct {
	rpc.Attachment `msg:"-"`
	rpc.Deadline   `msg:"-"`
	Address        record.Address
	// MapVersion is the version of a map that lists the volume.
	MapVersion clustermap.Version
	// MayUseHeadroom is set for relocation, which must succeed on a full server.
	MayUseHeadroom bool
}

// AppendReply tells the gateway the server's map version, so that it learns of new volumes early.
type AppendReply struct {
	MapVersion clustermap.Version
	// HasPermitWaiters is set while many others wait for permits in this direction, so that a caller that uses permits should continue to.
	HasPermitWaiters bool
}

// LinkProbe carries arbitrary bytes as its attachment.
type LinkProbe struct {
	rpc.Attachment `msg:"-"`
}

// ReadRequest selects RecordCount records, starting at Address.
type ReadRequest struct {
	rpc.Deadline `msg:"-"`
	Address      record.Address
	RecordCount  int64
	// Unverified returns the bytes on disk, with zeros for missing and unreadable records, instead of an error.
	Unverified bool
}

// ReadReply carries the records as its attachment.
type ReadReply struct {
	rpc.Attachment `msg:"-"`
	// Unreadable is set if the disk failed to read some records of an Unverified read.
	Unreadable bool
	// HasPermitWaiters is as in AppendReply.
	HasPermitWaiters bool
}

// PermitRequest asks for the bandwidth to append RecordCount records, or to read them if IsRead is set.
// ID is random for each permit, and ClientID for each client.
type PermitRequest struct {
	rpc.Deadline `msg:"-"`
	ID, ClientID uint64
	IsRead       bool
	RecordCount  int64
	// IsFirst marks the first chunk of an upload, which may get ErrPermitRefused. That takes longer if IsPart is set.
	IsFirst, IsPart bool
	// The server serves each AccessKey in turn, and each Bucket within it.
	AccessKey, Bucket string
}

// PermitRelease ends the permit with ID. IsCompleted is set if its transfer has succeeded.
type PermitRelease struct {
	ID          uint64
	IsCompleted bool
	IsRead      bool
}

// ReadLeaseRequest names the volumes that downloads in progress have yet to read.
type ReadLeaseRequest struct {
	Volumes []clustermap.VolumeID
	// Holder is the name of the calling gateway, or empty. Released lists the volumes that its downloads no longer need.
	Holder   string
	Released []clustermap.VolumeID
}

// StatusRequest selects the volumes that a Status lists.
type StatusRequest struct {
	// MapVersion makes a server with an older map refresh it in the background.
	MapVersion clustermap.Version
	// AllVolumes includes the volumes that are sealed in the map, caught up and undamaged, if their ChangedAt is at least ChangedSince.
	AllVolumes   bool
	ChangedSince clustermap.Version
}

// Status is the state of one storage server.
type Status struct {
	BootID clustermap.BootID
	// Sequence orders the statuses of one boot.
	Sequence uint64
	// Ready is set once the server has read a map that lists BootID, and sealed the volumes in it.
	Ready bool
	// Stopping is set while the process waits for its open volumes to be replaced, before it exits.
	Stopping   bool `msg:",omitempty"`
	MapVersion clustermap.Version
	// CapacityBytes is the size of the disk, and FreeBytes what remains of it above the reserve.
	CapacityBytes int64
	FreeBytes     int64
	// HeadroomBytes is the space beyond FreeBytes that only relocation may use.
	HeadroomBytes int64
	// RepairHeadroomBytes is the part of HeadroomBytes that repair may use too.
	RepairHeadroomBytes int64
	// RefillBytes is the space beyond both that is reserved for the records which the server has yet to fetch.
	RefillBytes int64
	// UsedBytes is the sum over all of the server's replicas.
	UsedBytes int64
	// ListedVolumeCount counts the volumes that refer to the server in its map, and the removed ones that a download holds or that are being deleted.
	ListedVolumeCount int
	// DiskError is why the disk counts as failed, or is empty.
	DiskError string
	// ScrubAge is the longest time for which a replica has not been verified. ScrubPeriod is its intended limit.
	ScrubAge    time.Duration
	ScrubPeriod time.Duration
	// Volumes is sorted by ID.
	Volumes []VolumeStatus
	// Handovers is sorted by Volume.
	Handovers []Handover
}

// Handover is a replica that has moved, or belongs to a lost volume, and that may hold records which a listed replica lacks.
type Handover struct {
	Volume clustermap.VolumeID
	// Unreadable is set if the last attempt failed to read such records.
	Unreadable bool
}

// VolumeStatus is the state of one replica.
type VolumeStatus struct {
	ID        clustermap.VolumeID
	UsedBytes int64
	// Full is set once UsedBytes has reached the volume's capacity. The replica
	// accepts a bounded excess, so that writes continue until a map replaces the volume.
	Full bool
	// Sealed is set if the replica refuses appends, whatever the map says.
	Sealed bool
	// CaughtUp is set if the replica has received every acknowledged record.
	CaughtUp bool
	// Damaged is set while records are missing or corrupt, unless they are lost and the map marks the volume as lost.
	Damaged bool
	// Unlisted is set for a copy that the server's map does not list yet.
	Unlisted bool
	// AwaitsFormerServer is set if the replica has every record that the other replicas can read, and the volume has a former server.
	AwaitsFormerServer bool
	// HasLostRecords is set with Damaged if no server could supply some of the records.
	HasLostRecords bool
	// Unrepairable is set if the server's own disk keeps the replica incomplete: it has no space, cannot list the files, or does not retain a record.
	Unrepairable bool
	// MayBeCollected is set for a replica without any intact record, which a history which was given up may have deleted (R32), until the map marks the volume as lost.
	MayBeCollected bool
	// IncompleteFor is how long this process has had the replica listed, and damaged or not caught up.
	IncompleteFor time.Duration
	// IsCopying is set with Unlisted while the copy runs. ExpectedBytes is its final size, if that is known.
	IsCopying     bool  `msg:",omitempty"`
	ExpectedBytes int64 `msg:",omitempty"`
}

// SealRequest names a volume that the map of MapVersion lists.
type SealRequest struct {
	Volume     clustermap.VolumeID
	MapVersion clustermap.Version
}

// SealReply lists the records of a sealed replica.
type SealReply struct {
	// Assigned is set if the replica is on a disk that was given the volume, and not on a replacement of that disk.
	Assigned bool
	CaughtUp bool
	// DiskFailed is set if the disk counts as failed, so that any record may be damaged without being listed as such.
	DiskFailed bool
	// Ranges holds the records that the replica should hold, and Damaged those of them that it does not hold intact.
	// Lost holds the damaged records that no server could supply.
	Ranges, Damaged, Lost []record.Range
}

// CopyRequest names a volume that the map of MapVersion lists as sealed or condemned.
type CopyRequest struct {
	Volume     clustermap.VolumeID
	MapVersion clustermap.Version
	// ChangedAt is the volume's ChangedAt in that map. The target keeps its copy
	// until a map with a higher ChangedAt, or without the volume, does not list it.
	ChangedAt clustermap.Version
	// Source names the replica to read first.
	Source string
	// IsRepair is set if the volume lacks a copy, which gives the copy space before the appends of clients.
	IsRepair bool
}

// CopyReply is the progress of a copy.
type CopyReply struct {
	// Done is set once every record that Source can read is synced on the target.
	Done bool
	// Partial is set with Done if a server that could not be read may hold more records. The next call starts another attempt.
	Partial     bool
	CopiedBytes int64
	TotalBytes  int64
}
