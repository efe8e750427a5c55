package clients_test

import (
	"strings"
	"testing"

	"tenure/internal/node/config"
)

// Bug 1422.
func TestAccessLogRecipeListsOnlyTheWritesOfAKey(t *testing.T) {
	directory := t.TempDir()
	f := startFixture(t, func(settings *config.Config) { settings.S3.AccessLogDirectory = directory })
	f.runScript(`send() { curl --silent --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$@"; }; url=$AWS_ENDPOINT_URL/cache/cas/3f9a
		send -X PUT --data-binary first "$url"; send -X PUT --data-binary refused -H 'If-None-Match: *' "$url"
		send "$url"; send --head "$url"; send -H 'x-amz-object-attributes: ETag' "$url?attributes"; send -X DELETE "$url"`)
	recipe := strings.ReplaceAll(readPageSnippet(t, "access-log.md", "Fields"), "/var/log/tenure", directory)
	f.WaitForState("the recipe lists the writes", func() (bool, any) {
		operations := f.runScript("(" + recipe + ") | jq -r .operation")
		return operations == "PutObject\nDeleteObject\n", operations
	})
}
