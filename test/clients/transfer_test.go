package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCRTTransferClient(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.copyTestData("crt_ordering.py")
	f.runScript("mkdir site\nmv crt_ordering.py site/sitecustomize.py\nexport PYTHONPATH=$PWD/site\n" + f.readSnippet("CRT transfer client") + `
		diff -r tree restored
		aws s3 cp --endpoint-url "$AWS_ENDPOINT_URL" --debug s3://data/tree/empty empty 2>debug.log
		grep -q s3transfer.crt debug.log
		cmp empty tree/empty`)
}

func TestMinioCommandLine(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.writeFile("artifact.tar", nil)
	require.Contains(t, f.runScript(f.readSnippet("mc")), "scratch/")
	f.runScript("mc cp --recursive tree/ tenure/data/tree/")
	// A mirror from the store lists with metadata=true, and exits with 0 even if that fails.
	f.runScript(`mc mirror --preserve tenure/data/tree tenure/data/copy
		mc mirror --preserve tenure/data/copy restored
		diff -r tree restored
		mc stat tenure/data/tree/large
		mc rb --force tenure/data`)
}

func TestS5cmd(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	// s5cmd encodes a space in a copy's source as a plus sign.
	f.writeFile("tree/a b", []byte("space"))
	f.writeFile("tree/a+b", []byte("plus"))
	f.runScript(f.readSnippet("s5cmd") + `
		s5cmd cp --metadata-directive COPY 's3://data/tree/*' s3://data/copy/
		s5cmd cp 's3://data/copy/*' restored/
		diff -r tree restored
		s5cmd rm 's3://data/*'
		s5cmd rb s3://data`)
}

func TestS3cmd(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runScript(f.readSetup("s3cmd", "s3cmd put") + `
		s3cmd put --recursive tree/ s3://data/tree/
		s3cmd cp --recursive s3://data/tree/ s3://data/copy/
		mkdir restored
		s3cmd sync s3://data/copy/ restored/
		diff -r tree restored
		s3cmd info s3://data/tree/large
		s3cmd rb --recursive --force s3://data`)
}

// s3cmd sends the headers of a HEAD response with these copies, x-amz-expiration included.
func TestS3cmdCopiesAnObjectThatExpires(t *testing.T) {
	f := startFixture(t)
	f.writeFile("source", make([]byte, 6<<20))
	f.runScript(f.readSetup("s3cmd", "s3cmd put") + `
		s3cmd expire --expiry-days 2 s3://cache
		s3cmd put source s3://cache/source
		aws s3api head-object --bucket cache --key source | grep expiry-date
		s3cmd modify --add-header=cache-control:no-cache s3://cache/source
		s3cmd cp --add-header=amz-sdk-invocation-id:1 s3://cache/source s3://cache/first
		echo multipart_copy_chunk_size_mb = 5 >>~/.s3cfg
		s3cmd cp s3://cache/source s3://cache/second`)
}

// The versions have equal sizes, so only the ETag shows that they differ.
func TestSynchronizationCopiesAConditionalReplace(t *testing.T) {
	f := startFixture(t)
	f.writeFile("tree/manifest", []byte("v=1"))
	f.writeFile("next", []byte("v=2"))
	f.runScript(f.readSnippet("rclone") + f.readSetup("s3cmd", "s3cmd put") + `
		s3cmd sync tree/ s3://data/tree/
		mkdir rclone-backup s3cmd-backup
		back_up() { rclone sync --checksum tenure:data/tree rclone-backup; s3cmd sync s3://data/tree/ s3cmd-backup/; }
		back_up
		etag=$(aws s3api head-object --bucket data --key tree/manifest --query ETag --output text)
		aws s3api put-object --bucket data --key tree/manifest --body next --if-match "$etag"
		back_up
		cmp next rclone-backup/manifest
		cmp next s3cmd-backup/manifest`)
}
