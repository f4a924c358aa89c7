// Command keelstone makes, runs, uses and audits a Keelstone network.
package main

import (
	"os"

	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/internal/sys/hugeheap"
	"keelstone.example/keelstone/internal/sys/slack"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		slack.Timers()
		go hugeheap.MapProgram()
	}
	cli.Main()
}
