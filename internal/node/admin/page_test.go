package admin

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/metadatarpc"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for a screenshot of each page that the browser test opens")

func renderPage(t *testing.T, status *Status, target string) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewStatusPage(func() *Status { return status }).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
	return recorder
}

func TestStatusPageEscapesText(t *testing.T) {
	const markup = `<img src=x onerror="alert(1)">`
	f := newFixture(t, getThreeHostShape())
	f.getNode("metadata-1").owner.HotKeys = []metadatarpc.HotKey{{Key: markup}}
	f.getNode("gateway-1").report.NotReadyReason, f.getNode("gateway-1").Host = markup, markup
	f.getNode("gateway-1").report.Traffic.Refusals = []Refusal{{Reason: "quota", AccessKey: markup, Bucket: markup, RefusalsPerSecond: 1}}
	f.controller, f.controllerErr = nil, errors.New(markup)
	for _, target := range []string{"/", "/?role=gateway"} {
		recorder := renderPage(t, f.buildStatus(), target)
		require.Equal(t, http.StatusOK, recorder.Code)
		require.Contains(t, recorder.Body.String(), "gateway-1 is not ready: &lt;img")
		require.NotContains(t, recorder.Body.String(), "<img")
		require.Contains(t, recorder.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
	require.Equal(t, http.StatusBadRequest, renderPage(t, f.buildStatus(), "/?role=other").Code)
}

func TestStatusPageStatesNoCountThatOnlyTheControllerKnows(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.loseBackendQuorum()
	for _, target := range []string{"/", "/?role=metadata"} {
		page := renderPage(t, f.buildStatus(), target).Body.String()
		require.NotRegexp(t, `\b0 (shards|volumes|open|B used)`, page)
		require.Contains(t, page, "unknown without a controller")
	}
}

func TestStatusPageShowsASlowServerInTheColorOfAWarning(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.controller.Members[1].Member.Slow = true
	page := renderPage(t, f.buildStatus(), "/").Body.String()
	require.Contains(t, page, `<a href="?role=metadata" class="warning">`)
	require.Contains(t, page, `<td class="state warning" title="">ready; slow</td>`)
}

// fillQuota adds buckets, of which the smallest is at its quota and refuses writes.
func (f *fixture) fillQuota() {
	f.usage = &collector.Usage{IsComplete: true}
	for index := range int64(20) {
		f.usage.Buckets = append(f.usage.Buckets, collector.BucketUsage{
			ID: clustermap.BucketID(index + 1), Name: fmt.Sprint("cache-", index), ObjectCount: (index + 1) << 25, ObjectBytes: (index + 1) << 38,
			Limits: clustermap.BucketLimits{CacheBytes: 5 << 40}, RetentionAge: 50 * time.Hour, EvictedCount: index << 24,
		})
	}
	f.usage.Buckets[0] = collector.BucketUsage{ID: 1, Name: "releases", ObjectCount: 900, ObjectBytes: 1 << 30, Limits: clustermap.BucketLimits{QuotaBytes: 1 << 30}}
	traffic := &f.getNode("gateway-1").report.Traffic
	traffic.Operations[0].RefusalCount, traffic.Refusals = 9000, []Refusal{{Reason: "quota", AccessKey: "publisher", Bucket: "releases", RefusalsPerSecond: 900}}
	traffic.Lookups = []BucketLookups{{Bucket: 20, HitCount: 3, MissCount: 1}}
}

func TestStatusPageListsTheBucketsAtALimitFirst(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.fillQuota()
	summary := renderPage(t, f.buildStatus(), "/").Body.String()
	require.Regexp(t, `(?s)id="buckets".*releases.*1.0 GiB \(100%\).*cache-19.*75.0%.*318,767,104.*50h0m0s`, summary)
	require.NotContains(t, summary, "cache-5")
	require.Contains(t, renderPage(t, f.buildStatus(), "/?buckets").Body.String(), "cache-5")
}

// failHost stops the nodes of host-2, with the takeover and the repair that follow, and then a rebalance.
func (f *fixture) failHost() {
	f.stopNodes("gateway-2", "metadata-2", "storage-2", "backend-2")
	controller, failed := f.controller, f.controller.Members[1].Member.Incarnation
	for index := range controller.Shards {
		if controller.Shards[index].Owner == failed {
			successor := controller.Members[2+index%shardsPerOwner].Member
			controller.Shards[index].Owner = successor.Incarnation
		}
	}
	controller.Members = append(controller.Members[:1], controller.Members[2:]...)
	f.current.Handoffs = []clustermap.Handoff{
		{Kind: clustermap.HandoffTakeover, From: []string{"metadata-2"}, To: []string{"metadata-3", "metadata-4", "metadata-5", "metadata-6"}, ShardCount: shardsPerOwner},
		{Kind: clustermap.HandoffRebalance, From: []string{"metadata-3"}, To: []string{"metadata-4"}, ShardCount: 60},
	}
	controller.Volumes.DegradedCount, controller.Volumes.PendingCopyCount = 120, 120
	for volume := range clustermap.VolumeID(16) {
		controller.Copies = append(controller.Copies, controllerrpc.CopyStatus{
			Volume: 4000 + volume, Previous: "storage-2", Source: "storage-3", Target: "storage-11", Reason: "server down", CopiedBytes: 300 << 20, TotalBytes: 1 << 30,
		})
	}
	f.current.Buckets = []clustermap.Bucket{{ID: 1, Name: "cache"}}
	f.getNode("metadata-1").owner.HotKeys = []metadatarpc.HotKey{{Bucket: 1, Key: "manifests/" + strings.Repeat("0123456789abcdef", 6), RequestsPerSecond: 2546}}
}

// startBrowser returns a tab of a Chromium that resolves no name, so it reaches only the test's server.
func startBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("the test needs chromium on PATH, and no -short")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*time.Minute)
	ctx, cancelBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		cancelTab()
		cancelBrowser()
		cancelTimeout()
	})
	return ctx
}

