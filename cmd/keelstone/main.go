// Command keelstone makes, runs, uses and audits a Keelstone network.
package main

import "keelstone.example/keelstone/internal/cli"

func main() { cli.Main() }
