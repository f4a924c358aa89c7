package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

func open(t *testing.T, place string) bucket.Deleter {
	b, err := bucket.OpenDeleter(place)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func onS3(endpoint string) string { return "s3://" + buckettest.Name + "/a/b?endpoint=" + endpoint }

func TestFolder(t *testing.T) { testPromises(t, open(t, t.TempDir())) }
func TestMemory(t *testing.T) { testPromises(t, new(buckettest.Memory)) }
func TestS3(t *testing.T)     { testPromises(t, open(t, onS3(buckettest.StartS3(t)))) }

func TestS3IsWalkedAsTheBucketThatStandsInForIt(t *testing.T) {
	for _, b := range []bucket.Bucket{open(t, onS3(buckettest.StartS3(t))), new(buckettest.Counted)} {
		var group errgroup.Group
		group.SetLimit(8)
		var want []bucket.Entry
		for i := range 1003 { // more than a page
			name := fmt.Sprintf("%03d/%03d", i/7, i%7)
			want = append(want, bucket.Entry{Name: name, Size: int64(i % 3)})
			group.Go(func() error { return b.Create(t.Context(), "top/"+name, make([]byte, i%3)) })
		}
		if err := errors.Join(group.Wait(), b.Create(t.Context(), "topmost", nil)); err != nil {
			t.Fatal(err)
		}
		if got, err := bucket.Walk(t.Context(), b, "top", len(want)); err != nil || !slices.Equal(got, want) {
			t.Errorf("it has %d of %d objects: %v", len(got), len(want), err)
		}
		if got, err := bucket.Walk(t.Context(), b, "top", len(want)-1); err != nil || got != nil {
			t.Errorf("over its limit, it gives %d objects: %v", len(got), err)
		}
		if got, err := bucket.Walk(t.Context(), b, "none", 1); err != nil || got == nil || len(got) > 0 {
			t.Errorf("an empty folder gives %#v: %v", got, err)
		}
	}
}

func testPromises(t *testing.T, b bucket.Deleter) {
	ctx := t.Context()
	if _, err := b.Read(ctx, bucket.Label, 10); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading the label of a new bucket: %v", err)
	}
	if err := b.Create(ctx, bucket.Label, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Read(ctx, "none/such", 10); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a missing object: %v", err)
	}
	if entries, err := b.List(ctx, "none"); err != nil || len(entries) > 0 {
		t.Errorf("listing a missing folder: %v, %v", entries, err)
	}

	for race := range 10 {
		name := fmt.Sprint("race/deep/", race)
		var group errgroup.Group
		var wins, winner atomic.Int32
		for writer := range int32(8) {
			group.Go(func() error {
				err := b.Create(ctx, name, fmt.Append(nil, "writer ", writer))
				if err == nil {
					wins.Add(1)
					winner.Store(writer)
				}
				if errors.Is(err, fs.ErrExist) {
					return nil
				}
				return err
			})
		}
		err := group.Wait()
		data, readErr := b.Read(ctx, name, 100)
		if err != nil || readErr != nil || wins.Load() != 1 || string(data) != fmt.Sprint("writer ", winner.Load()) {
			t.Fatalf("%d writers won, and %q is stored: %v, %v", wins.Load(), data, err, readErr)
		}
	}
	if start, err := b.Read(ctx, "race/deep/0", 6); err != nil || string(start) != "writer" {
		t.Errorf("the first six bytes are %q, %v", start, err)
	}
	if entries, err := b.List(ctx, "race"); err != nil || len(entries) != 1 || entries[0].Name != "deep" {
		t.Errorf("a folder is listed as %v, %v", entries, err)
	}
	if data, err := b.Read(ctx, bucket.Label, 10); err != nil || len(data) > 0 {
		t.Errorf("an empty object reads as %q, %v", data, err)
	}

	for _, name := range []string{"race/deep/0", "mended/object"} {
		err := b.Replace(ctx, name, []byte("mended"))
		if data, readErr := b.Read(ctx, name, 100); err != nil || string(data) != "mended" {
			t.Errorf("%s was replaced, and reads as %q: %v, %v", name, data, err, readErr)
		}
	}

	var want []bucket.Entry // more than a page of S3's
	var group errgroup.Group
	group.SetLimit(16)
	for i := range 1010 {
		name := fmt.Sprintf("%04d", i)
		want = append(want, bucket.Entry{Name: name, Size: 4})
		group.Go(func() error { return b.Create(ctx, "many/"+name, []byte(name)) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if got, err := b.List(ctx, "many"); err != nil || !slices.Equal(got, want) {
		t.Errorf("listed %d of %d objects: %v", len(got), len(want), err)
	}

	for offset, want := range map[int]string{2: "nde", 4: "ed", 6: "", 9: ""} {
		if got, err := b.ReadAt(ctx, "mended/object", offset, 3); err != nil || string(got) != want {
			t.Errorf("three bytes from %d are %q, %v", offset, got, err)
		}
	}
	doomed := []string{"none"}
	for _, e := range want[1:] {
		doomed = append(doomed, e.Name)
	}
	err := errors.Join(b.Delete(ctx, "many", doomed), b.Delete(ctx, "none", doomed[:1]))
	if got, listErr := b.List(ctx, "many"); err != nil || !slices.Equal(got, want[:1]) {
		t.Errorf("%d objects are left of a deletion: %v, %v", len(got), err, listErr)
	}
}

func TestOnlyAPrunesBucketCanDelete(t *testing.T) {
	b, err := bucket.Open(t.TempDir())
	if _, can := b.(bucket.Deleter); can || err != nil {
		t.Fatal(can, err)
	}
}

// S3's documents say to send a request again after each of these answers.
func TestS3RetriesWhatItShould(t *testing.T) {
	server, _ := url.Parse(buckettest.StartS3(t))
	proxy := httputil.NewSingleHostReverseProxy(server)
	for code, status := range map[string]int{"SlowDown": 503, "InternalError": 500, "ConditionalRequestConflict": 409} {
		var puts atomic.Int32
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPut || puts.Add(1) > 2 {
				proxy.ServeHTTP(w, r)
				return
			}
			if r.Header.Get("If-None-Match") != "*" || r.Header.Get("Content-Md5") == "" {
				t.Errorf("a write lacks its condition or its checksum: %v", r.Header)
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}))
		b := open(t, onS3(front.URL))
		err := b.Create(t.Context(), code, []byte("whole"))
		data, _ := b.Read(t.Context(), code, 10)
		if err != nil || string(data) != "whole" || puts.Load() != 3 {
			t.Errorf("after %s: %q in %d writes, %v", code, data, puts.Load(), err)
		}
		front.Close()
	}
}

func TestS3OutagesAreNotMissingObjects(t *testing.T) {
	endpoint := buckettest.StartS3(t)
	_, noBucket := open(t, "s3://no-such-bucket?endpoint="+endpoint).Read(t.Context(), "x", 10)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, denied := open(t, onS3(endpoint)).Read(t.Context(), "x", 10)
	for _, err := range []error{noBucket, denied} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAMissingFolderIsAnOutage(t *testing.T) {
	root := filepath.Join(t.TempDir(), "unmounted")
	b := open(t, root)
	_, readErr := b.Read(t.Context(), "a/b", 10)
	_, listErr := b.List(t.Context(), "a")
	for _, err := range []error{b.Create(t.Context(), "a/b", nil), readErr, listErr} {
		if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), root) {
			t.Errorf("got %v", err)
		}
	}
	if _, err := os.Stat(root); err == nil {
		t.Error("the folder was made")
	}
	point := t.TempDir()
	for _, left := range []string{".", "NOT_MOUNTED", "a"} {
		if err := os.MkdirAll(filepath.Join(point, left), 0o700); err != nil {
			t.Fatal(err)
		}
		if b := open(t, point); b.Create(t.Context(), "a/b", nil) == nil || b.Replace(t.Context(), "a/b", nil) == nil {
			t.Errorf("wrote under a mount point that holds %s", left)
		}
		_, readErr := open(t, point).Read(t.Context(), "b/c", 10)
		_, listErr := open(t, point).List(t.Context(), "b")
		if listErr == nil || errors.Is(readErr, fs.ErrNotExist) {
			t.Errorf("under a mount point that holds %s, objects are called missing: %v, %v", left, readErr, listErr)
		}
	}
}

func TestBadPlacesAreRefused(t *testing.T) {
	for _, place := range []string{
		"", "gs://bucket", "s3://", "s3://UPPER", "s3://key:secret@bucket", "s3://bucket?acl=public",
		"s3://bucket?endpoint=localhost", "s3://bucket?endpoint=http://key:secret@localhost", strings.Repeat("a", 2000),
	} {
		if _, err := bucket.Clean(place); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.50q: %v", place, err)
		}
	}
}

func TestS3AsksAgainForAnAnswerThatBreaksOff(t *testing.T) {
	var gets atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "5")
		fmt.Fprint(w, "whole"[:min(5, 2*gets.Add(1))])
	}))
	defer server.Close()
	if data, err := open(t, "s3://bucket?region=here&endpoint="+server.URL).Read(t.Context(), "object", 10); err != nil || string(data) != "whole" {
		t.Errorf("%q in %d reads, %v", data, gets.Load(), err)
	}
}
