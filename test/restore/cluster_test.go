package restore

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// createReplacement returns a site with the secrets of original, whose nodes run on empty directories.
func createReplacement(original *site, options localcluster.Options) *site {
	options.IsRestore, options.Configure = true, func(settings *config.Config) {
		settings.Cluster.Secret, settings.S3 = original.Config.Cluster.Secret, original.Config.S3
		settings.Collection.GracePeriod, settings.Collection.Interval = "1s", "200ms"
	}
	replacement := createSite(original.t, options)
	replacement.environment = original.environment
	require.NoError(original.t, replacement.StartProcesses())
	return replacement
}

func (s *site) sendRequest(bucket string, request s3client.Request) (response s3client.Response) {
	s.t.Helper()
	require.NoError(s.t, s.NewClient(bucket).Do(s.t.Context(), &request, &response))
	return response
}

// The archive is a bucket of a second Tenure cluster.
func TestClusterRestoreAfterTheLossOfASite(t *testing.T) {
	t.Parallel()
	original, remote := startSite(t, "registry", "releases", "cache"), startSite(t, "backups")
	location := store.Location{
		URL: "s3://backups/contract", Endpoint: "http://" + remote.GetEndpoints()[0],
		AccessKeyID: remote.Config.S3.AccessKey, SecretAccessKey: remote.Config.S3.SecretKey,
	}
	bucketStore, err := store.Open(location)
	require.NoError(t, err)
	storetest.CheckContract(t, bucketStore)
	original.environment = []string{"TENURE_ARCHIVE_ACCESS_KEY_ID=" + location.AccessKeyID, "TENURE_ARCHIVE_SECRET_ACCESS_KEY=" + location.SecretAccessKey}
	fromFlags := []string{"--from", "s3://backups/site 1", "--endpoint", location.Endpoint}

	original.runCommand("bucket", "set", "cache", "--cache-size", "1GiB")
	original.runCommand("bucket", "set", "releases", "--copies", "3", "--quota", "1MiB")
	original.runCommand("rule", "set", "releases", "create-only")
	original.runCommand(append([]string{"backup", "start", "--to"}, fromFlags[1:]...)...)
	original.writeObjects("registry")
	original.putObject("cache", "entry", []byte("omitted"))
	original.putObject("releases", "1.0", buildBody("1.0", 700<<10))
	create := s3client.Request{Method: http.MethodPut, Key: "manifest", IfAbsent: true, ID: "create-1", Body: []byte("first")}
	firstETag := original.sendRequest("registry", create).ETag
	replace := s3client.Request{Method: http.MethodPut, Key: "manifest", IfMatch: firstETag, Body: create.Body}
	require.NotEqual(t, firstETag, original.sendRequest("registry", replace).ETag, "the version needs an opaque ETag")
	completion := original.uploadParts("registry", "unfinished", types.ChecksumAlgorithmSha256, types.ChecksumTypeComposite)
	var reader map[string]any
	require.NoError(t, json.Unmarshal([]byte(original.runCommand("key", "create", "--id", "reader", "--read", "releases", "--json")), &reader))
	point, expected := original.createPoint(fromFlags...), original.readObjects("registry", "")
	original.putObject("registry", "after the cut", nil)
	original.createPoint(fromFlags...)
	original.KillAll()

	restored := createReplacement(original, localcluster.Options{MetadataServers: 3, StorageServers: 4, Backend: config.BackendWideColumn})
	var commands errgroup.Group
	for range 2 { // Concurrent commands share the work.
		commands.Go(func() error {
			if output, err := restored.tryCommand(slices.Concat([]string{"restore", "--at", point.Time}, fromFlags)...); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	require.NoError(t, commands.Wait())
	require.Equal(t, expected, restored.readObjects("registry", ""))
	require.Empty(t, restored.readObjects("cache", ""))
	require.Equal(t, firstETag, restored.sendRequest("registry", create).ETag, "a retry gets its first outcome")
	require.Equal(t, expected, restored.readObjects("registry", ""))
	restored.checkReleases(reader["secret_key"].(string))
	_, err = restored.client.CompleteMultipartUpload(t.Context(), completion)
	require.NoError(t, err)
	require.Len(t, restored.readObjects("registry", "unfinished"), 1)
	restored.runCommand("fsck")

	directory := t.TempDir()
	restored.requireFailure(original.Config.Cluster.ID, append([]string{"backup", "start", "--to"}, fromFlags[1:]...)...)
	restored.requireFailure("it has never had a backup", "backup", "list")
	restored.runCommand("backup", "start", "--to", directory)
	require.Equal(t, point.Buckets, restored.createPoint("--from", directory).Buckets)
	restored.runCommand("backup", "restore", "--at", "latest", "registry/tree/", "--to-bucket", "copy")
	require.Equal(t, restored.readContents("registry", "tree/"), restored.readContents("copy", ""))
}

// checkReleases checks that the bucket has kept its access key, rule, quota and copies.
func (s *site) checkReleases(readerSecret string) {
	reader := &site{t: s.t, client: sdktest.NewClient(s.Cluster, 0, func(options *s3.Options) {
		options.Credentials = sdktest.ProvideCredentials("reader", readerSecret)
	})}
	require.Len(s.t, reader.readObjects("releases", ""), 1)
	require.Equal(s.t, 3, strings.Count(s.runCommand("locate", "releases", "1.0"), "good"))
	require.Equal(s.t, http.StatusForbidden, s.sendRequest("releases", s3client.Request{Method: http.MethodPut, Key: "1.0"}).Status)
	s.WaitForState("the usage is known", func() (bool, any) {
		output := s.runCommand("bucket", "list")
		return strings.Contains(output, "700 KiB"), output
	})
}

func TestInterruptedClusterRestoreServesNothingAndResumes(t *testing.T) {
	t.Parallel()
	original := startArchivedSite(t)
	original.KillAll()
	restored, arguments := createReplacement(original.site, localcluster.Options{StorageServers: 2}), []string{"restore", "--from", original.directory}
	restored.checkWrongSettings(original, arguments)

	undo := editFiles(t, original.directory, "packs", damageBody(buildBody("9", 32)))
	restored.requireFailure("read packs/", append(arguments, "--at", original.pointTime)...)
	restored.KillAll()
	require.NoError(t, restored.StartProcesses())
	current := restored.WaitForMap(func(current *clustermap.Map) bool {
		return len(current.Members) >= 3 && len(current.StorageServers) == 2
	})
	require.False(t, slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool { return shard.Owner != 0 }))
	restored.WaitForState("the status names the restore", func() (bool, any) {
		output, _ := restored.tryCommand("status")
		return strings.Contains(output, "if 'tenure restore --from' has stopped, repeat it"), output
	})
	restored.requireFailure("already exists", "create")
	restored.requireFailure("begun from the restore point "+original.pointTime, append(arguments, "--at", original.newestTime)...)

	undo()
	require.Contains(t, restored.runCommand(arguments...), "Restore point "+original.pointTime)
	require.Equal(t, original.expected, restored.readContents("registry", "tree/"))
	restored.putObject("registry", "tree/small/5", []byte("written after the restore"))
	expected := restored.readObjects("registry", "tree/small/")
	require.Contains(t, restored.runCommand(arguments...), "copied 0 objects")
	restored.checkCollection()
	require.Equal(t, expected, restored.readObjects("registry", "tree/small/"))
	restored.runCommand("fsck")
}

// checkWrongSettings requires that a refused restore leaves the cluster uncreated.
func (s *site) checkWrongSettings(original *archivedSite, arguments []string) {
	for expected, edit := range map[string]func(*config.Config){
		"cluster.secret is not that of": func(settings *config.Config) { settings.Cluster.Secret = config.Generate().Cluster.Secret },
		"set a new one":                 func(settings *config.Config) { settings.Cluster.ID = original.Config.Cluster.ID },
		"the archive has 4 shards":      func(settings *config.Config) { settings.Cluster.ShardCount++ },
	} {
		settings, path := *s.Config, filepath.Join(s.t.TempDir(), config.FileName)
		edit(&settings)
		require.NoError(s.t, settings.Save(path))
		s.requireFailure(expected, append(arguments, "--config", path)...)
	}
	secretPath, configPath := filepath.Join(s.t.TempDir(), "secret"), filepath.Join(s.t.TempDir(), config.FileName)
	initArguments := []string{"init", "--config", configPath, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--from", original.directory}
	s.requireFailure("needs --secret-file", initArguments...)
	require.NoError(s.t, os.WriteFile(secretPath, []byte("another secret\n"), 0o600))
	s.requireFailure("cluster.secret is not that of", append(initArguments, "--secret-file", secretPath)...)
	require.NoError(s.t, os.WriteFile(secretPath, []byte("\ufeffsecret = '"+original.Config.Cluster.Secret+"'\r\n"), 0o600))
	require.Contains(s.t, s.runCommand(append(initArguments, "--secret-file", secretPath)...), "tenure restore --from "+original.directory)
	written, err := config.Load(configPath)
	require.NoError(s.t, err)
	require.Equal(s.t, original.Config.Cluster.Secret, written.Cluster.Secret)
	require.Equal(s.t, shardCount, written.Cluster.ShardCount)

	// A later release may have written the newest restore point, so --at selects the one that init reads (bug 1160).
	require.NoError(s.t, os.Remove(configPath))
	initArguments = append(initArguments, "--secret-file", secretPath, "--at")
	s.requireFailure("no restore point", append(initArguments, "2001-01-01 00:00")...)
	require.Regexp(s.t, `tenure restore --from \S+ --at \d{4}-\S+ --config`, s.runCommand(append(initArguments, "latest")...))
}

// checkCollection deletes the large objects, and waits until a volume from the restore is gone.
func (s *site) checkCollection() {
	for _, key := range []string{"tree/large", "tree/composite", "tree/full"} {
		s.deleteObject("registry", key)
	}
	before := s.WaitForMap(func(*clustermap.Map) bool { return true })
	for _, process := range s.GetProcesses(config.RoleStorage) { // A restart seals the volumes.
		s.Restart(process)
	}
	s.WaitForMap(func(current *clustermap.Map) bool {
		return !current.Volumes.HasVolume(func(volume clustermap.Volume) bool { return volume.ID < before.NextVolumeID })
	})
}
