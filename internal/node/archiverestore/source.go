// Package archiverestore reads a backup: it verifies an archive, copies a prefix from it into a running cluster, and fills a new cluster from it.
// It runs in an administration command, on ordinary goroutines. Its memory depends on the concurrency, and not on the number of objects.
package archiverestore

import (
	"cmp"
	"crypto/hmac"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

// TimeLayout has the precision of a restore point, so that ParseTime of the result selects that point.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// ErrPointExpired means that the backup has pruned a restore point while it was read. It wraps no damage, and a repetition cannot succeed.
var ErrPointExpired = errors.New("the restore point has expired meanwhile")

// Source is an opened archive.
type Source struct {
	Store  store.Store
	URL    string
	Header *archive.Header
	// HeaderErr is set if the header is damaged or absent. Header is then its copy, or has only the CreationID.
	HeaderErr error
	// Points lists the restore points when the archive was opened, oldest first.
	Points []archive.PointID
	// PinnedUntil is set once a restore has failed, and has pinned its point for a repetition.
	PinnedUntil time.Time
	// conflict is set if the points after its Round may be those of a clone (R63).
	conflict *archive.FileID
}

// OpenSource reads the header and lists the restore points of the archive in opened. url names it in errors.
func OpenSource(opened store.Store, url string) (*Source, error) {
	points, err := archive.ListPoints(opened)
	if err != nil {
		return nil, err
	}
	header, err := archive.ReadHeader(opened)
	if errors.Is(err, store.ErrNotFound) && len(points) == 0 {
		return nil, fmt.Errorf("%s is no archive of 'tenure backup start': %w", url, err)
	}
	source := &Source{Store: opened, URL: url, Header: header, Points: points}
	if archive.IsDamage(err) && len(points) > 0 {
		source.HeaderErr = err
		source.Header, err = deriveHeader(opened, points)
		if err != nil {
			err = errors.Join(source.HeaderErr, err)
		}
	}
	if err != nil {
		return nil, err
	}
	source.conflict, err = archive.FindConflict(opened)
	return source, err
}

// deriveHeader returns the header's copy. Without one, the oldest and the newest restore point must be of one cluster.
func deriveHeader(opened store.Store, points []archive.PointID) (*archive.Header, error) {
	if header, err := archive.ReadHeaderCopy(opened); header != nil || err != nil {
		return header, err
	}
	oldest, _, err := archive.ReadPoint(opened, points[0])
	if err != nil {
		return nil, err
	}
	newest, _, err := archive.ReadPoint(opened, points[len(points)-1])
	if err != nil {
		return nil, err
	}
	return &archive.Header{ClusterID: "(unknown)", CreationID: oldest.Map.CreationID}, newest.CheckCluster(oldest.Map.CreationID)
}

// CompareWithMap decides which restore points are disputed, if this is the archive of the cluster with clusterID. current was read after OpenSource.
func (s *Source) CompareWithMap(current *clustermap.Map, clusterID string) {
	if current.Backup == nil || current.Backup.Settings.ArchiveID != s.Header.ID || s.Header.ClusterID != clusterID {
		return
	}
	chain, progress := archive.GetChain(current), &current.Backup.Progress
	if s.conflict != nil && progress.PointRound > s.conflict.Round { // Only one writer continues a point, and that was this one.
		s.conflict = nil
	}
	if slices.ContainsFunc(s.Points, chain.Excludes) && (s.conflict == nil || s.conflict.Round > chain.LastRound) {
		s.conflict = new(chain.GetConflict())
	}
}

// IsDisputed reports whether a clone of the archived cluster may have written the restore point with id.
func (s *Source) IsDisputed(id archive.PointID) bool {
	return s.conflict != nil && id.Round > s.conflict.Round
}

// SelectPoint is FindPoint for a restore. It returns a disputed point only for its exact time.
func (s *Source) SelectPoint(moment time.Time) (archive.PointID, error) {
	id, err := s.FindPoint(moment)
	if err == nil && s.IsDisputed(id) && !id.GetTime().Equal(moment) {
		return id, fmt.Errorf("two clusters with one ID, such as a clone and its original, have written to %s, and the selected restore point may be the other's; "+
			"to accept it, pass --at %s. 'tenure backup list' marks the disputed points", s.URL, FormatPointTime(id))
	}
	return id, err
}

// FindPoint returns the cluster's newest restore point that is not after moment, or the newest of all if moment is zero.
func (s *Source) FindPoint(moment time.Time) (archive.PointID, error) {
	if len(s.Points) == 0 {
		return archive.PointID{}, fmt.Errorf("%s has no restore point yet; 'tenure status' shows the progress of the first copy", s.URL)
	}
	for _, id := range slices.Backward(s.Points) {
		if !moment.IsZero() && id.GetTime().After(moment) {
			continue
		}
		if _, err := s.ReadPoint(id); !errors.Is(err, archive.ErrForeignPoint) { // The caller's read reports any other error.
			return id, nil
		}
	}
	return archive.PointID{}, fmt.Errorf("%s has no restore point at or before %s; its oldest is %s",
		s.URL, cmp.Or(moment, time.Now()).UTC().Format(TimeLayout), FormatPointTime(s.Points[0]))
}

// ReadPoint returns the restore point with id, if the cluster of the header has written it.
func (s *Source) ReadPoint(id archive.PointID) (*archive.Point, error) {
	point, _, err := archive.ReadPoint(s.Store, id)
	if err != nil {
		return nil, err
	}
	return point, point.CheckCluster(s.Header.CreationID)
}

// CheckSecret returns an error unless secret is the cluster.secret of the archived cluster, from which the secrets of its access keys derive.
// Without a header, it accepts any.
func (s *Source) CheckSecret(secret string) error {
	if isKnown := s.HeaderErr == nil || s.Header.SecretCheck != nil; isKnown && !hmac.Equal(archive.ComputeSecretCheck([]byte(secret)), s.Header.SecretCheck) {
		return fmt.Errorf("cluster.secret is not that of the cluster %q, which wrote %s, so the restored access keys would not work", s.Header.ClusterID, s.URL)
	}
	return nil
}

// isPruned reports whether the backup has deleted the restore point with id, and so perhaps its files, since the archive was opened.
func (s *Source) isPruned(id archive.PointID) bool {
	if _, err := s.Store.Get(id.GetName(), 0, 1); !errors.Is(err, store.ErrNotFound) {
		return false
	}
	// Pruning deletes the oldest points, and never the newest. An archive that is no longer mounted has none.
	ids, err := archive.ListPoints(s.Store)
	return err == nil && len(ids) > 0 && ids[len(ids)-1].Round > id.Round
}

// explainError tells the pruning of the restore point with id from damage.
func (s *Source) explainError(id archive.PointID, err error) error {
	if archive.IsDamage(err) && s.isPruned(id) {
		return fmt.Errorf("%w (%s); let this command write to the archive or raise --keep of the backup, and select a later point than %s",
			ErrPointExpired, err.Error(), FormatPointTime(id))
	}
	return err
}

// FormatPointTime returns the time of a restore point, in UTC.
func FormatPointTime(id archive.PointID) string { return id.GetTime().Format(TimeLayout) }

// ListBucketNames returns, in ascending order, the buckets that point includes, and the other ones of its map.
func ListBucketNames(point *archive.Point) (included, omitted []string) {
	included, omitted = []string{}, []string{}
	for _, bucket := range point.Map.Buckets {
		if point.IncludesBucket(bucket.ID) {
			included = append(included, bucket.Name)
		} else {
			omitted = append(omitted, bucket.Name)
		}
	}
	slices.Sort(included)
	slices.Sort(omitted)
	return included, omitted
}

// FindArchivedBucket returns the bucket of point with name, or an error if point does not include its objects.
func FindArchivedBucket(point *archive.Point, name string) (*clustermap.Bucket, error) {
	switch bucket := point.Map.FindBucketByName(name); {
	case bucket == nil:
		return nil, fmt.Errorf("bucket %q did not exist at %s; see 'tenure backup list'", name, FormatPointTime(point.GetID()))
	case !point.IncludesBucket(bucket.ID):
		return nil, fmt.Errorf("the backup did not include bucket %q at %s; see 'tenure backup list'", name, FormatPointTime(point.GetID()))
	default:
		return bucket, nil
	}
}
