package voucher_test

import (
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/voucher"
)

// The command line imports this package, so only a test from outside it can import that.
func init() { voucher.RunCommand = cli.Run }
