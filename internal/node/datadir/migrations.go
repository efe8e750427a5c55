package datadir

import (
	"fmt"
	"slices"

	"tenure/internal/cluster/identity"
	"tenure/internal/platform/clusterversion"
)

// firstRangedFormat is the format of clusterversion.First. Each later cluster version has the next format.
const firstRangedFormat = 8

// FormatVersion is the format of a data directory at clusterversion.Latest.
const FormatVersion = firstRangedFormat + int(clusterversion.Latest-clusterversion.First)

// Migration converts a directory of the previous format to FormatVersion. Either function may be nil.
type Migration struct {
	FormatVersion int
	// ConvertIdentity is part of the write that raises the format.
	ConvertIdentity func(*Identity)
	// ConvertFiles runs at the first start after that write, before the role, and must sync what it changes. After a crash it runs again.
	// The role may have run with the new format before it.
	ConvertFiles func(path string) error
}

// migrations is sorted by FormatVersion, and no row is ever removed. A format without a row differs only in what the role's readers accept.
var migrations = []Migration{
	{FormatVersion: 2, ConvertIdentity: func(found *Identity) { found.Disk = identity.Disk{Joined: true, Registered: true} }},
}

// GetFormat returns the format of a data directory at version, which is at least clusterversion.First.
func GetFormat(version clusterversion.Version) int {
	return firstRangedFormat + int(version) - int(clusterversion.First)
}

func (i *Identity) getFormatClusterVersion() clusterversion.Version {
	return clusterversion.Version(int(clusterversion.First) + i.FormatVersion - firstRangedFormat)
}

// GetClusterVersion returns the active version that the directory proves, or 0. A new directory has the format of supported.Min in any cluster.
func (i *Identity) GetClusterVersion(supported clusterversion.Range) clusterversion.Version {
	if version := i.getFormatClusterVersion(); i.Disk.Joined || version > supported.Min {
		return version
	}
	return 0
}

// CheckFormat returns an error with the step to take, unless a release with the supported versions may run on the directory.
func (i *Identity) CheckFormat(supported clusterversion.Range) error {
	switch version := i.getFormatClusterVersion(); {
	case i.FormatVersion > GetFormat(supported.Max):
		return fmt.Errorf("%w: found version %d, and this program supports up to %d; run a release that supports cluster version %d",
			ErrNewerFormat, i.FormatVersion, GetFormat(supported.Max), version)
	case version < supported.Min:
		return fmt.Errorf("%w: it has cluster version %d, and this release supports %s; first run the node with a release that supports versions %d and %d, "+
			"until 'tenure upgrade status' shows it at version %[5]d", ErrOlderFormat, version, supported, version, version+1)
	}
	return nil
}

// RaiseFormat gives the identity at least the format of version. Stored with one write, that excludes the earlier releases and orders the migrations (R46).
func (i *Identity) RaiseFormat(version clusterversion.Version, table []Migration) {
	for _, migration := range table {
		if migration.FormatVersion <= i.FormatVersion || migration.FormatVersion > GetFormat(version) {
			continue
		}
		if migration.ConvertIdentity != nil {
			migration.ConvertIdentity(i)
		}
		if migration.ConvertFiles != nil && i.MigratedFormat == 0 {
			i.MigratedFormat = i.FormatVersion
		}
	}
	i.FormatVersion = max(i.FormatVersion, GetFormat(version))
}

// RunMigrations calls the pending ConvertFiles of table on the directory at path, and records each end. updateIdentity stores an edit durably.
func RunMigrations(table []Migration, path string, getIdentity func() Identity, updateIdentity func(edit func(*Identity)) error) error {
	findPending := func(current Identity) int {
		return slices.IndexFunc(table, func(migration Migration) bool {
			return migration.ConvertFiles != nil && current.MigratedFormat != 0 &&
				current.MigratedFormat < migration.FormatVersion && migration.FormatVersion <= current.FormatVersion
		})
	}
	for index := findPending(getIdentity()); index >= 0; index = findPending(getIdentity()) {
		migration := table[index]
		if err := migration.ConvertFiles(path); err != nil {
			return fmt.Errorf("migrate %s to format %d: %w", path, migration.FormatVersion, err)
		}
		err := updateIdentity(func(next *Identity) {
			if next.MigratedFormat = migration.FormatVersion; findPending(*next) < 0 {
				next.MigratedFormat = 0
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) getIdentity() Identity { return *d.recorded.Load() }

// GetClusterVersion returns the clusterversion.Options.Active of a process that starts on the directory.
func (d *Directory) GetClusterVersion() clusterversion.Version {
	return d.recorded.Load().GetClusterVersion(clusterversion.GetSupported())
}

// SaveClusterVersion implements clusterversion.Options.Save.
func (d *Directory) SaveClusterVersion(version clusterversion.Version) error {
	return d.updateIdentity(func(next *Identity) { next.RaiseFormat(version, migrations) })
}
