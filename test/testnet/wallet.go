package testnet

import (
	"os"
	"path/filepath"
)

// ForgetRounds removes the rounds that `keelstone spend` holds beside a key. A wallet that holds a later
// round stops a network that has gone back, which would hide whether the nodes notice by themselves.
func ForgetRounds(keyFile string) {
	held, _ := filepath.Glob(keyFile + ".sent/round-*.json")
	for _, path := range held {
		_ = os.Remove(path) // another spend may have
	}
}
