package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

const webPage = "<!DOCTYPE html>\n<html><body><h1>Welcome!</h1></body></html>"

// behind opens a bucket whose every request gets answer's status and body.
func behind(t *testing.T, answer func() (status int, body string)) bucket.Bucket {
	buckettest.SetCredentials(t)
	unit := minio.DefaultRetryUnit
	minio.DefaultRetryUnit = time.Microsecond
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		status, body := answer()
		if body == webPage { // as for any file that a web server has
			w.Header().Set("Last-Modified", "Tue, 11 Apr 2023 01:45:34 GMT")
			w.Header().Set("ETag", `"267"`)
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}))
	t.Cleanup(func() {
		proxy.Close()
		minio.DefaultRetryUnit = unit
	})
	return open(t, "s3://bucket?endpoint="+proxy.URL)
}

func TestAProxysOwnAnswerIsAnOutage(t *testing.T) {
	for _, own := range []struct {
		status int
		body   string
	}{
		{200, webPage},
		{200, ""},
		{200, "<status>up</status>"},
		{200, "<ListBucketResult><Prefix>other/</Prefix></ListBucketResult>"},
		{404, webPage},
		{404, "404 page not found\n"},
		{404, ""},
		{412, webPage},
	} {
		b := behind(t, func() (int, string) { return own.status, own.body })
		_, listErr := b.List(t.Context(), "folder")
		_, readErr := b.Read(t.Context(), "object", 10)
		for call, err := range map[string]error{"listing": listErr, "read": readErr, "write": b.Create(t.Context(), "object", nil)} {
			if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
				t.Errorf("a %s that gets %d %q gives: %v", call, own.status, own.body, err)
			}
		}
	}
}

func TestAPlain503IsThrottlingWhileOtherRequestsAreServed(t *testing.T) {
	var requests atomic.Int32
	b := behind(t, func() (int, string) {
		if requests.Add(1)%10 != 1 {
			return http.StatusServiceUnavailable, webPage
		}
		return http.StatusOK, "<ListBucketResult><Prefix>folder%2F</Prefix></ListBucketResult>"
	})
	for range 3 {
		if _, err := b.List(t.Context(), "folder"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnEmptyFolderUnderAMountPointIsAnOutage(t *testing.T) {
	point := t.TempDir()
	if err := os.Mkdir(filepath.Join(point, "rounds"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := open(t, point).List(t.Context(), "rounds"); err == nil {
		t.Error("it is listed as empty")
	}
}
