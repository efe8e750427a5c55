package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
)

// A second cluster stands for the old store.
func TestMigrationProcedure(t *testing.T) {
	const runnerID, runnerSecret = "AKIAEXAMPLERUNNER", "an/existing+secret/of/forty/characters00"
	f := startFixture(t)
	old := clustertest.Start(t, localcluster.Options{})
	old.NewClient("builds")
	f.environment = append(f.environment, "RUNNER_ACCESS_KEY_ID="+runnerID, "OLD_ENDPOINT=http://"+old.GetEndpoints()[0],
		"OLD_ACCESS_KEY_ID="+old.Config.S3.AccessKey, "OLD_SECRET_ACCESS_KEY="+old.Config.S3.SecretKey)
	f.writeTree()
	f.writeFile("runner-secret.txt", []byte(runnerSecret+"\n"))
	runStep := func(heading string) {
		f.runScript(readPageSnippet(t, "migration.md", "1. Describe both stores") + readPageSnippet(t, "migration.md", heading))
	}
	const selectOld = "export AWS_ENDPOINT_URL=$OLD_ENDPOINT AWS_ACCESS_KEY_ID=$OLD_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY=$OLD_SECRET_ACCESS_KEY\n"
	const putManifest = "aws s3api put-object --bucket builds --key manifests/a --body manifest --content-type application/json --metadata team=infra "

	f.runScript(selectOld + "aws s3 sync tree s3://builds/artifacts; echo 1 >manifest; " + putManifest)
	f.runScript(selectOld + "aws s3api put-object --bucket builds --key index/ --body manifest")
	runStep("2. Create the bucket and import the keys")
	runStep("3. Copy while the old store is in use")
	f.runScript(selectOld + "rm tree/empty; echo new >tree/new; aws s3 sync --delete tree s3://builds/artifacts; echo 2 >manifest; " + putManifest)
	runStep("4. Stop the writers, and copy the rest")
	runStep("5. Set the rules, and switch the clients")
	old.KillAll()
	f.runScript("aws s3api get-object --bucket builds --key index/ page; grep -qx 1 page")

	f.environment = append(f.environment, "AWS_ACCESS_KEY_ID="+runnerID, "AWS_SECRET_ACCESS_KEY="+runnerSecret)
	require.Equal(t, "application/json\tinfra\n", f.runScript("aws s3api head-object --bucket builds --key manifests/a --query '[ContentType,Metadata.team]' --output text"))
	f.runScript(`aws s3 sync s3://builds/artifacts restored; diff -r tree restored
		etag=$(aws s3api get-object --bucket builds --key manifests/a copied --query ETag --output text); cmp copied manifest
		if ` + putManifest + `; then exit 1; fi
		` + putManifest + `--if-match "$etag"`)
}
