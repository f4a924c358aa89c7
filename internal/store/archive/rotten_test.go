package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// breaking is an object that fails at an offset, or after some bytes of each answer.
type breaking struct {
	*bytes.Reader
	at, after int
}

func (b *breaking) Read(p []byte) (int, error) {
	room := min(b.after, b.at-int(b.Size())+b.Len())
	if room <= 0 {
		return 0, errors.New("broken")
	}
	n, err := b.Reader.Read(p[:min(len(p), room)])
	b.after -= n
	return n, err
}

// A server with checksums of its own never gives wrong bytes. It fails every read of that object.
func TestAnObjectThatItsServerCannotReadIsAHole(t *testing.T) {
	unit := minio.DefaultRetryUnit
	t.Cleanup(func() { minio.DefaultRetryUnit = unit })
	minio.DefaultRetryUnit = time.Microsecond
	object := bytes.Repeat([]byte("0123456"), 10_000)
	breakOff := func(at, after int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Now(), &breaking{bytes.NewReader(object), at, after})
		}
	}
	refuse := func(status int, code string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}
	}
	for name, test := range map[string]struct {
		serve       http.HandlerFunc
		hole, whole bool
	}{
		"a bad first block":             {serve: breakOff(0, len(object)), hole: true},
		"a bad later block":             {serve: breakOff(30_000, len(object)), hole: true},
		"too few good drives":           {serve: refuse(503, "SlowDownRead"), hole: true},
		"a proxy's failure":             {serve: refuse(502, "")},
		"no right to read it":           {serve: refuse(403, "AccessDenied")},
		"a link that cuts long answers": {serve: breakOff(len(object), 5000), whole: true},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "application/octet-stream")
				if strings.HasSuffix(r.URL.Path, labelName) {
					http.ServeContent(w, r, "", time.Now(), strings.NewReader(`{"version":1}`))
					return
				}
				test.serve(w, r)
			}))
			defer server.Close()
			b, err := bucket.Open("s3://bucket?region=here&endpoint=" + server.URL)
			must(t, err)
			a, err := Open(t.Context(), b, proof.Hash{})
			must(t, err)
			var data []byte
			for range bucket.BadSectorAfter {
				if IsHole(err) {
					t.Fatalf("it is a hole too soon: %v", err)
				}
				data, err = a.read(t.Context(), "object", maxObject)
			}
			if IsHole(err) != test.hole || bytes.Equal(data, object) != test.whole {
				t.Errorf("it has read %d bytes: %v", len(data), err)
			}
		})
	}
}
