package explorer

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	sampleEvery = 2 * time.Second
	keptSamples = 32 // a little more than the chart's minute
)

// sample describes the spends that were certified in one interval.
type sample struct {
	Time   int64  `json:"time_ms"`
	Spends uint64 `json:"spends"`
	P50    int    `json:"p50_ms"`
	P99    int    `json:"p99_ms"`
	// The percentiles are estimates, for the chart. All that a histogram knows of the p99 is that it is
	// above From, and at most To. To is zero past the last bucket, where the estimate is only From.
	From int `json:"p99_from_ms"`
	To   int `json:"p99_to_ms"`
}

// waitLog turns a running histogram into recent percentiles.
type waitLog struct {
	encoded atomic.Pointer[[]byte] // samples, as JSON

	// These belong to run.
	source  prometheus.Metric
	last    *dto.Histogram
	samples []sample
}

func newWaitLog(source prometheus.Metric) *waitLog {
	l := &waitLog{source: source}
	l.take(time.Now())
	return l
}

func (l *waitLog) run(ctx context.Context) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			l.take(now)
		case <-ctx.Done():
			return
		}
	}
}

func (l *waitLog) take(now time.Time) {
	var metric dto.Metric
	_ = l.source.Write(&metric) // a histogram's Write cannot fail
	h := metric.GetHistogram()
	s := sample{Time: now.UnixMilli()}
	if l.last != nil && h.GetSampleCount() > l.last.GetSampleCount() {
		s.Spends = h.GetSampleCount() - l.last.GetSampleCount()
		_, s.P50, _ = percentile(l.last, h, 0.5)
		s.From, s.P99, s.To = percentile(l.last, h, 0.99)
	}
	l.last = h
	l.samples = append(l.samples[max(0, len(l.samples)-keptSamples+1):], s)
	encoded, _ := json.Marshal(l.samples) // they hold only integers
	l.encoded.Store(&encoded)
}

// percentile finds, in milliseconds, the bucket that holds a percentile of what was observed
// between two readings, and interpolates within it as Prometheus does.
func percentile(before, after *dto.Histogram, share float64) (from, estimate, to int) {
	rank := share * float64(after.GetSampleCount()-before.GetSampleCount())
	var below float64
	for i, bucket := range after.GetBucket() {
		count := float64(bucket.GetCumulativeCount() - before.GetBucket()[i].GetCumulativeCount())
		to = int(math.Round(1000 * bucket.GetUpperBound()))
		if count >= rank {
			return from, from + int(math.Round(float64(to-from)*(rank-below)/(count-below))), to
		}
		from, below = to, count
	}
	return from, from, 0
}

func (l *waitLog) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(*l.encoded.Load()) // the visitor may have gone
}
