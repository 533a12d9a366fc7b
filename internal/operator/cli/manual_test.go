package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

func listAnchors(page []byte) (anchors []string) {
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllSubmatch(page, -1) {
		text := regexp.MustCompile(`[^\w -]`).ReplaceAllString(string(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(text), " ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	relativeLink := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for _, page := range append(testutil.Must(filepath.Glob("../../../docs/*.md")), testutil.Must(filepath.Glob("../../../*.md"))...) {
		for _, link := range relativeLink.FindAllStringSubmatch(string(testutil.Must(os.ReadFile(page))), -1) {
			target := page
			anchor := link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(listAnchors(testutil.Must(os.ReadFile(target))), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

// listDocumentedMetrics returns the full names in pages, and those of the table rows that start with a prefix.
func listDocumentedMetrics(pages string) []string {
	names := regexp.MustCompile(`pathseal_\w*[a-z]\b`).FindAllString(pages, -1)
	for _, row := range regexp.MustCompile("(?m)^\\| `(pathseal_\\w*)`[^|]*\\|(.*)").FindAllStringSubmatch(pages, -1) {
		for _, name := range regexp.MustCompile(" `(\\w+)").FindAllStringSubmatch(row[2], -1) {
			names = append(names, row[1]+name[1])
		}
	}
	return names
}
