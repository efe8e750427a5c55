package restore

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/identity"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// The lock excludes only other processes, so test/identity tests running directories.

// site is a directory with a configuration file, and one data directory for each node.
type site struct {
	t    *testing.T
	path string
}

func createSite(t *testing.T) site {
	s, settings := site{t, t.TempDir()}, config.Generate()
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	layout := config.Layout{S3Port: 9000, BasePort: 7000, Hosts: map[config.Role][]string{}}
	for _, role := range config.GetRoles() {
		layout.Hosts[role] = hosts
	}
	settings.Nodes = layout.BuildNodes()
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		listener, err := net.Listen("tcp", node.Host+":0") // No other program has this port.
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		node.Address = listener.Addr().String()
	}
	settings.Nodes[0].DataDirectory = settings.Nodes[0].Name
	require.NoError(t, settings.Save(filepath.Join(s.path, config.FileName)))
	for _, node := range s.loadSettings().Nodes {
		if node.DataDirectory != "" {
			require.NoError(t, s.runNode(node.Name))
		}
	}
	return s
}

func (s site) loadSettings() *config.Config {
	settings, err := config.Load(s.path)
	require.NoError(s.t, err)
	return settings
}

// runNode does to a directory what a node does between its start and its exit.
func (s site) runNode(name string) error {
	role, _, _ := strings.Cut(name, "-")
	directory, err := datadir.Open(filepath.Join(s.path, name), datadir.Identity{ClusterID: s.loadSettings().Cluster.ID, Node: name, Role: role})
	if err != nil {
		return err
	}
	err = errors.Join(directory.Activate(), os.WriteFile(filepath.Join(directory.ContentPath, "file"), []byte(name), 0o600))
	return errors.Join(err, directory.SaveDisk(identity.Disk{Joined: true, ID: 1, CreationID: 7}), directory.Close())
}

func (s site) openHost() *Host {
	host, err := OpenHost(config.Source{Path: s.path})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, host.Close()) })
	return host
}

func (s site) markDirectories(backupID string) {
	for _, directory := range s.openHost().Directories {
		require.NoError(s.t, directory.SetBackupID(backupID))
	}
}

func (s site) copyTo(destination site, names ...string) {
	for _, name := range names {
		require.NoError(s.t, os.RemoveAll(filepath.Join(destination.path, name)))
		require.NoError(s.t, exec.CommandContext(s.t.Context(), "cp", "-a", filepath.Join(s.path, name), destination.path).Run())
	}
}

func (s site) copyAll() site {
	copied := site{s.t, s.t.TempDir()}
	require.NoError(s.t, exec.CommandContext(s.t.Context(), "cp", "-a", s.path+"/.", copied.path).Run())
	return copied
}

func (s site) buildPlan(absentNames, unverifiedNames []string) (*Plan, error) {
	host := s.openHost()
	plan, err := NewPlan(host.Settings, host.Describe(), absentNames)
	if err != nil {
		return nil, err
	}
	return plan, plan.CheckOneBackup(host.Settings, unverifiedNames)
}

func (s site) requirePlan(absentNames ...string) *Plan {
	plan, err := s.buildPlan(absentNames, nil)
	require.NoError(s.t, err)
	return plan
}

func (s site) readFiles() map[string]string {
	contents := map[string]string{}
	require.NoError(s.t, filepath.WalkDir(s.path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			contents[path] = string(content)
		}
		return err
	}))
	return contents
}

func (s site) requireAllNodesStart(clusterID string) {
	require.Equal(s.t, clusterID, s.loadSettings().Cluster.ID)
	for _, directory := range s.openHost().Directories {
		isCopy, err := datadir.IsCopy(directory.Path)
		require.NoError(s.t, err)
		require.False(s.t, isCopy)
		require.NoError(s.t, s.runNode(directory.Node.Name))
	}
}

