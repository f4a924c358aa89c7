package gateway_test

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenAPollPassesInACrowdOfNewcomers(t *testing.T) {
	known.Skip(t)
	pollAsANewcomer(t, true)
}
