package bucket_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// An operator has moved a folder to another disk, and left a link.
func TestADeletionLeavesALinkedFolderInPlace(t *testing.T) {
	root, elsewhere := t.TempDir(), t.TempDir()
	b, ctx := open(t, root), t.Context()
	err := errors.Join(b.Create(ctx, bucket.Label, nil), os.Symlink(elsewhere, filepath.Join(root, "bases")))
	if err := errors.Join(err, b.Create(ctx, "bases/old/1", nil), b.Create(ctx, "bases/new/2", nil), b.Delete(ctx, "bases/old", []string{"1"})); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Read(ctx, "bases/new/2", 1); err != nil {
		t.Errorf("the rest of the linked folder is gone: %v", err)
	}
}

func TestAKeyThatS3HasNotDeletedIsAnError(t *testing.T) {
	buckettest.SetCredentials(t)
	for _, answer := range []string{"", "<Error><Key>a/b/runs/1</Key><Code>InvalidArgument</Code></Error>"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/xml")
			if r.Method == http.MethodPost {
				_, _ = io.WriteString(w, "<DeleteResult>"+answer+"</DeleteResult>")
				return
			}
			_, _ = io.WriteString(w, "<ListBucketResult><Prefix>a/b/runs/</Prefix><Contents><Key>a/b/runs/1</Key></Contents></ListBucketResult>")
		}))
		defer server.Close()
		b := open(t, onS3(server.URL))
		if err := b.Delete(t.Context(), "runs", []string{"1"}); err == nil {
			t.Errorf("after the answer %q, a key that is still there counts as deleted", answer)
		}
		if err := b.Delete(t.Context(), "runs", []string{"2"}); err != nil {
			t.Errorf("a key that is gone: %v", err)
		}
	}
}
