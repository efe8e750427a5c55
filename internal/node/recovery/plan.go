package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tenure/internal/backend/diskstore"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/replication"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/node/restore"
)

// reportSuffix follows the node's name in the file name of a Report.
const reportSuffix = ".recovery.json"

// Report describes one stopped directory. At most one of Backend and Storage is set.
type Report struct {
	Description datadir.Description `json:"description"`
	Backend     *BackendDisk        `json:"backend,omitempty"`
	Storage     *StorageDisk        `json:"storage,omitempty"`
	Ancestry    datadir.Ancestry    `json:"ancestry,omitzero"`
}

// GetMapVersion returns the highest version of a map that the disk holds or has recorded, or 0.
func (r *Report) GetMapVersion() clustermap.Version {
	if r.Backend != nil {
		return r.Backend.MapVersion
	}
	return r.Description.Disk.MapVersion
}

// Plan is a restore.Plan whose backend disks lack writes.
type Plan struct {
	restore.Plan
	Backend *replication.Recovery `json:"backend"`
	// Losses is the second result of PlanDisks.
	Losses []string `json:"losses"`
}

// InspectHost returns a Report of each storage and backend directory of host. It changes no file, and fails while a joined node runs.
func InspectHost(host *restore.Host, absentNames []string) (reports []Report, err error) {
	if err := host.CheckJoinedNodesStopped(); err != nil {
		return nil, err
	}
	for _, directory := range host.Directories {
		if !directory.Node.Role.IsStateful() || slices.Contains(absentNames, directory.Node.Name) {
			continue
		}
		report, err := inspectDirectory(directory)
		if err != nil {
			return nil, fmt.Errorf("inspect %s: %w; to continue without it, pass --absent %[1]s", directory.Node.Name, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func inspectDirectory(directory *restore.Directory) (Report, error) {
	ancestry, err := directory.ReadAncestry()
	if err != nil {
		return Report{}, err
	}
	report, name := Report{Description: directory.Description, Ancestry: ancestry}, directory.Node.Name
	if directory.Node.Role == config.RoleStorage {
		observations, _ := witness.LoadObservations(directory.GetWitnessStore()) // The server disregards an unreadable record too.
		report.Storage = &StorageDisk{Name: name, Position: directory.Description.Disk.GetPosition(), Observations: observations}
		return report, nil
	}
	report.Backend = &BackendDisk{DiskReport: replication.DiskReport{Name: name}}
	err = diskstore.ReadStopped(directory.ContentPath, func(store localstore.Reader) (err error) {
		report.Backend, err = ReadBackendDisk(store, name)
		return err
	})
	return report, err
}

func getReportPath(directory, name string) string {
	return filepath.Join(directory, name+reportSuffix)
}

// WriteReports writes one file for each report into directory.
func WriteReports(directory string, reports []Report) (err error) {
	for _, report := range reports {
		err = errors.Join(err, restore.WriteDocument(getReportPath(directory, report.Description.Node), report))
	}
	return err
}

// ReadReports returns the reports that directory has for the nodes of settings. A report of any other node is an error.
func ReadReports(directory string, settings *config.Config) (reports []Report, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; inspect every host first", err)
	}
	for _, entry := range entries {
		name, isReport := strings.CutSuffix(entry.Name(), reportSuffix)
		if isReport && !slices.ContainsFunc(settings.Nodes, func(node config.Node) bool { return node.Name == name }) {
			return nil, fmt.Errorf("the configuration lacks %s, whose disk was inspected; copy the current file to this host. To give up that disk, delete %s",
				name, getReportPath(directory, name))
		}
	}
	for _, node := range settings.Nodes {
		var report Report
		if err := restore.ReadDocument(getReportPath(directory, node.Name), &report); err == nil {
			reports = append(reports, report)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return reports, nil
}

func listDescriptions(reports []Report) (descriptions []datadir.Description) {
	for _, report := range reports {
		descriptions = append(descriptions, report.Description)
	}
	return descriptions
}

// NewPlan returns a plan with a new cluster ID. Each storage and backend server of settings needs a report of a used disk, or must be in absentNames.
func NewPlan(settings *config.Config, reports []Report, absentNames []string) (*Plan, error) {
	directories, err := restore.NewPlan(settings, listDescriptions(reports), absentNames)
	if err != nil {
		return nil, err
	}
	var backendDisks []*BackendDisk
	var storageDisks []*StorageDisk
	for _, report := range reports {
		if slices.Contains(absentNames, report.Description.Node) {
			continue
		}
		switch directories.AddAncestry(report.Ancestry); {
		case report.Backend != nil:
			backendDisks = append(backendDisks, report.Backend)
		case report.Storage != nil:
			disk := *report.Storage
			disk.Nodes = report.Description.Disk.ListStorageNodes()
			storageDisks = append(storageDisks, &disk)
		}
	}
	plan := &Plan{Plan: *directories}
	plan.IsRecovery = true
	record := &mapstore.Recovery{Abandoned: plan.Ancestry.FirstPosition, StorageServers: listStorageServers(settings, directories)}
	plan.Backend, plan.Losses, err = PlanDisks(backendDisks, storageDisks, record, absentNames)
	if plan.Ancestry.FirstPosition = record.Abandoned.AddLossMargin(); !plan.IsUpgraded() {
		plan.Ancestry = datadir.Ancestry{}
	}
	return plan, err
}

// listStorageServers returns the storage servers of settings, with the DiskID of each that has a directory in plan. It returns nil unless plan.IsUpgraded.
func listStorageServers(settings *config.Config, plan *restore.Plan) (servers []clustermap.StorageServer) {
	if !plan.IsUpgraded() {
		return nil
	}
	for _, node := range settings.GetNodes(config.RoleStorage) {
		server := clustermap.StorageServer{Node: clustermap.Node{Name: node.Name, Address: node.Address, Host: node.Host, Zone: node.Zone}}
		if index := slices.IndexFunc(plan.Directories, func(description datadir.Description) bool { return description.Node == node.Name }); index >= 0 {
			server.DiskID = plan.Directories[index].Disk.ID
		}
		servers = append(servers, server)
	}
	return servers
}

// Apply is restore.Host.Apply for plan.
func (p *Plan) Apply(host *restore.Host) error {
	return host.Apply(&p.Plan, func(directory *restore.Directory) error {
		if !p.Backend.HasSource(directory.Node.Name) {
			return nil
		}
		encoded, err := json.Marshal(p.Backend)
		if err != nil {
			return err
		}
		return directory.SaveRecovery(encoded)
	})
}

// LoadPending returns the part of a plan that the backend server of directory has yet to apply, or nil.
func LoadPending(directory *datadir.Directory) (*replication.Recovery, error) {
	encoded, err := directory.LoadRecovery()
	if err != nil || encoded == nil {
		return nil, err
	}
	pending := new(replication.Recovery)
	if err := json.Unmarshal(encoded, pending); err != nil || pending.Layout == nil {
		return nil, errors.Join(errors.New("the stored plan of 'tenure recover' is invalid; repeat that command"), err)
	}
	return pending, nil
}
