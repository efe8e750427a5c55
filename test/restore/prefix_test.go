package restore

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/node/archiverestore"
	"tenure/internal/object"
)

const treeObjectCount = smallObjectCount + 6

// archivedSite has stopped its backup, whose newest restore point is after a deletion of "tree/small/0".
type archivedSite struct {
	*site
	directory, pointTime, newestTime string
	// expected is the state of "tree/" at pointTime.
	expected map[string]objectState
}

func startArchivedSite(t *testing.T) *archivedSite {
	s := &archivedSite{site: startSite(t, "registry", "cache"), directory: t.TempDir()}
	s.runCommand("bucket", "set", "cache", "--cache-size", "1GiB")
	s.writeObjects("registry")
	s.putObject("registry", "tree/deleted", nil)
	s.runCommand("backup", "start", "--to", s.directory, "--interval", "1h")
	s.createPoint("--from", s.directory)
	s.deleteObject("registry", "tree/deleted")
	s.putObject("registry", "tree/small/1", []byte("second version"))
	point := s.createPoint("--from", s.directory)
	require.Equal(t, listedPoint{Time: point.Time, Buckets: []string{"registry"}, OmittedBuckets: []string{"cache"}}, point)
	s.pointTime, s.expected = point.Time, s.readContents("registry", "tree/")
	require.Len(t, s.expected, treeObjectCount)
	s.deleteObject("registry", "tree/small/0")
	s.newestTime = s.createPoint("--from", s.directory).Time
	s.runCommand("backup", "stop")
	return s
}

func (s *archivedSite) buildArguments(arguments ...string) []string {
	return append([]string{"backup", "restore", "--from", s.directory, "--at", s.pointTime}, arguments...)
}

func (s *archivedSite) runRestore(arguments ...string) string {
	s.t.Helper()
	return s.runCommand(s.buildArguments(arguments...)...)
}

func TestPrefixRestore(t *testing.T) {
	t.Parallel()
	s := startArchivedSite(t)
	s.checkNewBucket()
	s.checkInPlace()
	s.checkConfirmation()
	s.checkRulesAndResumption()
	s.checkDamage()
	s.checkMistakes()
}

func (s *archivedSite) checkNewBucket() {
	output := s.runRestore("registry/tree/", "--to-bucket", "copy", "--dry-run")
	require.Contains(s.t, output, fmt.Sprintf("Would create %d,", treeObjectCount))
	require.Contains(s.t, output, `create     "tree/a b+c&é%20\""`)
	require.NotContains(s.t, s.runCommand("bucket", "list"), "copy")
	require.Contains(s.t, s.runRestore("s3://registry/tree/", "--to-bucket", "copy"), fmt.Sprintf("Created %d,", treeObjectCount))
	require.Equal(s.t, s.expected, s.readContents("copy", ""))
	require.Contains(s.t, s.runRestore("registry/tree/", "--to-bucket", "copy"), fmt.Sprintf("Created 0, overwrote 0 (0 B); identical %d,", treeObjectCount))
}

func (s *archivedSite) checkInPlace() {
	// The second deletion is within the retry window of the first restore, whose outcomes must not answer the second.
	for range 2 {
		for _, key := range []string{"tree/small/0", "tree/composite", "tree/empty"} {
			s.deleteObject("registry", key)
		}
		require.Contains(s.t, s.runRestore("registry", "--in-place"), "Created 3,")
		require.Equal(s.t, s.expected, s.readContents("registry", "tree/"))
	}
	s.putObject("registry", "tree/later", nil)
	s.putObject("registry", "tree/small/1", []byte("SECOND VERSION"))
	s.putObject("registry", "tree/headers", []byte("{}"))
	s.putObject("registry", "tree/full", []byte("no longer multipart"))
	changed := s.readObjects("registry", "")
	output := s.runRestore("registry", "--in-place")
	for _, key := range []string{"tree/small/1", "tree/headers", "tree/full"} {
		require.Contains(s.t, output, fmt.Sprintf("differs    %q\n", key))
	}
	require.Contains(s.t, s.runRestore("registry", "--in-place", "--overwrite", "--dry-run"), "Would create 0, overwrite 3 ")
	s.requireFailure("listed keys (3)", s.buildArguments("registry", "--in-place", "--overwrite")...)
	require.Equal(s.t, changed, s.readObjects("registry", ""))

	require.Contains(s.t, s.runRestore("registry", "--in-place", "--overwrite", "--yes"), "Created 0, overwrote 3 ")
	restored := s.readContents("registry", "tree/")
	require.Contains(s.t, restored, "tree/later")
	for key, expected := range s.expected {
		actual := restored[key]
		if key == "tree/small/1" || key == "tree/headers" || key == "tree/full" { // A replace that repeats an ETag gets an opaque one (R28).
			expected.ETag = actual.ETag
		}
		require.Equal(s.t, expected, actual, key)
	}
	require.Contains(s.t, s.runRestore("registry", "--in-place"), "different 0, failed 0")
}

