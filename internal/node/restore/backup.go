package restore

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// maxWriteSkew limits how much earlier than the others a directory of a backup without an ID may have been written.
const maxWriteSkew = 10 * time.Minute

var backupIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,63}$`)

// MarkBackup gives backupID to each directory of a storage or backend server, and returns those. The whole cluster must be stopped.
func (h *Host) MarkBackup(backupID string) (marked []*Directory, err error) {
	if !backupIDPattern.MatchString(backupID) {
		return nil, fmt.Errorf("the backup ID %q is invalid; use 1 to 64 ASCII letters, digits or characters of '._:+-', starting with a letter or digit", backupID)
	}
	for _, directory := range h.Directories {
		if !directory.Node.Role.IsStateful() {
			continue
		}
		if directory.Identity.ClusterID != h.Settings.Cluster.ID || directory.Description.ClusterID != h.Settings.Cluster.ID {
			err = errors.Join(err, fmt.Errorf("%s: %s has not run in cluster %q; start the cluster before its backup, or set that directory aside",
				directory.Node.Name, directory.Path, h.Settings.Cluster.ID))
		}
		marked, err = append(marked, directory), errors.Join(err, directory.CheckBackupID(backupID))
	}
	if err = errors.Join(err, CheckStopped(h.Settings), h.CheckJoinedNodesStopped()); err != nil {
		return nil, err
	}
	for _, directory := range marked {
		if err := errors.Join(directory.RemoveJoinedNodes(), directory.SetBackupID(backupID)); err != nil {
			return nil, err
		}
	}
	return marked, nil
}

// CheckOneBackup returns an error unless the directories of p, apart from those of unverifiedNames, are from one backup.
// If none has a backup ID, each must be a copy that was last written when the others were.
func (p *Plan) CheckOneBackup(settings *config.Config, unverifiedNames []string) error {
	if err := checkServerNames(settings, "--unverified", unverifiedNames); err != nil {
		return err
	}
	checked := slices.DeleteFunc(slices.Clone(p.Directories), func(description datadir.Description) bool {
		return slices.Contains(unverifiedNames, description.Node)
	})
	groups, count := formatGroups(checked, func(description datadir.Description) string {
		if description.BackupID == "" {
			return "no backup ID"
		}
		return fmt.Sprintf("backup %q", description.BackupID)
	})
	if count > 1 {
		return fmt.Errorf("the directories are not from one backup (%s); unpack the same backup on every host, and start no node before the restore", groups)
	} else if count == 0 || checked[0].BackupID != "" {
		return nil
	}
	var reasons []string
	for _, description := range checked {
		if reason := explainMismatch(description, p.Directories); reason != "" {
			reasons, unverifiedNames = append(reasons, description.Node+" "+reason), append(slices.Clip(unverifiedNames), description.Node)
		}
	}
	if len(reasons) > 0 {
		return fmt.Errorf("the directories have no backup ID, and may not be from one backup: %s. Unpack the same backup on every host. "+
			"If they are from one instant, pass --unverified %s", strings.Join(reasons, "; "), strings.Join(unverifiedNames, ","))
	}
	return nil
}

// explainMismatch returns why description, which has no backup ID, may not be from the backup of all, or "".
func explainMismatch(description datadir.Description, all []datadir.Description) string {
	newest := slices.MaxFunc(all, func(left, right datadir.Description) int { return left.LastWriteTime.Compare(right.LastWriteTime) })
	switch skew := newest.LastWriteTime.Sub(description.LastWriteTime); {
	case !description.IsCopy:
		return "was not unpacked, or has run since"
	case skew > maxWriteSkew:
		return fmt.Sprintf("was last written %s before %s", skew.Round(time.Second), newest.Node)
	}
	return ""
}
