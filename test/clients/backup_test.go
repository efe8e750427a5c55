package clients_test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cli/localcluster/clustertest"
)

// startMinIO returns the location of the bucket "backups" in a MinIO server of its own.
func (f *fixture) startMinIO() store.Location {
	address := clustertest.ReserveSubnet(f.t) + ".1:26000"
	location := store.Location{URL: "s3://backups/contract", Endpoint: "http://" + address, AccessKeyID: "archive-key", SecretAccessKey: "archive-secret"}
	server := exec.Command("minio", "server", "--quiet", "--address", address, filepath.Join(f.directory, "minio"))
	// MINIO_CI_CD permits a drive on the root file system.
	server.Env = []string{
		"HOME=" + f.directory, "MINIO_ROOT_USER=" + location.AccessKeyID, "MINIO_ROOT_PASSWORD=" + location.SecretAccessKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=1",
	}
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(f.t, server.Start())
	f.t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	f.WaitUntil("MinIO is ready", func() bool {
		response, err := http.Get(location.Endpoint + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	f.environment = append(f.environment, "TENURE_ARCHIVE_ACCESS_KEY_ID="+location.AccessKeyID, "TENURE_ARCHIVE_SECRET_ACCESS_KEY="+location.SecretAccessKey)
	f.runScript("AWS_ACCESS_KEY_ID=$TENURE_ARCHIVE_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY=$TENURE_ARCHIVE_SECRET_ACCESS_KEY " +
		"aws --endpoint-url " + location.Endpoint + " s3 mb s3://backups")
	return location
}

func TestRecursiveRemovalIsUndoneFromMinIO(t *testing.T) {
	f := startFixture(t)
	location := f.startMinIO()
	opened, err := store.Open(location)
	require.NoError(t, err)
	storetest.CheckContract(t, opened)
	readSnippet := func(heading string) string {
		return strings.ReplaceAll(readPageSnippet(t, "backup.md", heading), `"$ARCHIVE"`, "s3://backups/tenure --endpoint "+location.Endpoint)
	}
	f.writeTree()
	const listETags = "aws s3api list-objects-v2 --bucket registry --query 'Contents[].[Key,ETag]' --output text"
	f.runScript("aws s3 sync --quiet tree s3://registry/npm/\n" + listETags + " >expected\n" + readSnippet("Back up") + `
		TIME=$(date '+%F %T.%N')
		aws s3 rm --quiet --recursive s3://registry/npm/
		tenure backup create
		` + readSnippet("Undo a deletion") + listETags + ` | diff expected -
		aws s3 sync --quiet s3://registry/npm/ restored
		diff -r tree restored`)
}
