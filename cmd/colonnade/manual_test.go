package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/version"
)

const repositoryRoot = "../.."

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
)

// readFiles returns the contents of the repository's files whose relative paths match pathPattern, by that path.
func readFiles(t *testing.T, pathPattern string) map[string]string {
	pattern, repository, contents := regexp.MustCompile(pathPattern), os.DirFS(repositoryRoot), map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !pattern.MatchString(path):
			return nil
		}
		content, err := fs.ReadFile(repository, path)
		contents[path] = string(content)
		return err
	}))
	require.NotEmpty(t, contents, pathPattern)
	return contents
}

// listSubmatches returns the first group of each match of pattern in text.
func listSubmatches(pattern *regexp.Regexp, text string) (submatches []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		submatches = append(submatches, match[1])
	}
	return submatches
}

// listAnchors returns the fragments that GitHub derives from the headings of a Markdown page.
func listAnchors(page string) (anchors []string) {
	punctuationPattern := regexp.MustCompile(`[^\w -]`)
	for _, heading := range listSubmatches(headingPattern, codeBlockPattern.ReplaceAllString(page, "")) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksResolve(t *testing.T) {
	pages, linkPattern := readFiles(t, `\.md$`), regexp.MustCompile(`\]\(([^):\s]+)\)`)
	for path, page := range pages {
		for _, link := range listSubmatches(linkPattern, codeBlockPattern.ReplaceAllString(page, "")) {
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := path
			if relativePath != "" {
				target = filepath.ToSlash(filepath.Join(filepath.Dir(path), relativePath))
			}
			_, err := os.Stat(filepath.Join(repositoryRoot, target))
			if assert.NoError(t, err, "%s links to %s", path, link) && hasAnchor {
				assert.Contains(t, listAnchors(pages[target]), anchor, "%s links to %s", path, link)
			}
		}
	}
}

func TestSourceFilesNameExistingPages(t *testing.T) {
	pages := readFiles(t, `\.md$`)
	referencePattern := regexp.MustCompile(`(?:\\"([^"\\]+)\\" in )?\b((?:docs|journal)/[\w/.-]+\.md)`)
	for path, source := range readFiles(t, `\.(go|s|proto|py|sh|toml|yml|service)$|^Dockerfile$`) {
		for _, match := range referencePattern.FindAllStringSubmatch(source, -1) {
			page, isPresent := pages[match[2]]
			if assert.True(t, isPresent, "%s names %s", path, match[2]) && match[1] != "" {
				assert.Contains(t, listSubmatches(headingPattern, page), match[1], "%s names a section of %s", path, match[2])
			}
		}
	}
}

func TestManualUsesExistingCommandsAndFlags(t *testing.T) {
	commandPattern := regexp.MustCompile("(?m)(?:^ *|`|\\$\\(|; do )colonnade ((?:\\\\\\n|[^`#|\\n])+)")
	flagPattern := regexp.MustCompile(`[ \[]--([a-z-]+)`)
	for path, page := range readFiles(t, `^(README|docs/.*)\.md$`) {
		for _, commandLine := range listSubmatches(commandPattern, page) {
			command, _, err := newRootCommand().Find(strings.Fields(commandLine))
			if !assert.NoError(t, err, "%s: colonnade %s", path, commandLine) {
				continue
			}
			for _, name := range listSubmatches(flagPattern, commandLine) {
				isKnown := name == "help" || command.Flag(string(command.Flags().GetNormalizeFunc()(command.Flags(), name))) != nil
				assert.True(t, isKnown, "%s passes --%s to %s", path, name, command.CommandPath())
			}
		}
	}
}

func TestManualNamesEveryProblemCode(t *testing.T) {
	page := readFiles(t, `^docs/running-a-member\.md$`)["docs/running-a-member.md"]
	for path, source := range readFiles(t, `^internal/protocol/health/\w+\.go$`) {
		for _, code := range listSubmatches(regexp.MustCompile(`= Kind\{"(\w+)"`), source) {
			assert.True(t, strings.Contains(page, "`"+code+"`"), "the manual lacks the code %s of %s", code, path)
		}
	}
}

func TestVersionIsTheChangelogsNewestRelease(t *testing.T) {
	changelog := readFiles(t, `^CHANGELOG\.md$`)["CHANGELOG.md"]
	require.Equal(t, "v"+listSubmatches(regexp.MustCompile(`(?m)^## (.+)$`), changelog)[0], version.Number)
	require.Regexp(t, `^`+regexp.QuoteMeta(version.Number)+`(\+\w+)?\n$`, runForOutput(t, "", "version"))
}
