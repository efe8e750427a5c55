package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
	"tenure/internal/platform/errorcode"
)

// settleTime is long enough for every request that nothing holds to finish, and shorter than a gateway's first resend.
const settleTime = 50 * time.Millisecond

var etagPattern = regexp.MustCompile(`[0-9a-f]{32}(-[0-9]+)?`)

// TestDecisions runs the scripts in testdata/decisions, whose README.md describes
// their commands. With the flag -rewrite, it replaces their expected output.
func TestDecisions(t *testing.T) {
	datadriven.Walk(t, "testdata/decisions", func(t *testing.T, path string) {
		if !strings.HasSuffix(path, ".txt") {
			return
		}
		runFixture(t, func(f *fixture) {
			s := &scenario{fixture: f, uploads: map[string]*object.CompleteInput{}}
			datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string { return s.nameETags(s.runCommand(t, data)) })
		})
	})
}

// scenario is the state of one script.
type scenario struct {
	*fixture
	// etags[n-1] is the ETag that the script calls e<n>.
	etags   []string
	uploads map[string]*object.CompleteInput
	// background holds the requests that were started with "async" and are not yet reported.
	background []*backgroundRequest
	isHolding  bool
	paused     *testServer
}

type backgroundRequest struct{ name, result string }

// command is one directive of a script.
type command struct {
	arguments map[string]string
	input     string
}

func (c command) getKey() string {
	if key, found := c.arguments["key"]; found {
		return key
	}
	return "key"
}

func (c command) getHeaders() []object.Header {
	if !c.hasFlag("content-type") {
		return nil
	}
	return []object.Header{{Name: "content-type", Value: c.arguments["content-type"]}}
}

func (c command) hasFlag(name string) bool {
	_, found := c.arguments[name]
	return found
}

var scenarioRequests = map[string]func(*scenario, command) string{
	"put": (*scenario).sendPut, "delete": (*scenario).sendDelete, "copy": (*scenario).sendCopy, "patch": (*scenario).sendPatch, "get": (*scenario).sendGet,
	"create-upload": (*scenario).sendCreateUpload, "upload-part": (*scenario).sendUploadPart, "complete": (*scenario).sendComplete, "abort": (*scenario).sendAbort,
}

var scenarioEvents = map[string]func(*scenario, command){
	"rule":           (*scenario).setRule,
	"advance":        (*scenario).advanceClusterTime,
	"takeover":       func(s *scenario, c command) { s.paused = s.takeOver(c.getKey()) },
	"resume":         func(s *scenario, _ command) { s.paused.process.Resume() },
	"move-shard":     func(s *scenario, c command) { s.publishMap(s.releaseShard(c.getKey())) },
	"delete-bucket":  func(s *scenario, _ command) { s.removeBucket(fmt.Sprint(s.Now())) },
	"create-bucket":  func(s *scenario, _ command) { s.addBucket() },
	"hold-body":      func(s *scenario, _ command) { s.isHolding, s.data.afterWrite = true, s.waitForRelease },
	"hold-read":      func(s *scenario, _ command) { s.isHolding, s.data.beforeOpen = true, s.waitForRelease },
	"hold-log":       (*scenario).holdLog,
	"release":        func(s *scenario, _ command) { s.isHolding = false },
	"fail-storage":   func(s *scenario, _ command) { s.data.writeErr = object.ErrUnavailable },
	"fill-storage":   func(s *scenario, _ command) { s.data.writeErr = object.ErrInsufficientStorage },
	"repair-storage": func(s *scenario, _ command) { s.data.writeErr = nil },
	"condemn-volume": func(s *scenario, _ command) {
		s.publishMap(func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeCondemned) })
	},
}

