// Package release says which build of Keelstone this is.
package release

import (
	"runtime/debug"
	"sync"

	"keelstone.example/keelstone/internal/sys/fault"
)

// version is set by deploy/release.sh, through the linker.
var version string

// Version is the release's name, or else what Go recorded of the checkout.
func Version() string { return name() }

var name = sync.OnceValue(func() string {
	v := version
	if info, ok := debug.ReadBuildInfo(); ok && v == "" {
		v = info.Main.Version
	}
	if fault.Enabled {
		v += " (with fault controls: for tests only)"
	}
	return v
})

// Commit is the commit that was built, if Go recorded one.
func Commit() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return setting.Value
			}
		}
	}
	return ""
}
