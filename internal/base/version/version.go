// Package version reports the version of the running program.
package version

import "runtime/debug"

// release is set by the linker in scripts/release.sh.
var release string

// Get returns the release, or else the module version that the Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
