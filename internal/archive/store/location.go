package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const bucketScheme = "s3://"

// Location says where an archive is. All fields but URL are for a bucket.
type Location struct {
	// URL is the absolute path of a directory, or s3://BUCKET/PREFIX.
	URL string
	// Endpoint is the URL of the S3 service. It has no default, so that nothing is sent to a service that the operator has not named.
	Endpoint string
	// Region is "us-east-1" if it is empty.
	Region                       string
	AccessKeyID, SecretAccessKey string
	// CACertificates holds the PEM certificates that the endpoint is verified with. If it is empty, the system's are used.
	CACertificates string
}

// IsBucket reports whether the archive is in an S3 bucket.
func (l Location) IsBucket() bool { return strings.HasPrefix(l.URL, bucketScheme) }

// String returns URL, so that no log shows the credentials.
func (l Location) String() string { return l.URL }

// Open returns the Store at location, without accessing it. Its calls fail while the directory or the bucket is absent.
func Open(location Location) (Store, error) {
	switch {
	case location.IsBucket():
		return openBucket(location)
	case !filepath.IsAbs(location.URL):
		return nil, fmt.Errorf("archive %q is neither an absolute path nor s3://BUCKET/PREFIX", location.URL)
	}
	return &directory{root: filepath.Clean(location.URL)}, nil
}

// Create is Open, and also creates an absent directory. It creates no bucket.
func Create(location Location) (Store, error) {
	opened, err := Open(location)
	if created, isDirectory := opened.(*directory); isDirectory {
		if err = os.MkdirAll(created.root, directoryMode); err == nil {
			err = syncDirectory(filepath.Dir(created.root))
		}
	}
	return opened, err
}
