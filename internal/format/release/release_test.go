package release

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestVersionOrder(t *testing.T) {
	ascending := []string{"(devel)", "0.5.0", "v0.5.1-0.20270101000000-0123456789ab", "v0.5.1-beta2", "v0.5.1-rc.2", "v0.5.1-rc.10", "v0.5.1", "v0.10.0", "v1.0.0"}
	for index, version := range ascending {
		for otherIndex, other := range ascending {
			require.Equal(t, index < otherIndex, IsOlder(version, other), "%s and %s", version, other)
		}
	}
	require.False(t, IsOlder("v0.5.0-12-g0123abc-dirty", "0.5.0"))
	require.False(t, IsOlder("unknown", ""))
}

func TestChecksumsAndValidation(t *testing.T) {
	files, err := ParseChecksums("AB" + strings.Repeat("0", 62) + " *dist/a.zip\r\n\r\n" + strings.Repeat("0", 64) + "  b.deb\n")
	require.NoError(t, err)
	require.Equal(t, []File{{"a.zip", round.Hash{0xab}}, {"b.deb", round.Hash{}}}, files)
	_, err = ParseChecksums("\nabcd  a.zip")
	require.ErrorContains(t, err, "line 2")
	for expected, announcement := range map[string]Announcement{
		"version is":   {Version: "latest", Files: files},
		"URL is":       {Version: "v1.0.0", Files: files, URL: "javascript:alert(1)"},
		"file count":   {Version: "v1.0.0"},
		"file name is": {Version: "v1.0.0", Files: []File{{Name: "\x1b[2J"}}},
	} {
		require.ErrorContains(t, announcement.Validate(), expected)
	}
}
