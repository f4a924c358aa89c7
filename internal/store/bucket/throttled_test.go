package bucket_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

// A cold start needs hundreds of answers in a row, and a throttled bucket gives only some at the first few tries.
func TestS3WaitsOutThrottlingButNotAnOutage(t *testing.T) {
	defer func(unit time.Duration) { minio.DefaultRetryUnit = unit }(minio.DefaultRetryUnit)
	minio.DefaultRetryUnit = time.Microsecond
	for _, refusal := range []struct {
		code   string
		status int
		passes bool
	}{{"SlowDown", 503, true}, {"TooManyRequests", 429, true}, {"ServiceUnavailable", 503, false}} {
		var requests atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if requests.Add(1)%20 != 0 {
				w.WriteHeader(refusal.status)
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", refusal.code)
				return
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("ETag", `"0"`)
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		}))
		b := open(t, "s3://bucket?region=here&endpoint="+server.URL)
		_, listErr := b.List(t.Context(), "folder")
		_, readErr := b.Read(t.Context(), "object", 10)
		for _, err := range []error{listErr, readErr, b.Create(t.Context(), "object", nil)} {
			if (err == nil) != refusal.passes {
				t.Errorf("with 19 answers in 20 being %s: %v", refusal.code, err)
			}
		}
		server.Close()
	}
}
