package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/node"
	"tenure/internal/node/admin"
	"tenure/internal/node/archiverestore"
	"tenure/internal/node/config"
)

// sourceFlags are the flags with which a command selects an archive and one of its restore points.
type sourceFlags struct {
	command       *cobra.Command
	getLocation   func() (store.Location, error)
	timeText      string
	secretPath    string
	acceptsDamage bool
	// client is set if the command restores into a running cluster.
	client *admin.Client
}

// addSourceFlags adds --from, and --at unless atUsage is empty.
func addSourceFlags(command *cobra.Command, atUsage string) *sourceFlags {
	flags := &sourceFlags{command: command, getLocation: addArchiveFlags(command, "from")}
	if atUsage != "" {
		command.Flags().StringVar(&flags.timeText, "at", "", atUsage+": "+archiverestore.TimeExamples)
	}
	return flags
}

// addNewClusterFlags adds the flags with which a command writes the configuration of a cluster that is to be restored.
func addNewClusterFlags(command *cobra.Command) *sourceFlags {
	flags := addSourceFlags(command, clusterTimeUsage)
	command.Flags().StringVar(&flags.secretPath, "secret-file", "",
		"with --from: a file with the archived cluster's cluster.secret, or its configuration file, whose S3 key is then kept too")
	return flags
}

// addOwnArchiveFlags is addSourceFlags, with the archive of the cluster's backup as the default of --from.
func addOwnArchiveFlags(command *cobra.Command, atUsage string) *sourceFlags {
	flags, loadConfig := addSourceFlags(command, atUsage), addConfigFlag(command)
	flags.setDefaultLocation(func() (location store.Location, err error) {
		settings, err := loadConfig()
		if err != nil {
			return location, err
		}
		client, closeClient, err := node.ConnectAdmin(command.Context(), settings)
		if err != nil {
			return location, err
		}
		defer closeClient()
		return readOwnArchive(client)
	})
	return flags
}

// setDefaultLocation makes the command use getDefault unless it has a flag that names an archive.
func (f *sourceFlags) setDefaultLocation(getDefault func() (store.Location, error)) {
	getNamed := f.getLocation
	f.getLocation = func() (store.Location, error) {
		if slices.ContainsFunc([]string{"from", "endpoint", "region", "ca-file"}, f.command.Flags().Changed) {
			return getNamed()
		}
		location, err := getDefault()
		if err != nil {
			err = fmt.Errorf("without --from, the cluster must name the archive: %w", err)
		}
		return location, err
	}
}

func readOwnArchive(client *admin.Client) (store.Location, error) {
	current, err := client.ReadMap()
	if err != nil {
		return store.Location{}, err
	} else if current.Backup == nil {
		return store.Location{}, errors.New("it has never had a backup")
	}
	return node.GetArchiveLocation(client.Settings, &current.Backup.Settings)
}

// isUsed reports whether --from is given. It returns an error for a flag that needs it.
func (f *sourceFlags) isUsed() (bool, error) {
	flags := f.command.Flags()
	for _, name := range []string{"at", "accept-damage", "secret-file", "endpoint", "region", "ca-file"} {
		if flags.Changed(name) && !flags.Changed("from") {
			return false, fmt.Errorf("--%s needs --from, the archive to restore", name)
		}
	}
	return flags.Changed("from"), nil
}

// parseLocalTime refuses a text that needs the machine's zone if that is unknown. Package time takes a TZ that names no zone file for UTC.
func parseLocalTime(text string) (time.Time, error) {
	now, rule := time.Now(), strings.TrimPrefix(os.Getenv("TZ"), ":")
	if time.Local.String() != "UTC" || rule == "" || rule == "UTC" {
		return archiverestore.ParseTime(text, now)
	}
	if zone, isValid := archiverestore.ParseZoneRule(rule); isValid {
		return archiverestore.ParseTime(text, now.In(zone))
	}
	moment, err := archiverestore.ParseTime(text, now)
	// A text without a zone is another instant at this offset, which is the highest, so it is not refused as one of the future.
	if shifted, _ := archiverestore.ParseTime(text, now.In(time.FixedZone("", 14*60*60))); !shifted.Equal(moment) {
		return moment, fmt.Errorf("%q has no zone, and TZ=%q is unknown; add an offset such as +02:00, or UTC", text, rule)
	}
	return moment, err
}

