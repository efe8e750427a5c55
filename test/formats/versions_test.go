package formats

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/datadir"
	"tenure/internal/platform/rpc/tcp"
)

type versions struct{ protocol, format int }

// codecDigests has the digest of the generated codecs under each pair of versions.
var codecDigests = map[versions]string{
	{protocol: 4, format: 4}: "65ee478e7b60e718",
	{protocol: 5, format: 5}: "a4e380b642ee2ea6",
	{protocol: 6, format: 5}: "eb274803f24203ed",
	{protocol: 7, format: 5}: "fcff856fb1cfd63d",
	{protocol: 8, format: 5}: "97c26f839c20b6a0",
	{protocol: 8, format: 6}: "ccacf1c242690b45",
	{protocol: 9, format: 6}: "85864bb3af5c080b",
}

// A reader skips a field that it does not know, so no other test notices that two builds with the same versions disagree.
func TestSchemaChangesOnlyWithItsVersions(t *testing.T) {
	source, digest := os.DirFS("../../internal"), sha256.New()
	require.NoError(t, fs.WalkDir(source, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_gen.go") {
			return err
		}
		content, err := fs.ReadFile(source, name)
		digest.Write(content)
		return err
	}))
	require.Equal(t, codecDigests[versions{tcp.ProtocolVersion, datadir.FormatVersion}], fmt.Sprintf("%.8x", digest.Sum(nil)),
		"a generated codec has changed: raise the versions as docs/formats.md says, and add their digest; replace a digest only if no encoded byte has changed")
}
