package gateway_test

import (
	"flag"
	"testing"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func TestOpenAPollPassesInACrowdOfNewcomers(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	pollAsANewcomer(t, true)
}
