// Package release defines the operator's announcement of an upgrade, which a registry carries as a section.
package release

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxFileCount and maxURLBytes keep an announcement small, since every registry update repeats it.
const maxFileCount, maxURLBytes = 64, 200

// Announcement asks the volunteers to install a release. Its encoding is JSON.
type Announcement struct {
	Version string `json:"version"`
	// DueAt is when every node should run Version.
	DueAt time.Time `json:"due_at"`
	// URL says where to get the files. It may be empty.
	URL   string `json:"url,omitempty"`
	Files []File `json:"files"`
}

// File is one download of a release.
type File struct {
	Name   string     `json:"name"`
	SHA256 round.Hash `json:"sha256"`
}

// Read returns the announcement of registry, which may be nil. The result is nil without a valid one.
func Read(registry *membership.Registry) *Announcement {
	announcement := new(Announcement)
	if json.Unmarshal(registry.GetSections()[membership.SectionRelease], announcement) != nil || announcement.Validate() != nil {
		return nil
	}
	return announcement
}

// Encode returns the registry's section of a valid announcement.
func (a *Announcement) Encode() ([]byte, error) {
	if err := a.Validate(); err != nil {
		return nil, err
	}
	return json.Marshal(a)
}

// printablePattern matches text that cannot control a terminal.
var printablePattern = regexp.MustCompile(`^[[:graph:]]{1,200}$`)

// Validate checks all fields but DueAt.
func (a *Announcement) Validate() error {
	if err := CheckVersion(a.Version); err != nil {
		return err
	}
	if parsed, err := url.Parse(a.URL); a.URL != "" && (err != nil || !printablePattern.MatchString(a.URL) || parsed.Scheme != "https" && parsed.Scheme != "http") {
		return fmt.Errorf("URL is %.80q, expected an HTTP or HTTPS address of up to %d characters", a.URL, maxURLBytes)
	}
	if len(a.Files) < 1 || len(a.Files) > maxFileCount {
		return fmt.Errorf("file count is %d, expected 1 to %d", len(a.Files), maxFileCount)
	}
	for _, file := range a.Files {
		if !printablePattern.MatchString(file.Name) {
			return fmt.Errorf("file name is %.80q, expected ASCII without spaces", file.Name)
		}
	}
	return nil
}

// FindFile returns the file with checksum. A download may have been renamed, so its name does not matter.
func (a *Announcement) FindFile(checksum round.Hash) (File, bool) {
	index := slices.IndexFunc(a.Files, func(file File) bool { return file.SHA256 == checksum })
	if index < 0 {
		return File{}, false
	}
	return a.Files[index], true
}

var checksumPattern = regexp.MustCompile(`^([0-9a-fA-F]{64})\s+\*?(.+)$`)

// ParseChecksums reads the output of sha256sum.
func ParseChecksums(text string) (files []File, _ error) {
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		match := checksumPattern.FindStringSubmatch(line)
		if match == nil {
			return nil, fmt.Errorf("line %d is %.80q, expected a SHA-256 and a file name, as sha256sum prints them", index+1, line)
		}
		file := File{Name: path.Base(match[2])}
		if err := file.SHA256.UnmarshalText([]byte("0x" + match[1])); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	if len(files) == 0 {
		return nil, errors.New("the file has no checksum")
	}
	return files, nil
}

// versionPattern matches a release, a pre-release, a Go pseudo-version and the output of "git describe".
var versionPattern = regexp.MustCompile(`^v?(\d{1,9})\.(\d{1,9})\.(\d{1,9})(?:-(0\.|alpha|beta|rc)\.?(\d{1,9})?)?[-+.0-9a-zA-Z]{0,64}$`)

// parseVersion returns numbers that sort as the versions do, or nil. A build after a tag counts as that tag.
func parseVersion(version string) (numbers []int) {
	match := versionPattern.FindStringSubmatch(version)
	if match == nil {
		return nil
	}
	match[4] = strconv.Itoa(slices.Index([]string{"0.", "alpha", "beta", "rc", ""}, match[4]))
	for _, digits := range match[1:] {
		number, _ := strconv.Atoi(digits) // A missing number is 0.
		numbers = append(numbers, number)
	}
	return numbers
}

// CheckVersion fails unless version can be compared.
func CheckVersion(version string) error {
	if parseVersion(version) == nil {
		return fmt.Errorf("version is %.80q, expected a release such as v1.2.3", version)
	}
	return nil
}

// IsOlder reports whether version precedes target. A version without a number, such as that of a development build, does.
func IsOlder(version, target string) bool {
	return slices.Compare(parseVersion(version), parseVersion(target)) < 0
}
