package architecture

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // A target with a colon is a URL.
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorPattern      = regexp.MustCompile(`<a id="([^"]+)"></a>`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

func readProse(t *testing.T, repository fs.FS, name string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub gives to the headings of prose, and the explicit ones of table rows.
func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	for _, anchor := range anchorPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, anchor[1])
	}
	return anchors
}

func TestRelativeLinksHaveTargets(t *testing.T) {
	repository, linkCount := os.DirFS("../.."), 0
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		for _, page := range pages {
			for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, repository, page), -1) {
				linkCount++
				target := page
				relativePath, anchor, hasAnchor := strings.Cut(link[1], "#")
				if relativePath != "" {
					target = path.Join(path.Dir(page), relativePath)
				}
				_, err := fs.Stat(repository, target)
				if assert.NoError(t, err, "%s links to %s", page, link[1]) && hasAnchor {
					assert.Contains(t, listAnchors(readProse(t, repository, target)), anchor, "%s links to %s", page, link[1])
				}
			}
		}
	}
	require.Positive(t, linkCount)
}

func TestRunbookOfEveryAlertExists(t *testing.T) {
	repository := os.DirFS("../..")
	content, err := fs.ReadFile(repository, "deploy/monitoring/alerts.yml")
	require.NoError(t, err)
	var ruleFile struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations struct{ Runbook, Summary string }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(content, &ruleFile))
	require.NotEmpty(t, ruleFile.Groups)
	for _, group := range ruleFile.Groups {
		require.NotEmpty(t, group.Rules)
		for _, rule := range group.Rules {
			assert.NotEmpty(t, rule.Annotations.Summary, rule.Alert)
			page, anchor, hasAnchor := strings.Cut(rule.Annotations.Runbook, "#")
			require.True(t, hasAnchor, "%s needs the annotation runbook: PAGE#ANCHOR", rule.Alert)
			row := fmt.Sprintf("| <a id=%q></a>`%s` |", anchor, rule.Alert)
			assert.True(t, strings.Contains(readProse(t, repository, page), row), "%s lacks a row that starts with: %s", page, row)
		}
	}
}