func saveScreenshot(t *testing.T, ctx context.Context, name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

// pageLayout is in CSS pixels. Bottoms holds the lower edge of each section that exists.
type pageLayout struct {
	Width, Height int
	Bottoms       map[string]int
	RowCount      int
}

const measureLayoutScript = `({
	Width: Math.ceil(Math.max(...[...document.querySelectorAll("main *")].map(element => element.getBoundingClientRect().right))),
	Height: Math.ceil(document.body.getBoundingClientRect().bottom),
	Bottoms: Object.fromEntries([...document.querySelectorAll("main [id]")].map(element => [element.id, Math.ceil(element.getBoundingClientRect().bottom)])),
	RowCount: document.querySelectorAll("#nodes tbody tr").length,
})`

func measureLayout(t *testing.T, ctx context.Context, url string) pageLayout {
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	layout, err := chromedp.Run(ctx, chromedp.Evaluate[pageLayout](measureLayoutScript))
	require.NoError(t, err)
	return layout
}

// serveWithoutReload serves the page without its periodic reload, which would interrupt a slow measurement.
func serveWithoutReload(t *testing.T, status *Status) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, strings.Replace(renderPage(t, status, request.URL.String()).Body.String(), `http-equiv="refresh"`, "", 1))
	}))
	t.Cleanup(server.Close)
	return server
}

func TestStatusPageFitsLaptopsAndPhonesAtEverySize(t *testing.T) {
	t.Parallel()
	ctx := startBrowser(t)
	for _, size := range []shape{{40, 20, 16, 3, 20}, {400, 250, 320, 30, 400}} {
		for faultName, injectFault := range map[string]func(*fixture){"healthy": func(*fixture) {}, "host": (*fixture).failHost, "backend": (*fixture).loseBackendQuorum, "quota": (*fixture).fillQuota} {
			f := newFixture(t, size)
			injectFault(f)
			status := f.buildStatus()
			server := serveWithoutReload(t, status)
			for _, screen := range []struct {
				name          string
				width, height int
				// firstScreen lists the sections that must be visible without scrolling.
				firstScreen    []string
				maxScreenCount float64
			}{
				{"laptop", 1366, 680, []string{"impact", "causes", "roles", "takeovers", "repair"}, 1.5},
				{"phone", 360, 700, []string{"impact", "causes"}, 3},
			} {
				name := fmt.Sprintf("%d-%s-%s", len(status.Nodes), faultName, screen.name)
				require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(int64(screen.width), int64(screen.height))))
				summary := measureLayout(t, ctx, server.URL)
				saveScreenshot(t, ctx, name)
				for _, id := range screen.firstScreen {
					assert.LessOrEqual(t, summary.Bottoms[id], screen.height, "%s: section %s is not on the first screen", name, id)
				}
				assert.Less(t, summary.Bottoms["impact"], cmp.Or(summary.Bottoms["causes"], summary.Bottoms["roles"]), name)
				assert.Less(t, summary.Bottoms["causes"], summary.Bottoms["roles"], name)
				assert.LessOrEqual(t, float64(summary.Height), screen.maxScreenCount*float64(screen.height), name)
				listing := measureLayout(t, ctx, server.URL+"/?role=metadata")
				if size.metadataCount < 100 {
					saveScreenshot(t, ctx, name+"-metadata")
				}
				assert.Equal(t, size.metadataCount, listing.RowCount, name)
				assert.LessOrEqual(t, max(summary.Width, listing.Width), screen.width, "%s: content is cut off", name)
			}
		}
	}
}

func TestStatusPageWithdrawsItsVerdictWhenItsServerHangs(t *testing.T) {
	t.Parallel()
	ctx := startBrowser(t)
	status, released := newFixture(t, getThreeHostShape()).buildStatus(), make(chan struct{})
	var readCount atomic.Int64
	page := NewStatusPage(func() *Status {
		if readCount.Add(1) > 1 {
			<-released
		}
		return status
	})
	server := httptest.NewServer(page)
	defer server.Close()
	defer close(released)
	// Chromium defers script evaluation during a navigation, so the page's own listener reports to the test.
	messages := chromedp.Console(ctx)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(server.URL)))
	visibility, err := chromedp.Run(ctx, chromedp.Evaluate[string](`
		const banner = document.getElementById("stale");
		banner.onanimationend = () => console.log("style", getComputedStyle(banner).visibility, getComputedStyle(document.querySelector("main")).filter);
		getComputedStyle(banner).visibility`))
	require.NoError(t, err)
	require.Equal(t, "hidden", visibility)
	for message, err := range messages {
		require.NoError(t, err)
		if strings.HasPrefix(message.Text, "style") {
			require.Equal(t, "style visible grayscale(1)", message.Text)
			require.EqualValues(t, 2, readCount.Load(), "the reload must be in progress")
			return
		}
	}
	t.Fatal("the page still shows its verdict")
}
