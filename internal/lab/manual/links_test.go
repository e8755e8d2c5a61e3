package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	repository := os.DirFS("../../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "bridge/*.md", "journal/*.md", "journal/*/*.md", "journal/bugs/*/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		if len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			for _, link := range localLink.FindAllStringSubmatch(prose(t, repository, page), -1) {
				target, anchor := page, link[2]
				if link[1] != "" {
					target = path.Join(path.Dir(page), link[1])
				}
				if _, err := fs.Stat(repository, target); err != nil {
					t.Errorf("%s: %v", page, err)
				} else if anchor != "" && !slices.Contains(anchors(prose(t, repository, target)), anchor) {
					t.Errorf("%s: %s has no heading #%s", page, target, anchor)
				}
			}
		}
	}
}

// The packages ship docs/ and the changelog, side by side as they are here, and no other page.
func TestNoLinkLeavesThePackagedManual(t *testing.T) {
	repository := os.DirFS("../../..")
	for _, page := range append(pagesOfTheManual(t, repository), "CHANGELOG.md") {
		for _, target := range linkedFiles(t, repository, page) {
			if !strings.HasPrefix(target, "docs/") && target != "CHANGELOG.md" {
				t.Errorf("%s links to %s, which is not packaged with it: name that file without a link", page, target)
			}
		}
	}
}

func TestTheIndexListsEveryPage(t *testing.T) {
	const index = "docs/README.md"
	repository := os.DirFS("../../..")
	listed := linkedFiles(t, repository, index)
	for _, page := range pagesOfTheManual(t, repository) {
		if page != index && !slices.Contains(listed, page) {
			t.Errorf("%s does not list %s", index, page)
		}
	}
}

func pagesOfTheManual(t *testing.T, repository fs.FS) []string {
	top, _ := fs.Glob(repository, "docs/*.md")
	inFolders, _ := fs.Glob(repository, "docs/*/*.md")
	if len(top) == 0 || len(inFolders) == 0 {
		t.Fatal("the manual has no pages")
	}
	return append(top, inFolders...)
}

func linkedFiles(t *testing.T, repository fs.FS, page string) (files []string) {
	for _, link := range localLink.FindAllStringSubmatch(prose(t, repository, page), -1) {
		if link[1] != "" {
			files = append(files, path.Join(path.Dir(page), link[1]))
		}
	}
	return files
}

func prose(t *testing.T, repository fs.FS, page string) string {
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	return code.ReplaceAllString(string(text), "")
}

func anchors(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}
