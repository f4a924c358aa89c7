package admission

import (
	"os"
	"strconv"
)

func tune(name string, v float64) float64 {
	if s := os.Getenv(name); s != "" {
		v, _ = strconv.ParseFloat(s, 64)
	}
	return v
}

var debug = tune("DEBUG", 0) > 0
var tFar, tAbove = tune("FAR", 4), tune("ABOVE", .25)
var tShard, tFlooded = tune("SHARD", .6), tune("FLOODED", 1)
