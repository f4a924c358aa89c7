package keeper

import (
	"os"
	"syscall"
)

// StartAgain ends this process's work, and runs the same program as the node from its start. It returns only if it fails.
func (n *Node) StartAgain() error {
	if n.keeper == nil {
		return syscall.Exec(OwnProgram(), os.Args, os.Environ())
	}
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return n.Leave(path, nil)
}
