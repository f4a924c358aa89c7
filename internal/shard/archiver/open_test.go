package archiver

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenTheRereadingGainsOnFiftyThousandSpendsASecond(t *testing.T) {
	known.Skip(t)
	requireRereadingGains(t, 50_000)
}
