// Command tenure runs and administers an S3-compatible object store with atomic conditional writes.
package main

import (
	"os"

	"tenure/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr)) }
