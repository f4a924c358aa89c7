package bucket_test

import (
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// Some tools that copy a folder to S3 add an empty object for it, whose key ends in a slash.
func TestAFolderDoesNotListItsOwnMarker(t *testing.T) {
	endpoint := buckettest.StartS3(t)
	b := open(t, onS3(endpoint))
	client, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
	})
	for _, key := range []string{"a/b/500/", "a/b/500/010"} {
		if err == nil {
			_, err = client.PutObject(t.Context(), buckettest.Name, key, strings.NewReader(""), 0, minio.PutObjectOptions{})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := b.List(t.Context(), "500"); err != nil || len(entries) != 1 || entries[0].Name != "010" {
		t.Errorf("it lists %v: %v", entries, err)
	}
}