func (s *scenario) runCommand(t *testing.T, data *datadriven.TestData) string {
	c := command{arguments: map[string]string{}, input: data.Input}
	for _, argument := range data.CmdArgs {
		c.arguments[argument.Key] = strings.Join(argument.Vals, ",")
	}
	switch send, event := scenarioRequests[data.Cmd], scenarioEvents[data.Cmd]; {
	case send != nil && c.hasFlag("async"):
		request := &backgroundRequest{name: c.arguments["async"]}
		s.background = append(s.background, request)
		s.process.Go(func() { request.result = send(s, c) })
		s.Sleep(settleTime / 10)
		return ""
	case send != nil:
		return send(s, c)
	case event != nil:
		event(s, c)
		return ""
	case data.Cmd == "wait":
		return s.reportBackgroundRequests(c)
	case data.Cmd == "locate":
		version, err := s.HeadObject(getName(c.getKey()))
		require.NoError(t, err)
		return fmt.Sprintf("body %d, written at %d", version.Pieces[0].Extent+1, version.WrittenAt)
	case data.Cmd == "count-bodies":
		return strconv.Itoa(len(s.data.bodies))
	}
	data.Fatalf(t, "unknown command %q", data.Cmd)
	return ""
}

func (s *scenario) reportBackgroundRequests(c command) string {
	s.Sleep(s.parseDuration(c, settleTime))
	var report strings.Builder
	s.background = slices.DeleteFunc(s.background, func(request *backgroundRequest) bool {
		if request.result == "" {
			fmt.Fprintf(&report, "%s: pending\n", request.name)
			return false
		}
		fmt.Fprintf(&report, "%s: %s\n", request.name, request.result)
		return true
	})
	return report.String()
}

func (s *scenario) parseDuration(c command, fallback time.Duration) time.Duration {
	if !c.hasFlag("for") {
		return fallback
	}
	duration, err := time.ParseDuration(c.arguments["for"])
	require.NoError(s.t, err)
	return duration
}

func (s *scenario) advanceClusterTime(c command) { s.advanceTime(s.parseDuration(c, 0)) }

func (s *scenario) waitForRelease() { s.WaitUntil(time.Minute, func() bool { return !s.isHolding }) }

func (s *scenario) holdLog(c command) {
	owner, _ := s.findOwner(c.getKey())
	s.isHolding = true
	owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
		if call.Method == "put" && call.Partition.Class == backend.ClassLog {
			s.waitForRelease()
		}
		return execute()
	}
}

func (s *scenario) setRule(c command) {
	var rules []clustermap.WriteRule
	for _, name := range slices.Sorted(maps.Keys(c.arguments)) {
		rules = append(rules, clustermap.WriteRule{Kind: clustermap.ParseWriteRuleKind(name)})
		require.True(s.t, rules[len(rules)-1].Kind.IsValid(), name)
	}
	s.publishMap(func(next *clustermap.Map) { next.Buckets[0].WriteRules = rules })
}

// parseCondition accepts "*", a name such as e1, and "md5" for the MD5 of the argument md5-of.
func (s *scenario) parseCondition(c command, name string) string {
	text := c.arguments[name]
	if text == "md5" {
		return computeETag(c.arguments["md5-of"]).String()
	}
	if number, err := strconv.Atoi(strings.TrimPrefix(text, "e")); err == nil {
		return s.etags[number-1]
	}
	return text
}

func (s *scenario) parseWrite(c command) *object.Write {
	write := newWrite(c.getKey(), c.arguments["id"], object.Conditions{IfMatch: s.parseCondition(c, "if-match"), IfNoneMatch: s.parseCondition(c, "if-none-match")})
	write.AccessKeyID, write.Administrator = c.arguments["writer"], c.hasFlag("administrator")
	return write
}

// nameETags replaces each ETag in output by its name. Names follow the order of the output, and not the schedule.
func (s *scenario) nameETags(output string) string {
	return etagPattern.ReplaceAllStringFunc(output, func(tag string) string {
		if !slices.Contains(s.etags, tag) {
			s.etags = append(s.etags, tag)
		}
		name := fmt.Sprintf("e%d", slices.Index(s.etags, tag)+1)
		if strings.Contains(tag, "-") {
			return name + " (not an MD5)"
		}
		return name
	})
}

