package testnet

import (
	"flag"
	"runtime"
	"strconv"
)

// coresPerNetwork is what a dozen nodes with short rounds need to keep their deadlines.
const coresPerNetwork = 3

// ShareCores is for TestMain. Unless -parallel says otherwise, it runs only as many tests at once
// as the machine has cores for, where `go test` would start a whole network on each.
func ShareCores() {
	cores := runtime.GOMAXPROCS(0)
	_ = flag.Set("test.parallel", strconv.Itoa(max(cores/coresPerNetwork, min(cores, 2)))) // the flag exists, and the command line is parsed later
}
