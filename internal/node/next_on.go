//go:build nextrelease

package node

import (
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/ops/formats"
)

// The build that tests upgrade to has bugs, each of which shows while the node's folder has a file of its name.
const lookForBugsEvery = 100 * time.Millisecond

// asNextRelease gives the node another stored format, and a loop that can stall.
func (n *node) asNextRelease(env *loop.Env) {
	env.FS = formats.NextFS(*env)
	loop.Every(env, lookForBugsEvery, func() { n.hangWhile("stall") })
}

// withNextReleasesBugs lets a node of any role hang or be killed before it listens, or crash.
func (n *node) withNextReleasesBugs() {
	n.hangWhile("hang")
	if config.Exists(n.folder.Path("kill")) {
		_ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL) // as the kernel does at a memory cap
	}
	go func() {
		for range time.Tick(lookForBugsEvery) {
			if config.Exists(n.folder.Path("crash")) {
				panic("this release has a bug")
			}
		}
	}()
}

func (n *node) hangWhile(file string) {
	for config.Exists(n.folder.Path(file)) {
		time.Sleep(lookForBugsEvery)
	}
}
