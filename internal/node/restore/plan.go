package restore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// A new cluster ID is a base ID of at most maxBaseIDLength characters, "-r", and randomSuffixLength random characters.
const (
	maxBaseIDLength    = 20
	randomSuffixLength = 10
)

var suffixPattern = regexp.MustCompile(fmt.Sprintf(`-r[a-z2-7]{%d}$`, randomSuffixLength))

// getBaseID returns the part of clusterID that every restore keeps. It tells a configuration that a restore has changed from that of another cluster.
func getBaseID(clusterID string) string {
	base := suffixPattern.ReplaceAllString(clusterID, "")
	return base[:min(len(base), maxBaseIDLength)]
}

// Plan names the directories that form a new cluster.
type Plan struct {
	ClusterID   string                `json:"cluster_id"`
	Directories []datadir.Description `json:"directories"`
	// AbsentNames lists the storage and backend servers that have no directory in the new cluster.
	AbsentNames []string `json:"absent,omitempty"`
	// IsRecovery means that the directories need not be of one backup, so an absent one is included too, unless it has backend data.
	IsRecovery bool `json:"is_recovery,omitempty"`
	// Ancestry has the ClusterIDs of all Directories, and the FirstPosition of this recovery. It is zero unless IsUpgraded.
	Ancestry datadir.Ancestry `json:"ancestry,omitzero"`
}

// AddAncestry makes a recovery succeed those in added, which is of one of its directories.
func (p *Plan) AddAncestry(added datadir.Ancestry) {
	ids := slices.Compact(slices.Sorted(strings.FieldsSeq(p.Ancestry.ClusterIDs + " " + added.ClusterIDs)))
	p.Ancestry = datadir.Ancestry{ClusterIDs: strings.Join(ids, " "), FirstPosition: p.Ancestry.FirstPosition.MergeMaxima(added.FirstPosition)}
}

// NewPlan returns a plan with a new cluster ID. Each storage and backend server of settings needs a description of a used disk, or
// must be in absentNames. All those disks must be of one cluster ID and one creation.
func NewPlan(settings *config.Config, descriptions []datadir.Description, absentNames []string) (*Plan, error) {
	if err := checkServerNames(settings, "--absent", absentNames); err != nil {
		return nil, err
	}
	plan := &Plan{ClusterID: getBaseID(settings.Cluster.ID) + "-r" + strings.ToLower(rand.Text()[:randomSuffixLength]), AbsentNames: absentNames}
	var missingNames []string
	for _, node := range settings.Nodes {
		if !node.Role.IsStateful() || slices.Contains(absentNames, node.Name) {
			continue
		}
		index := slices.IndexFunc(descriptions, func(description datadir.Description) bool { return description.Node == node.Name })
		if index < 0 || !descriptions[index].Disk.Joined {
			missingNames = append(missingNames, node.Name)
		} else {
			plan.Directories = append(plan.Directories, descriptions[index])
		}
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("no data_dir with data was found for %s; mount or unpack those directories, and inspect them on their hosts. "+
			"To continue without them, pass --absent %s", strings.Join(missingNames, ", "), strings.Join(slices.Concat(absentNames, missingNames), ","))
	}
	plan.resolveStamps()
	if err := plan.checkOneCluster(settings); err != nil {
		return nil, err
	}
	return plan, nil
}

// IsUpgraded reports whether datadir.Description.IsUpgraded holds for any of p.Directories.
func (p *Plan) IsUpgraded() bool {
	return slices.ContainsFunc(p.Directories, datadir.Description.IsUpgraded)
}

// resolveStamps counts each stamped directory toward the cluster of its stamp if another has run there, and otherwise toward its original one.
func (p *Plan) resolveStamps() {
	found := slices.Clone(p.Directories)
	for index, description := range found {
		hasRun := func(other datadir.Description) bool { return other.ClusterID == description.StampedClusterID }
		p.Directories[index] = resolveStamp(description, slices.ContainsFunc(found, hasRun))
	}
}

// resolveStamp returns description without a StampedClusterID, which replaces its ClusterID if isAdopted.
func resolveStamp(description datadir.Description, isAdopted bool) datadir.Description {
	if isAdopted {
		description.ClusterID, description.RecoveredIDs = description.StampedClusterID, ""
	}
	description.StampedClusterID = ""
	return description
}

// findDescription returns the element of p.Directories that describes found.
func (p *Plan) findDescription(found datadir.Description) (datadir.Description, bool) {
	for _, isAdopted := range []bool{false, true} {
		if resolved := resolveStamp(found, isAdopted); slices.Contains(p.Directories, resolved) {
			return resolved, true
		}
	}
	return resolveStamp(found, false), false
}

