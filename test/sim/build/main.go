// Command build writes a static simulate command that remembers signature
// checks. It gives the same traces as an ordinary build, in less time.
//
//	go run ./test/sim/build -o simulate
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"

	"keelstone.example/keelstone/test/sim/overlay"
)

func main() {
	binary := flag.String("o", "simulate", "the file to write")
	flag.Parse()
	if err := errors.Join(os.Setenv("CGO_ENABLED", "0"), overlay.Build(*binary, overlay.Memo)); err != nil {
		fmt.Fprintln(os.Stderr, "build:", err)
		os.Exit(1)
	}
}
