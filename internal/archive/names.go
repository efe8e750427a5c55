package archive

import (
	"cmp"
	"fmt"
	"path"
	"time"

	"tenure/internal/cluster/clustermap"
)

const (
	// HeaderName is the file that holds the Header.
	HeaderName  = "header"
	pointPrefix = "points/"
	// Files are in one directory for each range of rounds, since a list sorts a whole directory.
	roundsPerDirectory = 1 << 14
	fileNameFormat     = "%016x/%016x-%016x"
	pointNameFormat    = pointPrefix + "%016x/%016x-%d-%d"
)

var filePrefixes = [...]string{FilePack: "packs/", FileRuns: "runs/", FileHead: "heads/", FileClaim: "claims/", FileConflict: "conflicts/"}

// GetName returns the name of the file in the store.
func (f FileID) GetName() string {
	prefix := "unknown/"
	if int(f.Kind) < len(filePrefixes) {
		prefix = filePrefixes[f.Kind]
	}
	return prefix + fmt.Sprintf(fileNameFormat, uint64(f.Round/roundsPerDirectory), uint64(f.Round), f.Nonce)
}

// getDirectory returns the prefix of the files of the same kind from nearby rounds.
func (f FileID) getDirectory() string { return path.Dir(f.GetName()) + "/" }

func parseFileName(kind FileKind, name string) (id FileID, isValid bool) {
	var directory uint64
	id.Kind = kind
	_, err := fmt.Sscanf(name, filePrefixes[kind]+fileNameFormat, &directory, &id.Round, &id.Nonce)
	return id, err == nil && id.GetName() == name
}

func compareFiles(left, right FileID) int {
	return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Round, right.Round), cmp.Compare(left.Nonce, right.Nonce))
}

// PointID is what the name of a restore point says about it. The names sort by Round.
type PointID struct {
	Round clustermap.Version
	// Time is in Unix milliseconds.
	Time        int64
	ClusterTime clustermap.ClusterTime
}

// GetID returns the ID under which p is published.
func (p *Point) GetID() PointID { return PointID{p.Round, p.Time, p.Map.ClusterTime} }

// GetName returns the name of the restore point in the store.
func (p PointID) GetName() string {
	return fmt.Sprintf(pointNameFormat, uint64(p.Round/roundsPerDirectory), uint64(p.Round), p.Time, int64(p.ClusterTime))
}

// GetTime returns the time of the cut.
func (p PointID) GetTime() time.Time { return time.UnixMilli(p.Time).UTC() }

func parsePointName(name string) (id PointID, isValid bool) {
	var directory uint64
	_, err := fmt.Sscanf(name, pointNameFormat, &directory, &id.Round, &id.Time, &id.ClusterTime)
	return id, err == nil && id.GetName() == name
}
