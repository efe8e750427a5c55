package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../" + path)
	require.NoError(t, err)
	return string(content)
}

func TestMonitoring(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	client := cluster.NewClient("bucket")
	requireObjects(t, client, createObjects(t, client, 10)...)
	t.Run("metrics", func(t *testing.T) { checkMetrics(t, cluster) })
	t.Run("authentication", func(t *testing.T) { checkAuthentication(t, cluster) })
	t.Run("status page", func(t *testing.T) { checkStatusPage(t, cluster, client) })
	t.Run("report of time", func(t *testing.T) { checkTimeReport(t, cluster, client) })
	t.Run("logs", func(t *testing.T) {
		for _, process := range cluster.Processes {
			log := process.ReadLogTail(1000)
			for line := range strings.Lines(log) {
				assert.Regexp(t, `^\{"time":.*"node":"`+process.Name+`".*\}\n?$`, line)
			}
			for _, secret := range []string{cluster.Config.Cluster.Secret, cluster.Config.S3.SecretKey, cluster.Config.Monitoring.Password} {
				assert.NotContains(t, log+strings.Join(process.Command, " "), secret)
			}
		}
	})
}

// checkMetrics compares the dashboard, the alert rules and the manual with what the nodes export.
func checkMetrics(t *testing.T, cluster *clustertest.Cluster) {
	runCommand(t, cluster, "bucket", "list") // It returns once the controller has counted the bucket.
	var exported string
	for _, process := range cluster.Processes {
		status, body := fetchURL(t, "http://admin:"+cluster.Config.Monitoring.Password+"@"+process.MonitoringAddress+"/metrics")
		require.Equal(t, http.StatusOK, status, body)
		problems, err := promlint.New(strings.NewReader(body)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems, process.Name)
		exported += body
	}
	for _, method := range []string{"storage.append", "metadata.execute_batch", "backend.put", "backend.get", "logwitness.append"} {
		for _, side := range []string{"call", "handling"} {
			assert.Regexp(t, `tenure_rpc_`+side+`_duration_seconds_count\{lane="\w+",method="`+method+`"\} [1-9]`, exported)
		}
	}
	manual, alerts := readRepositoryFile(t, "docs/monitoring.md"), readRepositoryFile(t, "deploy/monitoring/alerts.yml")
	queries := alerts + readRepositoryFile(t, "deploy/monitoring/dashboard.json")
	for _, name := range regexp.MustCompile(`\btenure_\w+|\bprocess_\w+_(total|bytes)\b`).FindAllString(queries+manual, -1) {
		assert.True(t, regexp.MustCompile(`(?m)^(# TYPE )?`+name+`[ {]`).MatchString(exported), "no node exports %s", name)
	}
	for _, match := range regexp.MustCompile(`# HELP (tenure_\w+) (.*)`).FindAllStringSubmatch(exported, -1) {
		assert.True(t, strings.Contains(manual, "| `"+match[1]+"` | "+match[2]+" |"), "docs/monitoring.md lacks: | `%s` | %s |", match[1], match[2])
	}
}

func checkAuthentication(t *testing.T, cluster *clustertest.Cluster) {
	password := cluster.Config.Monitoring.Password
	for _, role := range config.GetRoles() {
		address := cluster.GetProcesses(role)[0].MonitoringAddress
		expectedStatuses := map[string]int{
			address + "/healthz":      http.StatusOK,
			address + "/debug/pprof/": http.StatusUnauthorized,
			"admin:" + password + "@" + address + "/debug/pprof/heap": http.StatusOK,
		}
		if !role.IsStateful() {
			expectedStatuses[address+"/"] = http.StatusUnauthorized
			expectedStatuses["admin:wrong@"+address+"/"] = http.StatusUnauthorized
			expectedStatuses["admin:"+password+"@"+address+"/"] = http.StatusOK
		}
		for url, expected := range expectedStatuses {
			status, _ := fetchURL(t, "http://"+url)
			assert.Equal(t, expected, status, url)
		}
	}
}

func checkStatusPage(t *testing.T, cluster *clustertest.Cluster, client *s3client.Client) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	const hotKey = `<script>document.title="executed"</script><b>`
	cluster.FindProcess("metadata-3").Kill()
	cluster.WaitForBalance()
	require.Equal(t, http.StatusOK, createObject(t, client, hotKey))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_ = client.Do(ctx, &s3client.Request{Method: http.MethodHead, Key: hotKey}, &s3client.Response{})
		}
	}()
	clustertest.WaitUntil(t, "the key is hot", func() bool { return len(cluster.GetAdminClient().ReadStatus().HotKeys) > 0 })

	address := cluster.FindProcess("gateway-2").MonitoringAddress
	host, _, _ := strings.Cut(address, ":")
	url := fmt.Sprintf("http://admin:%s@%s/", cluster.Config.Monitoring.Password, address)
	arguments := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + host,
		"--user-data-dir=" + t.TempDir(), "--dump-dom", url}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	browserCtx, cancelBrowser := context.WithTimeout(t.Context(), waitTimeout)
	defer cancelBrowser()
	output, err := exec.CommandContext(browserCtx, browser, arguments...).Output()
	require.NoError(t, err)
	page := string(output)
	assert.Contains(t, page, ": needs attention</title>")
	assert.Contains(t, page, "<li>metadata-3 is unreachable")
	assert.Regexp(t, `>docs/monitoring.md#(node|host)_unreachable</small></li>`, page)
	_, ownership := fetchURL(t, url+"?role=metadata")
	assert.Equal(t, cluster.Config.Cluster.ShardCount, strings.Count(ownership, `<span class="shard serving"`))
	assert.Regexp(t, `<td>HeadObject</td><td class="number">[1-9]`, page)
	assert.Contains(t, page, "shards of metadata-3 went to metadata-1 and metadata-2")
	assert.Contains(t, page, `bucket/&lt;script&gt;document.title="executed"&lt;/script&gt;&lt;b&gt;`)
	assert.NotContains(t, page, "<script")
}
