package health

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/release"
)

// UpgradeAnnounced becomes UpgradeOverdue at the announcement's date.
var (
	UpgradeAnnounced = Kind{"upgrade_announced", SeverityInfo, upgradeRemedy}
	UpgradeOverdue   = Kind{"upgrade_overdue", SeverityWarning, upgradeRemedy}
)

const upgradeRemedy = "Download it, check the file with 'colonnade verify-release FILE', read its changelog, install it and restart the node."

// DiagnoseRelease returns a problem if version precedes that of announced, which may be nil.
func DiagnoseRelease(announced *release.Announcement, version string, now time.Time) []Problem {
	if announced == nil || !release.IsOlder(version, announced.Version) {
		return nil
	}
	kind, source := UpgradeAnnounced, ""
	if !now.Before(announced.DueAt) {
		kind = UpgradeOverdue
	}
	if announced.URL != "" {
		source = " The files are at " + announced.URL
	}
	return []Problem{kind.NewProblem("The cooperative asks for version %s by %s, and this node runs %s.%s",
		announced.Version, announced.DueAt.UTC().Format("2006-01-02 15:04 UTC"), version, source)}
}
