package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tenure/internal/bench"
	"tenure/internal/localcluster"
	"tenure/internal/s3client"
)

// targetFlags selects the S3 store that bench and verify use.
type targetFlags struct {
	options     s3client.Options
	clusterPath string
	caPath      string
}

func addTargetFlags(command *cobra.Command, defaultBucket string) *targetFlags {
	target := &targetFlags{options: s3client.GetDefaultOptions()}
	options, flags := &target.options, command.Flags()
	flags.StringVar(&target.clusterPath, "cluster", "", "`path` of a cluster.json, which supplies endpoints, credentials and server processes")
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "S3 endpoints as [https://]HOST:PORT; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringVar(&options.Bucket, "bucket", defaultBucket, "bucket name")
	flags.StringVar(&options.Region, "region", options.Region, "signing region")
	flags.StringVar(&target.caPath, "ca-file", "", "`path` of the PEM certificates to trust for https endpoints")
	flags.BoolVar(&options.UnsignedPayload, "unsigned-payload", false, "do not sign the SHA-256 of bodies")
	flags.DurationVar(&options.Timeout, "timeout", options.Timeout, "limit for a request with its retries")
	flags.DurationVar(&options.AttemptTimeout, "attempt-timeout", options.AttemptTimeout, "limit for one attempt")
	command.MarkFlagsOneRequired("cluster", "endpoints")
	return target
}

func readClusterFile(path string) (cluster localcluster.Description, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &cluster)
	}
	if err != nil {
		return cluster, fmt.Errorf("read cluster file %s: %w", path, err)
	}
	return cluster, nil
}

// createClient also returns the server processes of --cluster.
func (t *targetFlags) createClient() (*s3client.Client, []bench.Process, error) {
	cluster := localcluster.Description{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if t.clusterPath != "" {
		var err error
		if cluster, err = readClusterFile(t.clusterPath); err != nil {
			return nil, nil, err
		}
	} else if cluster.AccessKey == "" || cluster.SecretKey == "" {
		return nil, nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --cluster")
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