func formatError(err error) string {
	sentinel, isSentinel := errors.AsType[*errorcode.Error](err)
	if !isSentinel {
		return fmt.Sprint("unexpected: ", err)
	}
	text := strings.TrimPrefix(sentinel.Code, "object.")
	if detailed, ok := errors.AsType[*object.DetailedError](err); ok {
		text += ": " + detailed.Message
	}
	return text
}

func formatStatus(err error) string {
	if err != nil {
		return formatError(err)
	}
	return "ok"
}

func formatResult(result object.WriteResult, err error) string {
	if err != nil {
		return formatError(err)
	}
	return "ok " + result.ETag.String()
}

func (s *scenario) sendPut(c command) string {
	input := newPut("", c.input, "", unconditional)
	input.Write = *s.parseWrite(c)
	if c.hasFlag("collides-with") {
		input.Body = stringBody{strings.NewReader(c.input), c.arguments["collides-with"]}
	}
	input.Headers = c.getHeaders()
	return formatResult(s.PutObject(input))
}

func (s *scenario) sendDelete(c command) string { return formatStatus(s.DeleteObject(s.parseWrite(c))) }

func (s *scenario) sendPatch(c command) string {
	return formatResult(s.PatchObject(&object.PatchInput{Write: *s.parseWrite(c), Patch: []byte(c.input)}))
}

func (s *scenario) sendCopy(c command) string {
	source := object.CopySource{Name: getName(c.arguments["from"])}
	source.Conditions.IfMatch = s.parseCondition(c, "source-if-match")
	input := &object.CopyInput{Write: *s.parseWrite(c), Source: source, Headers: c.getHeaders(), ChecksumAlgorithm: c.arguments["checksum"]}
	return formatResult(s.CopyObject(input))
}

func (s *scenario) sendGet(c command) string {
	version, err := s.LookUpObject(object.LookupInput{Name: getName(c.getKey()), IncludeWriter: true})
	if err != nil {
		return formatError(err)
	}
	reader, err := s.OpenObject(getName(c.getKey()), version, 0, version.Size)
	require.NoError(s.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(s.t, err)
	if version.ETag.Suffix == 0 {
		require.Equal(s.t, computeETag(string(content)), version.ETag)
	}
	text := fmt.Sprintf("%s %s", version.ETag, content)
	if version.Writer != "" {
		text += " by " + version.Writer
	}
	if algorithm := version.Attributes.Checksum.Algorithm; algorithm != "" {
		text += fmt.Sprintf(" with %s %x", algorithm, version.Attributes.Checksum.Value)
	}
	return text
}

func (s *scenario) sendCreateUpload(c command) string {
	uploadID, err := s.CreateUpload(s.parseWrite(c), object.Attributes{})
	if err == nil {
		s.uploads[c.arguments["upload"]] = &object.CompleteInput{UploadID: uploadID}
	}
	return formatStatus(err)
}

func (s *scenario) sendUploadPart(c command) string {
	upload := s.uploads[c.arguments["upload"]]
	number, err := strconv.ParseInt(c.arguments["number"], 10, 32)
	require.NoError(s.t, err)
	part := newPart(c.getKey(), c.input, c.arguments["id"], upload.UploadID, int32(number))
	if c.hasFlag("collides-with") {
		part.Body = stringBody{strings.NewReader(c.input), c.arguments["collides-with"]}
	}
	result, err := s.UploadPart(part)
	if err == nil {
		upload.Parts = append(upload.Parts[:number-1], object.CompletedPart{Number: int32(number), ETag: result.ETag.String()})
	}
	return formatResult(result, err)
}

func (s *scenario) sendComplete(c command) string {
	input := *s.uploads[c.arguments["upload"]]
	input.Write = *s.parseWrite(c)
	return formatResult(s.CompleteUpload(&input))
}

func (s *scenario) sendAbort(c command) string {
	return formatStatus(s.AbortUpload(s.parseWrite(c), s.uploads[c.arguments["upload"]].UploadID))
}
