// Package version reports the version of the running program.
package version

import (
	"runtime/debug"
	"sync"
)

// Number is the release that this source tree is, or leads to. It is the first one in CHANGELOG.md.
const Number = "v0.7.0"

const revisionDigitCount = 12

// release is set by the linker in scripts/release.sh.
var release string

// Get returns the release that the linker has set. Otherwise it returns Number, followed by the commit
// if the Go toolchain has recorded one, as in v0.7.0+0123456789ab.
func Get() string { return getOnce() }

// getOnce spares each health check the parsing of the build information.
var getOnce = sync.OnceValue(readVersion)

func readVersion() string {
	if release != "" {
		return release
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Number + "+" + setting.Value[:min(len(setting.Value), revisionDigitCount)]
			}
		}
	}
	return Number
}