// openSource returns the archive, and the moment of --at, which is zero for the newest restore point.
func (f *sourceFlags) openSource() (source *archiverestore.Source, moment time.Time, err error) {
	if f.command.Flags().Changed("at") {
		if moment, err = parseLocalTime(f.timeText); err != nil {
			return nil, moment, fmt.Errorf("--at %w", err)
		}
		if formatted := moment.UTC().Format(archiverestore.TimeLayout); !moment.IsZero() && formatted != f.timeText {
			fmt.Fprintf(f.command.ErrOrStderr(), "--at %q is %s\n", f.timeText, formatted)
		}
	}
	location, err := f.getLocation()
	if err != nil {
		return nil, moment, err
	}
	opened, err := store.Open(location)
	if err == nil {
		source, err = archiverestore.OpenSource(opened, location.URL)
	}
	if err == nil && source.HeaderErr != nil {
		consequence := "its copy is used"
		if source.Header.SecretCheck == nil {
			consequence = "nothing checks that a restored cluster has the archived cluster.secret and a new cluster.id"
		}
		fmt.Fprintf(f.command.ErrOrStderr(), "Warning: %v; %s\n", source.HeaderErr, consequence)
	}
	if err != nil || f.client == nil {
		return source, moment, err
	}
	current, err := f.client.ReadMap()
	if err == nil {
		source.CompareWithMap(current, f.client.Settings.Cluster.ID)
	}
	return source, moment, err
}

// readPoint returns the archive, and the restore point that the flags select.
func (f *sourceFlags) readPoint() (*archiverestore.Source, *archive.Point, error) {
	source, moment, err := f.openSource()
	if err != nil {
		return nil, nil, err
	}
	id, err := source.SelectPoint(moment)
	if err != nil {
		return nil, nil, err
	}
	point, err := source.ReadPoint(id)
	return source, point, err
}

// prepareSettings returns a function that gives a new configuration what it must share with the archived cluster,
// and the ID of the restore point that it read.
func (f *sourceFlags) prepareSettings() (configure func(*config.Config), pointID archive.PointID, err error) {
	source, point, err := f.readPoint()
	if err != nil {
		return nil, pointID, err
	}
	if f.secretPath == "" {
		return nil, pointID, errors.New("--from needs --secret-file, a file with the cluster.secret of the archived cluster, or its configuration file")
	}
	archived, err := readArchivedSecrets(f.secretPath)
	if err != nil {
		return nil, pointID, fmt.Errorf("--secret-file: %w", err)
	}
	if err := source.CheckSecret(archived.Cluster.Secret); err != nil {
		return nil, pointID, fmt.Errorf("--secret-file %s: %w", f.secretPath, err)
	}
	return func(settings *config.Config) {
		settings.Cluster.Secret, settings.Cluster.ShardCount = archived.Cluster.Secret, len(point.Shards)
		if archived.S3.AccessKey != "" {
			settings.S3.AccessKey, settings.S3.SecretKey, settings.S3.Region = archived.S3.AccessKey, archived.S3.SecretKey, archived.S3.Region
		}
	}, point.GetID(), nil
}

// readArchivedSecrets reads a configuration file, or a file with only the secret, which may still have its key and quotes.
func readArchivedSecrets(path string) (*config.Config, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return config.Load(path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(content, []byte("[cluster]")) {
		return config.Parse(path, content)
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if key, value, hasKey := strings.Cut(secret, "="); hasKey && strings.TrimSpace(key) == "secret" {
		secret = value
	}
	var settings config.Config
	settings.Cluster.Secret = strings.Trim(secret, `"' `)
	return &settings, nil
}

// cancelOnInterrupt returns a context that the first SIGINT or SIGTERM cancels. A second one ends the process.
func cancelOnInterrupt(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// runWithProgress calls task, and meanwhile prints the result of describe periodically.
func runWithProgress(output io.Writer, describe func() string, task func() error) error {
	var printer sync.WaitGroup
	defer printer.Wait()
	done, startTime := make(chan struct{}), time.Now()
	defer close(done)
	printer.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-done:
				return
			case <-ticks:
				fmt.Fprintf(output, "%5.0f s  %s\n", time.Since(startTime).Seconds(), describe())
			}
		}
	})
	return task()
}