func TestPlanRefusesDirectoriesOfDifferentOrigins(t *testing.T) {
	t.Parallel()
	original := createSite(t)
	original.markDirectories("first")
	first := original.copyAll()
	require.NoError(t, original.runNode("storage-2"))
	original.markDirectories("second")
	other := createSite(t)
	for expected, edit := range map[string]func(site){
		`backup "second": storage-2`: func(s site) { original.copyTo(s, "storage-2") },
		`no backup ID: backend-3`:    func(s site) { require.NoError(t, s.runNode("backend-3")) },
		"different cluster IDs":      func(s site) { other.copyTo(s, "backend-1") },
		"use their configuration":    func(s site) { other.copyTo(s, config.FileName) },
		"--absent storage-1":         func(s site) { require.NoError(t, os.RemoveAll(filepath.Join(s.path, "storage-1"))) },
		"--absent backend-2":         func(s site) { require.NoError(t, os.RemoveAll(filepath.Join(s.path, "backend-2", "data"))) },
	} {
		unpacked := first.copyAll()
		edit(unpacked)
		_, err := unpacked.buildPlan(nil, nil)
		require.ErrorContains(t, err, expected)
	}
	_, err := first.buildPlan([]string{"gateway-1"}, nil)
	require.ErrorContains(t, err, `--absent names "gateway-1"`)
	_, err = first.buildPlan([]string{"backend-1", "backend-2", "backend-3"}, nil)
	require.ErrorContains(t, err, "no cluster remains")
	descriptions := first.openHost().Describe()
	descriptions[0].Disk.CreationID++
	_, err = NewPlan(first.loadSettings(), descriptions, nil)
	require.ErrorContains(t, err, "different creations")
}

func TestPlanWithoutBackupIDNeedsCopiesOfOneInstant(t *testing.T) {
	t.Parallel()
	original := createSite(t)
	_, err := original.buildPlan(nil, nil)
	require.ErrorContains(t, err, "storage-1 was not unpacked")
	unpacked := original.copyAll()
	unpacked.requirePlan()
	require.NoError(t, os.Chtimes(filepath.Join(unpacked.path, "backend-2", "data", "file"), time.Time{}, time.Now().Add(-24*time.Hour)))
	_, err = unpacked.buildPlan(nil, nil)
	require.ErrorContains(t, err, "backend-2 was last written 2")
	require.ErrorContains(t, err, "--unverified backend-2")
	_, err = unpacked.buildPlan(nil, []string{"backend-2"})
	require.NoError(t, err)
}

func TestInterruptedApplyIsRepeatedWithTheSameOrANewPlan(t *testing.T) {
	t.Parallel()
	original, errInterrupted := createSite(t), errors.New("interrupted")
	for _, description := range original.openHost().Describe() {
		for _, isPlannedAgain := range []bool{false, true} {
			unpacked := original.copyAll()
			plan := unpacked.requirePlan()
			require.ErrorIs(t, unpacked.openHost().Apply(plan, func(directory *Directory) error {
				if directory.Node.Name == description.Node {
					return errInterrupted
				}
				return nil
			}), errInterrupted)
			require.ErrorIs(t, unpacked.runNode(description.Node), datadir.ErrStampInterrupted)
			if isPlannedAgain {
				require.NoError(t, unpacked.openHost().Apply(unpacked.requirePlan(), nil))
				plan = unpacked.requirePlan()
			}
			for range 2 { // The second call finds directories that have run.
				require.NoError(t, unpacked.openHost().Apply(plan, nil))
				unpacked.requireAllNodesStart(plan.ClusterID)
			}
		}
	}
}

// A plan that was reused would give the cluster ID of an abandoned history to the next restore.
func TestApplyChangesNothingIfADirectoryWasUnpackedAgain(t *testing.T) {
	t.Parallel()
	original := createSite(t)
	original.markDirectories("first")
	unpacked := original.copyAll()
	plan := unpacked.requirePlan()
	time.Sleep(20 * time.Millisecond) // The next lock file may reuse the inode, and birth times have the resolution of a clock tick.
	original.copyTo(unpacked, "backend-3")
	expected := unpacked.readFiles()
	require.ErrorContains(t, unpacked.openHost().Apply(plan, nil), "backend-3: ")
	require.Equal(t, expected, unpacked.readFiles())
}

func TestAbsentDirectoryJoinsOnlyIfItIsFromTheBackup(t *testing.T) {
	t.Parallel()
	original := createSite(t)
	original.markDirectories("first")
	backup, unpacked := original.copyAll(), original.copyAll()
	require.NoError(t, unpacked.runNode("storage-3"))
	plan := unpacked.requirePlan("storage-3")
	require.NoError(t, unpacked.openHost().Apply(plan, nil))
	require.ErrorIs(t, unpacked.runNode("storage-3"), datadir.ErrForeign)
	backup.copyTo(unpacked, "storage-3")
	require.NoError(t, unpacked.openHost().Apply(plan, nil))
	unpacked.requireAllNodesStart(plan.ClusterID)
}

