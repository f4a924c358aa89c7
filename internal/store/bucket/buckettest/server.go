package buckettest

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// Name is the bucket that StartS3 makes.
	Name           = "archive"
	user, password = "keelstone", "only-for-tests"
)

// SetCredentials gives this process and its children the test server's static
// credentials, so that no client looks for others.
func SetCredentials(t testing.TB) {
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "us-east-1")
}

// StartS3 runs MinIO on loopback for the length of a test, with one empty
// bucket, and returns its URL. It skips the test if MinIO is not installed,
// unless KEELSTONE_NEEDS_S3 is set.
func StartS3(t testing.TB) (endpoint string) {
	program, err := exec.LookPath("minio")
	if err != nil && os.Getenv("KEELSTONE_NEEDS_S3") == "" {
		t.Skip("needs minio, which `.ci/run s3` installs")
	}
	SetCredentials(t)
	for range 3 { // another socket may take the port before MinIO does
		if address := freeAddress(t); serve(t, program, address) {
			return "http://" + address
		}
	}
	t.Fatal("minio ends as it starts")
	return ""
}

// serve starts MinIO and makes the bucket. It reports false if MinIO ends first.
func serve(t testing.TB, program, address string) bool {
	server := exec.Command(program, "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	server.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	if err := server.Start(); err != nil {
		t.Fatalf("start minio: %v", err)
	}
	ended := make(chan struct{})
	go func() {
		_ = server.Wait()
		close(ended)
	}()
	t.Cleanup(func() {
		_ = server.Process.Kill()
		<-ended
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, password, ""), MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := client.MakeBucket(t.Context(), Name, minio.MakeBucketOptions{})
		if err == nil {
			return true
		}
		select {
		case <-ended:
			t.Logf("minio has ended at %s: %v", address, server.ProcessState)
			return false
		default:
		}
		if time.Since(start) > time.Minute {
			t.Fatalf("minio does not answer: %v", err)
		}
	}
}

func freeAddress(t testing.TB) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}