// listRecoveredIDs returns the cluster ID of p.Directories, and those from which it derives by recoveries.
// Each recovery skips the volume IDs of its predecessors, so their storage disks may join, unlike those of a restored copy.
func (p *Plan) listRecoveredIDs() []string {
	ids := strings.Fields(p.Ancestry.ClusterIDs)
	for _, description := range p.Directories {
		ids = append(append(ids, description.ClusterID), strings.Fields(description.RecoveredIDs)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func checkServerNames(settings *config.Config, flag string, names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(settings.Nodes, func(node config.Node) bool { return node.Name == name && node.Role.IsStateful() }) {
			return fmt.Errorf("%s names %q, which is not a storage or backend server of the configuration", flag, name)
		}
	}
	return nil
}

func (p *Plan) checkOneCluster(settings *config.Config) error {
	if groups, count := formatGroups(p.Directories, func(description datadir.Description) string { return description.ClusterID }); count > 1 {
		return fmt.Errorf("the directories have different cluster IDs (%s); use those of one cluster on every host", groups)
	}
	for _, role := range []config.Role{config.RoleBackend, config.RoleStorage} { // Each of the two roles has its own creation ID.
		disks := slices.DeleteFunc(slices.Clone(p.Directories), func(description datadir.Description) bool { return description.Role != string(role) })
		if len(disks) == 0 {
			return fmt.Errorf("--absent names every %s server, so no cluster remains", role)
		}
		// A disk that format 1 created has the creation ID 0, also beside later disks.
		disks = slices.DeleteFunc(disks, func(description datadir.Description) bool { return description.Disk.CreationID == 0 })
		formatCreation := func(description datadir.Description) string {
			return fmt.Sprintf("%016x", uint64(description.Disk.CreationID))
		}
		if groups, count := formatGroups(disks, formatCreation); count > 1 {
			return fmt.Errorf("the %s directories are of different creations of the cluster (%s); use those of one creation on every host", role, groups)
		}
	}
	return checkConfiguration(settings, p.Directories[0].ClusterID)
}

func checkConfiguration(settings *config.Config, clusterID string) error {
	if getBaseID(settings.Cluster.ID) != getBaseID(clusterID) {
		return fmt.Errorf("the configuration has cluster.id %q, and the directories are of cluster %q; use their configuration", settings.Cluster.ID, clusterID)
	}
	return nil
}

// formatGroups returns "KEY: NODE, NODE; KEY: NODE", and the number of keys.
func formatGroups(descriptions []datadir.Description, getKey func(datadir.Description) string) (text string, count int) {
	names := map[string][]string{}
	for _, description := range descriptions {
		key := getKey(description)
		names[key] = append(names[key], description.Node)
	}
	var groups []string
	for _, key := range slices.Sorted(maps.Keys(names)) {
		groups = append(groups, key+": "+strings.Join(names[key], ", "))
	}
	return strings.Join(groups, "; "), len(groups)
}

// Apply gives plan.ClusterID to the host's directories that plan includes, and then to its configuration file. It changes nothing unless all of them
// are as planned, and may be repeated after an interruption. prepare, if not nil, is that of Stopped.Stamp for each storage and backend directory.
func (h *Host) Apply(plan *Plan, prepare func(*Directory) error) (err error) {
	if len(plan.Directories) == 0 {
		return errors.New("the plan lists no directory")
	}
	if err := checkConfiguration(h.Settings, plan.ClusterID); err != nil {
		return err
	}
	var included []*Directory
	for _, directory := range h.Directories {
		isIncluded, directoryErr := plan.includesDirectory(directory)
		if err = errors.Join(err, directoryErr); isIncluded {
			included = append(included, directory)
		}
	}
	saveConfiguration, configErr := config.PrepareClusterIDChange(h.source.Path, plan.ClusterID)
	if err = errors.Join(err, configErr); err != nil {
		return err
	}
	for _, directory := range included {
		if directory.Description.ClusterID == plan.ClusterID { // It has run in the new cluster.
			continue
		}
		directory.Description, _ = plan.findDescription(directory.Description)
		err := directory.Stamp(plan.ClusterID, func() error {
			if plan.IsRecovery && plan.IsUpgraded() && directory.Node.Role.IsStateful() {
				if err := directory.SaveAncestry(plan.ClusterID, plan.listRecoveredIDs(), plan.Ancestry.FirstPosition); err != nil {
					return err
				}
			}
			if prepare == nil || !directory.Node.Role.IsStateful() {
				return nil
			}
			return prepare(directory)
		})
		if err != nil {
			return fmt.Errorf("stamp %s: %w; repeat this command", directory.Path, err)
		}
	}
	return saveConfiguration()
}

// includesDirectory returns an error for a directory that the plan neither describes nor lists as absent.
func (p *Plan) includesDirectory(directory *Directory) (bool, error) {
	found, first := directory.Description, p.Directories[0]
	switch _, isPlanned := p.findDescription(found); {
	case found.ClusterID == p.ClusterID || isPlanned:
		return true, nil
	case !directory.Node.Role.IsStateful():
		return getBaseID(found.ClusterID) == getBaseID(p.ClusterID), nil
	case slices.Contains(p.AbsentNames, found.Node) && p.IsRecovery:
		isPredecessor := slices.ContainsFunc(p.listRecoveredIDs(), func(id string) bool { return id == found.ClusterID || id == found.StampedClusterID })
		return (directory.Node.Role == config.RoleStorage || !found.Disk.Joined) && isPredecessor, nil
	case slices.Contains(p.AbsentNames, found.Node): // It may have been unpacked after the plan was made.
		isOneBackup := !slices.ContainsFunc(p.Directories, func(planned datadir.Description) bool { return planned.BackupID != found.BackupID })
		return isOneBackup && found.BackupID != "" && found.ClusterID == first.ClusterID, nil
	}
	return false, fmt.Errorf("%s: %s is not the directory that was inspected for the plan, or has changed since; inspect this host, plan again, "+
		"and apply the new plan on every host", found.Node, directory.Path)
}
