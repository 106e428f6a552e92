// Package version identifies the build of the running binary.
package version

import "runtime/debug"

// release is set in release builds, with -ldflags "-X <this package>.release=VERSION".
var release string

// String returns the release name, else the module version that the go command recorded, else
// "(devel)".
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
