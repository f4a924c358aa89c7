// Command keelstone makes, runs, uses and audits a Keelstone network.
package main

import (
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/sigrule"
)

func main() {
	sigrule.Verify = sigcheck.Quickened(sigrule.Verify)
	cli.Main()
}
