// Package explorer serves the page at a gateway's root. The page reads rounds and
// proofs through the public API, and verifies them in the browser.
//
// The invariants:
//
//   - The page loads nothing from any other origin, and its policy forbids that.
//   - A request costs one write of bytes made earlier. It takes no lock that
//     spends take, and reaches no other node.
//
// The source is in web/. `npm run build` at the repository's root remakes dist/,
// which is committed so that Go alone can build the binary.
//
// The page's source is in web. The bundle in dist is committed, so that Go alone builds
// the binary, and CI fails if the two differ.
//
//	npm ci && npm run build                     # remakes the bundle
//	npm test -w internal/gateway/explorer/web   # Chromium, against a real network
//
// The test looks for chromium on the path, or takes CHROMIUM. With SCREENSHOTS set to a
// folder, it saves a picture of each state at the widths of a phone and a desktop.
package explorer

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/proof"
)

//go:embed dist
var dist embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// New returns the explorer of a network. handovers gives all that the gateway knows.
// Until ctx ends it samples waits, a histogram in seconds, for the page's chart.
func New(ctx context.Context, network *proof.Network, handovers func() []proof.Handover, waits prometheus.Metric) http.Handler {
	recent := newWaitLog(waits)
	go recent.run(ctx)

	mux := http.NewServeMux()
	mux.Handle("GET /{$}", embedded("index.html", "text/html"))
	mux.Handle("GET /explorer/app.js", embedded("app.js", "text/javascript"))
	mux.Handle("GET /explorer/app.css", embedded("app.css", "text/css"))
	mux.Handle("GET /explorer/icon.svg", embedded("icon.svg", "image/svg+xml"))
	mux.Handle("GET /explorer/licenses.txt", embedded("licenses.txt", "text/plain"))
	mux.Handle("GET /explorer/network.json", networkFile(network, handovers))
	mux.Handle("GET /explorer/waits.json", recent)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

// networkFile serves network with the handovers known now. A node's own copy lists
// only those from before its folder was written, so a page that had yet to verify
// a round would believe a proof file that retired keys signed.
func networkFile(network *proof.Network, handovers func() []proof.Handover) http.Handler {
	var byEpoch sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := *network
		now.Handovers = handovers()
		file, _ := byEpoch.LoadOrStore(len(now.Handovers), static(now.Encode, "application/json"))
		file.(http.Handler).ServeHTTP(w, r)
	})
}

func embedded(name, mediaType string) http.Handler {
	return static(func() []byte {
		body, err := dist.ReadFile("dist/" + name)
		if err != nil {
			panic("explorer: the build left out " + name)
		}
		return body
	}, mediaType)
}

// static serves bytes that never change. They are loaded and compressed when first asked for.
func static(load func() []byte, mediaType string) http.Handler {
	type forms struct {
		plain, zipped []byte
		tag           string
	}
	once := sync.OnceValue(func() forms {
		plain := load()
		var zipped bytes.Buffer
		z := gzip.NewWriter(&zipped)
		_, _ = z.Write(plain) // a Buffer takes every write
		_ = z.Close()
		return forms{plain, zipped.Bytes(), fmt.Sprintf(`W/"%.8x"`, sha256.Sum256(plain))}
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f, h := once(), w.Header()
		h.Set("Content-Type", mediaType+"; charset=utf-8")
		h.Set("ETag", f.tag)
		h.Add("Vary", "Accept-Encoding")
		body := f.plain
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			h.Set("Content-Encoding", "gzip")
			body = f.zipped
		}
		r.Header.Del("Range") // a list of many ranges would make a small file costly
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	})
}
