package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/bench"
	"tenure/internal/tools/s3client"
)

// targetFlags selects the S3 store that bench and verify use.
type targetFlags struct {
	options     s3client.Options
	clusterPath string
	configPath  string
	caPath      string
}

func addTargetFlags(command *cobra.Command, defaultBucket string) *targetFlags {
	target := &targetFlags{options: s3client.GetDefaultOptions()}
	options, flags := &target.options, command.Flags()
	flags.StringVar(&target.clusterPath, "cluster", "", "`path` of a cluster.json, which supplies endpoints, credentials and server processes")
	flags.StringVar(&target.configPath, "config", "", "`path` of a Tenure configuration, which supplies endpoints and credentials")
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "S3 endpoints as [https://]HOST:PORT; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringVar(&options.Bucket, "bucket", defaultBucket, "bucket name")
	flags.StringVar(&options.Region, "region", options.Region, "signing region")
	flags.StringVar(&target.caPath, "ca-file", "", "`path` of the PEM certificates to trust for https endpoints")
	flags.BoolVar(&options.UnsignedPayload, "unsigned-payload", false, "do not sign the SHA-256 of bodies")
	flags.DurationVar(&options.Timeout, "timeout", options.Timeout, "limit for a request with its retries")
	flags.DurationVar(&options.AttemptTimeout, "attempt-timeout", options.AttemptTimeout, "limit for one attempt")
	command.MarkFlagsOneRequired("cluster", "config", "endpoints")
	return target
}

// describeCluster reads --cluster, or else --config, or else the credentials in the environment.
func (t *targetFlags) describeCluster() (cluster localcluster.Description, err error) {
	switch {
	case t.clusterPath != "":
		content, err := os.ReadFile(t.clusterPath)
		if err = cmp.Or(err, json.Unmarshal(content, &cluster)); err != nil {
			return cluster, fmt.Errorf("read cluster file %s: %w", t.clusterPath, err)
		}
	case t.configPath != "":
		settings, err := config.Load(t.configPath)
		if err != nil {
			return cluster, err
		}
		cluster.AccessKey, cluster.SecretKey = settings.S3.AccessKey, settings.S3.SecretKey
		t.options.Region = settings.S3.Region
		scheme := "http://"
		if settings.S3.CertificateFile != "" {
			scheme = "https://"
		}
		for _, gateway := range settings.GetNodes(config.RoleGateway) {
			cluster.Endpoints = append(cluster.Endpoints, scheme+gateway.S3Address)
		}
	default:
		cluster.AccessKey, cluster.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		t.options.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
		if cluster.AccessKey == "" || cluster.SecretKey == "" {
			err = errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --cluster or --config")
		}
	}
	return cluster, err
}

// createClient also returns the server processes of --cluster.
func (t *targetFlags) createClient() (*s3client.Client, []bench.Process, error) {
	cluster, err := t.describeCluster()
	if err != nil {
		return nil, nil, err
	}
	options := t.options
	options.AccessKey, options.SecretKey = cluster.AccessKey, cluster.SecretKey
	if len(options.Endpoints) == 0 {
		options.Endpoints = cluster.Endpoints
	}
	if t.caPath != "" {
		certificates, err := os.ReadFile(t.caPath)
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		if !options.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, nil, cmp.Or(err, fmt.Errorf("--ca-file %s has no PEM certificate", t.caPath))
		}
	}
	var servers []bench.Process
	for _, process := range cluster.Processes {
		servers = append(servers, bench.Process{Role: string(process.Role), PID: process.PID})
	}
	client, err := s3client.New(options)
	return client, servers, err
}

// connectAdmin connects to the nodes of --config.
func (t *targetFlags) connectAdmin(ctx context.Context) (client *admin.Client, closeClient func(), err error) {
	settings, err := config.Load(t.configPath)
	if err != nil {
		return nil, nil, err
	}
	return node.ConnectAdmin(ctx, settings)
}

// selectOwnedKeys returns a predicate for the keys that the metadata server nodeName owns now.
func (t *targetFlags) selectOwnedKeys(ctx context.Context, store *s3client.Client, workload, nodeName string) (func(bucket, key string) bool, error) {
	if t.configPath == "" {
		return nil, errors.New("--affected-node requires --config")
	}
	bucketNames := []string{store.GetBucket()}
	if workload == bench.WorkloadSteady {
		bucketNames = append(bucketNames, store.GetBucket()+bench.ManifestBucketSuffix)
	}
	client, closeClient, err := t.connectAdmin(ctx)
	if err != nil {
		return nil, err
	}
	defer closeClient()
	var current *clustermap.Map
	bucketIDs := map[string]clustermap.BucketID{}
	for _, name := range bucketNames {
		if err := store.WithBucket(name).EnsureBucket(ctx); err != nil {
			return nil, err
		}
		bucket, latest, err := client.FindBucket(name)
		if err != nil {
			return nil, err
		}
		bucketIDs[name], current = bucket.ID, latest
	}
	member := current.FindMemberByName(nodeName)
	if member == nil {
		return nil, fmt.Errorf("--affected-node %q is not a running metadata server", nodeName)
	}
	return func(bucket, key string) bool {
		return current.Shards[current.GetShardID(bucketIDs[bucket], key)].Owner == member.Incarnation
	}, nil
}

// resultFlags selects how bench and verify print a result.
type resultFlags struct {
	isJSON bool
	path   string
}

// checkedResult is a result that can describe itself and pass or fail.
type checkedResult interface {
	FormatText() string
	GetError() error
}

func addResultFlags(command *cobra.Command) *resultFlags {
	output := &resultFlags{}
	command.Flags().BoolVar(&output.isJSON, "json", false, "print JSON instead of text")
	command.Flags().StringVarP(&output.path, "output", "o", "", "also write the result as JSON to this `path`")
	return output
}

// getSnapshotPath returns --output, unless that is a device, a pipe or a link, which a rename would replace.
func (f *resultFlags) getSnapshotPath() string {
	if info, err := os.Lstat(f.path); err == nil && !info.Mode().IsRegular() {
		return ""
	}
	return f.path
}

// printResult returns the result's own error after it has written the result.
func (f *resultFlags) printResult(command *cobra.Command, result checkedResult) error {
	document, err := json.Marshal(result)
	if err != nil {
		return err
	}
	document = append(document, '\n')
	var fileError error
	if f.path != "" {
		fileError = os.WriteFile(f.path, document, 0o644)
	}
	if !f.isJSON {
		document = []byte(result.FormatText())
	}
	_, err = command.OutOrStdout().Write(document)
	return errors.Join(result.GetError(), fileError, err)
}
