//go:build !nextrelease

package node

import "keelstone.example/keelstone/internal/cluster/loop"

// asNextRelease does nothing, except in the build that tests upgrade to.
func (*node) asNextRelease(*loop.Env) {}

func (*node) withNextReleasesBugs() {}