func (s *archivedSite) checkRulesAndResumption() {
	s.NewClient("ruled")
	s.putObject("ruled", "tree/small/2", []byte("other"))
	s.runCommand("rule", "set", "ruled/tree/small/", "create-only")
	s.runCommand("rule", "set", "ruled/tree/h", "content-addressed")
	s.runCommand("bucket", "set", "ruled", "--quota", "1MiB")
	arguments := s.buildArguments("registry/tree/", "--to-bucket", "ruled", "--overwrite", "--yes")
	for _, flags := range [][]string{{"--dry-run"}, nil} { // Bugs 1337 and 1347.
		output := s.requireFailure(`failed     "tree/large": `+object.ErrQuotaExceeded.Error(), append(arguments, flags...)...)
		require.Contains(s.t, output, `failed     "tree/small/2": `+object.ErrCreateOnly.Error())
		require.Contains(s.t, output, `failed     "tree/headers": `+object.ErrContentMismatch.Error())
		require.Equal(s.t, flags == nil, strings.Contains(output, "to resume, repeat the command with --at "+s.pointTime))
	}
	uploads, err := s.client.ListMultipartUploads(s.t.Context(), &s3.ListMultipartUploadsInput{Bucket: aws.String("ruled")})
	require.NoError(s.t, err)
	require.Empty(s.t, uploads.Uploads)

	s.runCommand("bucket", "set", "ruled", "--quota", "0")
	output := s.requireFailure(`failed     "tree/small/2": `+object.ErrCreateOnly.Error(), arguments...)
	require.Contains(s.t, output, `failed     "tree/headers": `+object.ErrContentMismatch.Error())
	expected, actual := maps.Clone(s.expected), s.readContents("ruled", "")
	delete(expected, "tree/headers")
	require.NotEqual(s.t, expected["tree/small/2"], actual["tree/small/2"])
	expected["tree/small/2"] = actual["tree/small/2"]
	require.Equal(s.t, expected, actual)
}

func (s *archivedSite) checkDamage() {
	require.Contains(s.t, s.runCommand("backup", "verify"), "Intact restore points")
	arguments := s.buildArguments("registry/tree/", "--to-bucket", "partial")
	for key, body := range map[string][]byte{"tree/small/9": buildBody("9", 32), "tree/large": buildBody("tree/large", 9<<20)[8<<20+100:]} {
		undo := editFiles(s.t, s.directory, "packs", damageBody(body))
		s.requireFailure("read packs/", "backup", "verify", "--from", s.directory)
		require.Contains(s.t, s.requireFailure(fmt.Sprintf("failed     %q: ", key), arguments...), "read packs/")
		require.Len(s.t, s.readObjects("partial", ""), treeObjectCount-1)
		undo()
		s.runCommand(arguments...)
		require.Equal(s.t, s.expected, s.readContents("partial", ""))
		s.deleteObject("partial", "tree/small/9")
		s.deleteObject("partial", "tree/large")
	}
	defer editFiles(s.t, s.directory, "runs", func(content []byte) []byte { return content[:len(content)/2] })()
	require.Contains(s.t, s.requireFailure("the file is truncated", arguments...), "/runs/")
}

