package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/tools/s3client"
)

// backupSite is a cluster of three hosts, each with its own data root and backup directory.
type backupSite struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
}

func listBackupHosts() []string { return []string{"host-1", "host-2", "host-3"} }

func startBackupSite(t *testing.T, backend string) *backupSite {
	site := &backupSite{t: t, directory: t.TempDir()}
	site.Cluster = clustertest.Start(t, localcluster.Options{Backend: backend, Gateways: 3, Configure: func(settings *config.Config) {
		settings.Cluster.ShardCount = 6
		for index := range settings.Nodes {
			node := &settings.Nodes[index]
			if node.Host = "host-" + node.Name[len(node.Name)-1:]; node.Role.IsStateful() {
				node.DataDirectory = filepath.Join(site.directory, "data", node.Host, node.Name)
				if node.Host == "host-3" {
					continue
				}
				// The directory is on another disk, and so is not replaced by a restore.
				disk := filepath.Join(site.directory, "data", "disks", node.Name)
				require.NoError(t, errors.Join(os.MkdirAll(disk, 0o700), os.MkdirAll(filepath.Dir(node.DataDirectory), 0o700), os.Symlink(disk, node.DataDirectory)))
			}
		}
	}})
	return site
}

// readBackupSteps returns, for each numbered step under heading in docs/backup.md, its text, "one" or "every", and its script.
func readBackupSteps(t *testing.T, heading string) [][]string {
	_, section, _ := strings.Cut(readRepositoryFile(t, "docs/backup.md"), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	section = strings.ReplaceAll(section, "-o tenure", fmt.Sprint("-o ", os.Getuid()))
	steps := regexp.MustCompile("(?s)\n\\d+\\. On (one|every) host.*?```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	require.Len(t, steps, strings.Count(section, "```sh"))
	require.NotEmpty(t, steps)
	return steps
}

// readFileStep returns the script under heading that packs or unpacks the files.
func readFileStep(t *testing.T, heading string) string {
	steps := readBackupSteps(t, heading)
	return steps[slices.IndexFunc(steps, func(step []string) bool { return strings.Contains(step[2], " tar ") })][2]
}

// runProcedure runs the numbered steps under heading in docs/backup.md. It calls afterStep with the number of each.
func (s *backupSite) runProcedure(heading string, afterStep func(number int), skippedNumbers ...int) {
	for index, step := range readBackupSteps(s.t, heading) {
		if slices.Contains(skippedNumbers, index+1) {
			continue
		}
		hosts, script := listBackupHosts(), strings.TrimSpace(step[2])
		if step[1] == "one" {
			hosts = hosts[:1]
		}
		for _, host := range hosts {
			if strings.HasPrefix(script, "systemctl ") {
				s.runSystemctl(host, strings.Fields(strings.ReplaceAll(script, "'", "")))
				continue
			}
			command := exec.CommandContext(s.t.Context(), "bash", "-euo", "pipefail", "-c", `tenure() { "$EXECUTABLE" "$@"; }`+"\n"+script)
			command.Env = append(os.Environ(), "EXECUTABLE="+s.Executable, "TENURE_CONFIG="+s.ConfigPath,
				"DATA_ROOT="+filepath.Join(s.directory, "data", host), "BACKUP="+filepath.Join(s.directory, "backup", host),
				"BACKUP_ID=first", "RESTORE="+filepath.Join(s.directory, "restore"),
				"DATA_DIRS="+strings.ReplaceAll("storage-N backend-N", "N", strings.TrimPrefix(host, "host-")))
			output, err := command.CombinedOutput()
			require.NoError(s.t, err, "%s\n%s", script, output)
		}
		afterStep(index + 1)
	}
}

// runSystemctl starts or stops the processes of host whose unit names match one of arguments, all at once as systemd does.
func (s *backupSite) runSystemctl(host string, arguments []string) {
	var group errgroup.Group
	for _, process := range s.Processes {
		isSelected := process.Host == host && slices.ContainsFunc(arguments[2:], func(pattern string) bool {
			matches, _ := path.Match(pattern, fmt.Sprintf("tenure-%s@%s", process.Role, process.Name))
			return matches
		})
		if isSelected && arguments[1] == "start" {
			group.Go(process.Start)
		} else if isSelected && process.IsRunning() {
			group.Go(func() error { return process.Terminate(waitTimeout) })
		}
	}
	require.NoError(s.t, group.Wait())
}

func TestBackUpAndRestore(t *testing.T) {
	for backend, isSiteLost := range map[string]bool{config.BackendOrdered: false, config.BackendWideColumn: true} {
		t.Run(fmt.Sprintf("%s,site_lost=%t", backend, isSiteLost), func(t *testing.T) {
			t.Parallel()
			site := startBackupSite(t, backend)
			administrator := site.NewClient("bucket")
			keys := createObjects(t, administrator, 50)
			etag := sendRequest(t, administrator, buildCreateRequest()).ETag
			runCommand(t, site.Cluster, "rule", "set", "bucket/object-", "create-only")
			secret := readJSON[map[string]string](t, site.Cluster, "key", "create", "--id", "runner", "--write", "bucket")["secret_key"]
			site.runProcedure("Copy a stopped cluster", func(int) {})

			require.Equal(t, http.StatusOK, createObject(t, administrator, "later"))
			require.Equal(t, http.StatusNoContent, sendRequest(t, administrator, s3client.Request{Method: http.MethodDelete, Key: keys[0]}).Status)
			runCommand(t, site.Cluster, "key", "delete", "runner")
			if isSiteLost {
				site.KillAll()
				require.NoError(t, os.RemoveAll(filepath.Join(site.directory, "data")))
				require.NoError(t, os.Remove(site.ConfigPath))
			} else { // An earlier restore has left the files that it set aside.
				site.runProcedure("Restore copied directories", func(int) {}, 10)
				require.Equal(t, http.StatusOK, createObject(t, administrator, "later"))
			}
			site.runProcedure("Restore copied directories", func(number int) {
				if number == 4 && isSiteLost {
					oldSubnet := regexp.MustCompile(`^\d+\.\d+\.\d+\.`).FindString(site.Processes[0].Address)
					editFile(t, site.ConfigPath, strings.NewReplacer(oldSubnet, clustertest.ReserveSubnet(t)+".").Replace)
				}
			})

			restored, err := config.Load(site.ConfigPath)
			require.NoError(t, err)
			require.NotEqual(t, site.Config.Cluster.ID, restored.Cluster.ID)
			runner := newClient(t, []string{"http://" + restored.GetNodes(config.RoleGateway)[0].S3Address}, "bucket", "runner", secret)
			requireObjects(t, runner, keys...)
			require.Equal(t, etag, sendRequest(t, runner, s3client.Request{Method: http.MethodHead, Key: "manifest"}).ETag)
			require.Equal(t, http.StatusOK, createObject(t, runner, "later"))
			require.NotEqual(t, http.StatusOK, sendRequest(t, runner, s3client.Request{Method: http.MethodPut, Key: keys[1]}).Status, "the rule must be restored")
			retrier := newClient(t, []string{"http://" + restored.GetNodes(config.RoleGateway)[1].S3Address}, "bucket", restored.S3.AccessKey, restored.S3.SecretKey)
			require.Equal(t, http.StatusOK, sendRequest(t, retrier, buildCreateRequest()).Status, "the request's outcome must be restored")
			requireTwoCopies(t, site.Cluster, len(keys)+2)
		})
	}
}

// The steps run without `sh -e`, as in an operator's shell.
func TestIncompleteBackupFailsAndDoesNotVerify(t *testing.T) {
	copyScript, verifyScript := readFileStep(t, "Copy a stopped cluster"), readBackupSteps(t, "Restore copied directories")[0][2]
	for _, isDiskPresent := range []bool{true, false} {
		directory := t.TempDir()
		configPath, dataRoot, disk := filepath.Join(directory, "tenure.toml"), filepath.Join(directory, "data"), filepath.Join(directory, "disk")
		require.NoError(t, errors.Join(os.WriteFile(configPath, nil, 0o600), os.Mkdir(dataRoot, 0o700), os.Symlink(disk, filepath.Join(dataRoot, "storage-1"))))
		if isDiskPresent {
			require.NoError(t, os.Mkdir(disk, 0o700))
		}
		for _, script := range []string{copyScript, verifyScript} {
			command := exec.CommandContext(t.Context(), "bash", "-c", script)
			command.Env = append(os.Environ(), "TENURE_CONFIG="+configPath, "DATA_ROOT="+dataRoot, "BACKUP="+filepath.Join(directory, "backup"), "DATA_DIRS=")
			output, err := command.CombinedOutput()
			require.Equal(t, isDiskPresent, err == nil, "isDiskPresent=%t\n%s\n%s", isDiskPresent, script, output)
		}
	}
}

// The current user stands for tenure. Only root can give the backup the user ID that tenure had on the lost machine.
func TestRestoreOfTheFilesOnANewMachine(t *testing.T) {
	copyScript, restoreScript := readFileStep(t, "Copy a stopped cluster"), readFileStep(t, "Restore copied directories")
	for _, dataDirectory := range []string{"storage-1", "."} {
		directory := t.TempDir()
		configPath, dataRoot, backup := filepath.Join(directory, "tenure.toml"), filepath.Join(directory, "data"), filepath.Join(directory, "backup")
		require.NoError(t, os.WriteFile(configPath, nil, 0o600))
		createDataDirectory(t, filepath.Join(dataRoot, dataDirectory))
		for _, script := range []string{copyScript, `[ "$UID" != 0 ] || chown 961 "$BACKUP/tenure.toml"`, restoreScript, `[ "$(stat -c %u:%a "$TENURE_CONFIG")" = "$UID:600" ]`} {
			command := exec.CommandContext(t.Context(), "bash", "-c", script)
			command.Env = append(os.Environ(), "TENURE_CONFIG="+configPath, "DATA_ROOT="+dataRoot, "BACKUP="+backup, "DATA_DIRS="+dataDirectory)
			output, err := command.CombinedOutput()
			assert.NoError(t, err, "dataDirectory=%s\n%s\n%s", dataDirectory, script, output)
		}
	}
}

func createDataDirectory(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for _, name := range []string{"identity.json", datadir.BackupIDFileName} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
}

// runFileStep runs readFileStep(heading) on the files tenure.toml, fstab, data and backup in directory.
func runFileStep(t *testing.T, heading, directory, dataDirectories string) error {
	command := exec.CommandContext(t.Context(), "bash", "-c", readFileStep(t, heading))
	command.Env = append(os.Environ(), "TENURE_CONFIG="+directory+"/tenure.toml", "LIBMOUNT_FSTAB="+directory+"/fstab",
		"DATA_ROOT="+directory+"/data", "BACKUP="+directory+"/backup", "DATA_DIRS="+dataDirectories)
	output, err := command.CombinedOutput()
	t.Logf("%s: %s", heading, output)
	return err
}

func TestBackupRefusesAnUnmountedDataDirectory(t *testing.T) {
	for _, mountPoint := range []string{"data/storage-1", "data/backend-1", "data"} {
		directory := t.TempDir()
		createDataDirectory(t, directory+"/data/storage-1")
		createDataDirectory(t, directory+"/data/backend-1")
		emptied := filepath.Join(directory, mountPoint)
		require.NoError(t, errors.Join(os.WriteFile(directory+"/tenure.toml", nil, 0o600), os.RemoveAll(emptied), os.Mkdir(emptied, 0o700)))
		require.Error(t, runFileStep(t, "Copy a stopped cluster", directory, "storage-1 backend-1"), "mountPoint=%s", mountPoint)
		require.NoFileExists(t, directory+"/backup/SHA256SUMS")
		require.NoError(t, runFileStep(t, "Copy a stopped cluster", directory, ""), "a host may have no data directory")
	}
}

func TestRestoreRefusesAnUnmountedDataDirectory(t *testing.T) {
	for _, isDangling := range []bool{true, false} {
		t.Run(fmt.Sprint("is_dangling=", isDangling), func(t *testing.T) {
			directory := t.TempDir()
			disk, link := directory+"/disk", directory+"/data/storage-1"
			createDataDirectory(t, disk)
			createDataDirectory(t, directory+"/data/backend-1")
			require.NoError(t, errors.Join(os.WriteFile(directory+"/tenure.toml", nil, 0o600), os.Symlink(disk, link)))
			require.NoError(t, runFileStep(t, "Copy a stopped cluster", directory, "storage-1 backend-1"))
			require.NoError(t, os.RemoveAll(disk))
			if !isDangling {
				require.NoError(t, errors.Join(os.Mkdir(disk, 0o700), os.WriteFile(directory+"/fstab", []byte("tmpfs "+disk+" tmpfs defaults 0 0\n"), 0o600)))
			}
			require.Error(t, runFileStep(t, "Restore copied directories", directory, "storage-1 backend-1"))
			require.NoFileExists(t, link+"/identity.json")
			require.NoFileExists(t, directory+"/data/backend-1/identity.json.before-restore")

			require.NoError(t, errors.Join(os.MkdirAll(disk, 0o700), os.WriteFile(directory+"/fstab", nil, 0o600)))
			require.NoError(t, runFileStep(t, "Restore copied directories", directory, "storage-1 backend-1"))
			require.FileExists(t, disk+"/identity.json")
		})
	}
}

func TestRestoreChecksTheMountPointsAboveAndBelowTheDataRoot(t *testing.T) {
	for mountPoint, isRefused := range map[string]bool{"": true, "/data/": true, "/data/storage-1": true, "/dat": false, "/data-other": false} {
		directory := t.TempDir()
		createDataDirectory(t, directory+"/data/storage-1")
		require.NoError(t, os.WriteFile(directory+"/tenure.toml", nil, 0o600))
		require.NoError(t, runFileStep(t, "Copy a stopped cluster", directory, "storage-1"))
		table := "tmpfs / tmpfs defaults 0 0\ntmpfs " + directory + mountPoint + " tmpfs defaults 0 0\n/swapfile none swap sw 0 0\n"
		require.NoError(t, errors.Join(os.RemoveAll(directory+"/data"), os.WriteFile(directory+"/fstab", []byte(table), 0o600)))
		assert.Equal(t, isRefused, runFileStep(t, "Restore copied directories", directory, "storage-1") != nil, "mountPoint=%q", mountPoint)
	}
}
