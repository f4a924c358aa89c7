package testnet

import (
	"compress/bzip2"
	"os"
	"os/exec"
)

// Unpack puts a stored network, whose folder is "net" in a .tar.bz2 file, into
// config.Dir. Its nodes stay stopped until Adopt, and t's cleanup stops them again.
//
// A roster signs its nodes' addresses, so the network must run on the block of ports
// that it was made for. If another test has that block, Unpack waits for it.
func Unpack(t T, config Config, archive string, basePort int) *Network {
	t.Helper()
	file, err := os.Open(archive)
	if err != nil {
		t.Fatalf("%v", err)
	}
	defer file.Close()
	tar := exec.Command("tar", "xf", "-", "-C", config.Dir)
	tar.Stdin = bzip2.NewReader(file)
	out, err := tar.CombinedOutput()
	if err != nil {
		t.Fatalf("unpack %s: %v\n%s", archive, err, out)
	}
	claimBlock(t, func() int { return basePort })
	return newNetwork(t, config)
}