func (s *archivedSite) checkMistakes() {
	for expected, arguments := range map[string][]string{
		"either --to-bucket NAME or --in-place": s.buildArguments("registry"),
		`did not include bucket "cache"`:        s.buildArguments("cache", "--in-place"),
		`bucket "copy" did not exist`:           s.buildArguments("copy", "--in-place"),
		`had no key that starts with "trees/"`:  s.buildArguments("registry/trees/", "--to-bucket", "unused"),
		"lower-case":                            s.buildArguments("registry", "--to-bucket", "Unused"),
		"pass --at":                             {"backup", "restore", "--from", s.directory, "registry", "--in-place"},
		"no restore point at or before":         {"backup", "restore", "--from", s.directory, "--at", "2 days ago", "registry", "--in-place"},
		"is no archive":                         {"backup", "list", "--from", s.t.TempDir()},
		"needs --endpoint":                      {"backup", "list", "--from", "s3://bucket/prefix"},
		"the cluster already exists":            {"restore", "--from", s.directory},
		"--at needs --from":                     {"restore", "--at", "latest"},
	} {
		s.requireFailure(expected, arguments...)
	}
	s.environment = []string{"TZ=CET-1CEST,M3.5.0,M10.5.0/3"} // Bug 1343.
	require.Contains(s.t, s.runCommand("backup", "list", "--from", s.directory, "--at", "2020-07-31 14:05"), "is 2020-07-31T12:05:00.000Z")
	s.environment = []string{"TZ=Asia/Unknown"}
	s.requireFailure(`TZ="Asia/Unknown"`, "backup", "list", "--from", s.directory, "--at", "2020-01-31 14:05")
	require.Contains(s.t, s.runCommand("backup", "list", "--from", s.directory, "--at", "2020-01-31 14:05 +09"), "is 2020-01-31T05:05:00.000Z")
	require.NotContains(s.t, strings.ToLower(s.runCommand("bucket", "list")), "unused")
}

// A client writes each key after the restore has looked it up, and before the restore writes it (R52).
func TestPrefixRestoreKeepsConcurrentWrites(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, "registry"), t.TempDir()
	keys := []string{"absent", "changed"}
	for _, key := range keys {
		s.putObject("registry", key, []byte("archived"))
	}
	s.runCommand("backup", "start", "--to", directory)
	s.runCommand("backup", "create")
	s.runCommand("backup", "stop")
	s.deleteObject("registry", "absent")
	s.putObject("registry", "changed", []byte("changed before the restore"))
	opened, err := store.Open(store.Location{URL: directory})
	require.NoError(t, err)
	for _, key := range keys {
		var concurrent map[string]objectState
		writeConcurrently := sync.OnceFunc(func() {
			s.putObject("registry", key, []byte("written during the restore"))
			concurrent = s.readObjects("registry", key)
		})
		intercept := func(_ storetest.Operation, name string, execute func() error) error {
			if strings.HasPrefix(name, "packs/") {
				writeConcurrently()
			}
			return execute()
		}
		source, err := archiverestore.OpenSource(storetest.Interceptor{Store: opened, Intercept: intercept}, directory)
		require.NoError(t, err)
		point, err := source.ReadPoint(source.Points[0])
		require.NoError(t, err)
		var outcomes []archiverestore.Outcome
		require.NoError(t, archiverestore.NewPrefixRestore(t.Context(), s.GetAdminClient(), source, point, archiverestore.PrefixOptions{
			Bucket: point.Map.FindBucketByName("registry"), Prefix: key, Target: "registry", Concurrency: 1,
			MayOverwrite: func(string, *object.Object) bool { return true },
			Report:       func(result archiverestore.Result) { outcomes = append(outcomes, result.Outcome) },
		}).Run(t.Context()))
		require.Equal(t, []archiverestore.Outcome{archiverestore.OutcomeDifferent}, outcomes)
		require.Equal(t, concurrent, s.readObjects("registry", key))
	}
}