func TestApplyKeepsOwnersModesAndComments(t *testing.T) {
	t.Parallel()
	unpacked := createSite(t).copyAll()
	link, target, previousID := filepath.Join(unpacked.path, config.FileName), filepath.Join(unpacked.path, "target"), unpacked.loadSettings().Cluster.ID
	comment, document := "# id = '"+previousID+"'\r\n", unpacked.readFiles()[link]
	require.NoError(t, errors.Join(os.WriteFile(target, []byte(comment+document), 0o600), os.Chmod(target, 0o640), os.Remove(link), os.Symlink(target, link)))
	owner := os.Geteuid()
	if owner == 0 {
		owner = 961
		require.NoError(t, exec.CommandContext(t.Context(), "chown", "-R", "961", unpacked.path).Run())
	}
	require.NoError(t, os.Remove(filepath.Join(unpacked.path, "storage-1", "lock")))
	plan := unpacked.requirePlan()
	require.NoError(t, unpacked.openHost().Apply(plan, nil))
	contents := unpacked.readFiles()
	require.Equal(t, comment+strings.Replace(document, previousID, plan.ClusterID, 1), contents[target])
	for path := range contents {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, owner, info.Sys().(*syscall.Stat_t).Uid, path)
		require.Equal(t, path == link || path == target, info.Mode() == 0o640, path)
	}
}

func TestClusterIDStaysValidAcrossRestores(t *testing.T) {
	t.Parallel()
	settings := createSite(t).loadSettings()
	settings.Cluster.ID = strings.Repeat("x", 32)
	var clusterIDs []string
	for range 3 {
		disk := identity.Disk{Joined: true}
		plan, err := NewPlan(settings, []datadir.Description{
			{Node: "storage-1", Role: "storage", ClusterID: settings.Cluster.ID, Disk: disk},
			{Node: "backend-1", Role: "backend", ClusterID: settings.Cluster.ID, Disk: disk},
		}, []string{"storage-2", "storage-3", "backend-2", "backend-3"})
		require.NoError(t, err)
		require.NotContains(t, clusterIDs, plan.ClusterID)
		settings.Cluster.ID, clusterIDs = plan.ClusterID, append(clusterIDs, plan.ClusterID)
		require.NoError(t, settings.Save(filepath.Join(t.TempDir(), config.FileName)))
	}
}

func TestMarkRefusesARunningClusterAndAUsedID(t *testing.T) {
	t.Parallel()
	s := createSite(t) // Its listeners stand for running nodes.
	s.markDirectories("first")
	require.NoError(t, s.runNode("backend-1"))
	expected := s.readFiles()
	messages := map[string]string{"first": "backend-1 has run since", "second": "nodes are running: gateway-1 at", "a b": "is invalid", "": "is invalid"}
	for backupID, message := range messages {
		_, err := s.openHost().MarkBackup(backupID)
		require.ErrorContains(t, err, message)
	}
	require.Equal(t, expected, s.readFiles())
}

func TestDocumentSurvivesLineEndingsButNoEdit(t *testing.T) {
	t.Parallel()
	plan, path := createSite(t).copyAll().requirePlan(), filepath.Join(t.TempDir(), "new", "plan.json")
	require.NoError(t, WriteDocument(path, plan))
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	var decoded Plan
	require.NoError(t, decodeDocument([]byte("\ufeff"+strings.ReplaceAll(string(encoded), "\n", "\r\n")), &decoded))
	require.True(t, slices.Equal(plan.Directories, decoded.Directories))
	require.ErrorContains(t, decodeDocument([]byte(strings.Replace(string(encoded), "storage-1", "storage-9", 1)), &decoded), "checksum")
	require.ErrorContains(t, decodeDocument(encoded, new(datadir.Description)), "unknown field")
}

func FuzzDecodeDocument(f *testing.F) {
	f.Add([]byte(`{"checksum": "297bd0aa", "content": {}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var plan Plan
		if decodeDocument(encoded, &plan) == nil {
			path := filepath.Join(t.TempDir(), "plan.json")
			require.NoError(t, errors.Join(WriteDocument(path, plan), ReadDocument(path, new(Plan))))
		}
	})
}
