package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tenure/internal/archive/store"
)

// The variables with the credentials of an archive in a bucket. Those of the AWS CLI usually hold a key of this cluster, so they are not read.
const (
	archiveKeyVariable    = "TENURE_ARCHIVE_ACCESS_KEY_ID"
	archiveSecretVariable = "TENURE_ARCHIVE_SECRET_ACCESS_KEY"
)

// addArchiveFlags adds --flagName, which names an archive, and the flags of its S3 service. The result returns the location that they describe.
func addArchiveFlags(command *cobra.Command, flagName string) func() (store.Location, error) {
	var location store.Location
	flags := command.Flags()
	flags.StringVar(&location.URL, flagName, "",
		"the archive: a directory, or s3://BUCKET/PREFIX with a key in $"+archiveKeyVariable+" and $"+archiveSecretVariable)
	flags.StringVar(&location.Endpoint, "endpoint", "", "URL of the archive's S3 service")
	flags.StringVar(&location.Region, "region", "", "region of the archive's S3 service (default us-east-1)")
	caPath := flags.String("ca-file", "", "PEM certificates with which to verify --endpoint (default: the system's)")
	return func() (_ store.Location, err error) {
		switch {
		case location.URL == "" || !location.IsBucket() && strings.Contains(location.URL, "://"):
			return location, fmt.Errorf("--%s is %q, expected a directory or s3://BUCKET/PREFIX", flagName, location.URL)
		case !location.IsBucket() && location.Endpoint != "":
			return location, fmt.Errorf("--endpoint needs --%s s3://BUCKET/PREFIX, and %q is a directory", flagName, location.URL)
		case !location.IsBucket():
			location.URL, err = filepath.Abs(location.URL)
			return location, err
		case location.Endpoint == "":
			return location, fmt.Errorf("%s needs --endpoint, the URL of its S3 service", location.URL)
		}
		location.AccessKeyID, location.SecretAccessKey = os.Getenv(archiveKeyVariable), os.Getenv(archiveSecretVariable)
		if location.AccessKeyID == "" || location.SecretAccessKey == "" {
			return location, fmt.Errorf("%s needs an access key in $%s and $%s", location.URL, archiveKeyVariable, archiveSecretVariable)
		}
		if *caPath != "" {
			certificates, err := os.ReadFile(*caPath)
			if err != nil {
				return location, fmt.Errorf("--ca-file: %w", err)
			}
			location.CACertificates = string(certificates)
		}
		return location, nil
	}
}
