package explorer

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/proof"
)

func histogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{Name: "waits", Buckets: []float64{1, 2, 4}})
}

func get(h http.Handler, path, header, value string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	r.Header.Set(header, value)
	h.ServeHTTP(w, r)
	return w
}

func TestThePageStartsFromTheHandoversThatItsGatewayKnows(t *testing.T) {
	c := chaintest.New("explorer", proof.EmptyRoots(), 0)
	gateway := proof.NewVerifier(c.Network)
	h, tag := New(t.Context(), c.Network, gateway.Handovers, histogram()), ""
	for epoch := range 3 {
		response := get(h, "/explorer/network.json", "If-None-Match", tag)
		served, err := proof.ParseNetwork(response.Body.Bytes())
		if err != nil || len(served.Handovers) != epoch {
			t.Fatalf("in epoch %d: status %d, %+v, %v", epoch, response.Code, served, err)
		}
		tag = response.Header().Get("ETag")
		handover, _ := c.HandOver(chaintest.NewKeys(fmt.Sprint("successors", epoch))).Handover()
		if err := gateway.Learn(handover); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	network, err := proof.LoadNetwork("../../../test/vectors/network.json")
	if err != nil {
		t.Fatal(err)
	}
	h := New(t.Context(), network, proof.NewVerifier(network).Handovers, histogram())
	files, _ := dist.ReadDir("dist")
	want := map[string][]byte{"/explorer/network.json": network.Encode()}
	for _, f := range files {
		path := "/explorer/" + f.Name()
		if f.Name() == "index.html" {
			path = "/"
		}
		want[path], _ = dist.ReadFile("dist/" + f.Name())
	}
	for path, body := range want {
		plain := get(h, path, "Range", "bytes=0-0,2-2")
		if !bytes.Equal(plain.Body.Bytes(), body) || plain.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: status %d, headers %v", path, plain.Code, plain.Header())
		}
		z, err := gzip.NewReader(get(h, path, "Accept-Encoding", "gzip, br").Body)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		if unzipped, _ := io.ReadAll(z); !bytes.Equal(unzipped, body) {
			t.Errorf("%s differs when compressed", path)
		}
		if again := get(h, path, "If-None-Match", plain.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s is sent again, with status %d", path, again.Code)
		}
	}
	if code := get(h, "/elsewhere", "Accept", "*/*").Code; code != http.StatusNotFound {
		t.Errorf("an unknown path has status %d", code)
	}
}

func TestALongWaitIsNotShownAsAShortOne(t *testing.T) {
	waits := intake.Waits()
	l := newWaitLog(waits)
	for _, c := range []struct{ ms, from, to int }{{1050, 1000, 1100}, {5100, 5000, 7500}, {30_000, 20_000, 30_000}, {600_000, 60_000, 0}} {
		waits.(prometheus.Observer).Observe(float64(c.ms) / 1000)
		l.take(time.Now())
		if s := l.samples[len(l.samples)-1]; s.From != c.from || s.To != c.to || s.P99 < c.from {
			t.Errorf("a wait of %d ms gives %+v", c.ms, s)
		}
	}
}

func TestSamplesCoverOnlyTheirInterval(t *testing.T) {
	waits := histogram()
	l := newWaitLog(waits)
	for range 2 * keptSamples {
		waits.Observe(0.5)
		l.take(time.UnixMilli(0))
	}
	for range 100 {
		waits.Observe(0.5)
		waits.Observe(3)
	}
	l.take(time.UnixMilli(1))
	l.take(time.UnixMilli(2))
	waits.Observe(60)
	l.take(time.UnixMilli(3))

	var got []sample
	if err := json.Unmarshal(get(l, "/", "Accept", "*/*").Body.Bytes(), &got); err != nil || len(got) != keptSamples {
		t.Fatalf("%d samples, error %v", len(got), err)
	}
	want := [3]sample{{1, 200, 1000, 3960, 2000, 4000}, {Time: 2}, {3, 1, 4000, 4000, 4000, 0}}
	if last := [3]sample(got[keptSamples-3:]); last != want {
		t.Errorf("the last samples are %v, not %v", last, want)
	}
}
