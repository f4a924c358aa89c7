package wide

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func perSecond(requests map[string]int, verb string, d time.Duration) (rate float64) {
	for kind, count := range requests {
		if strings.HasPrefix(kind, verb) {
			rate += float64(count) / d.Seconds()
		}
	}
	return rate
}

// BenchmarkArchiveRequests counts a new bucket's requests over two minutes, once runs are being read for the second time.
func BenchmarkArchiveRequests(b *testing.B) {
	for _, c := range []struct{ shards, rate int }{{1, 150}, {8, 150}, {32, 0}, {32, 150}} {
		b.Run(fmt.Sprintf("shards=%d/rate=%d", c.shards, c.rate), func(b *testing.B) {
			const warm, counted = 70 * time.Second, 2 * time.Minute
			n := start(b, c.shards, 1)
			n.serve(c.rate, warm)
			b.ReportMetric(perSecond(n.archive.Requests(), "", warm), "at-first/s")
			n.serve(c.rate, counted)
			requests := n.archive.Requests()
			b.Log(requests)
			b.ReportMetric(perSecond(requests, "", counted), "all/s")
			for _, verb := range []string{"PUT", "GET", "LIST"} {
				b.ReportMetric(perSecond(requests, verb, counted), verb+"/s")
			}
		})
	}
}
