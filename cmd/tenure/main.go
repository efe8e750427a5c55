// Command tenure runs and administers an S3-compatible object store with atomic conditional writes.
package main

import (
	"os"

	"tenure/internal/cli"
)

// version is set by the release build. If it is empty, the module's version is used.
var version string

func main() { os.Exit(cli.Run(version, os.Args[1:], os.Stdout, os.Stderr)) }
