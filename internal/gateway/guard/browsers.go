package guard

import (
	"net/http"
	"time"

	"github.com/rs/cors"
)

// Uncached keeps an answer from caches, which would serve an old round as the newest.
func Uncached(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			w.Header().Set("Cache-Control", "no-store")
		}
		next(w, r)
	}
}

var anyPage = cors.New(cors.Options{
	AllowedMethods: []string{http.MethodGet, http.MethodPost},
	AllowedHeaders: []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Timeout", "X-Grpc-Web", "X-User-Agent"},
	ExposedHeaders: []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
	MaxAge:         int(2 * time.Hour / time.Second),
})

// allowBrowsers lets any web page call next.
func allowBrowsers(next http.Handler) http.Handler {
	browsers := anyPage.Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if needsCORS(r) {
			browsers.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// needsCORS is false when no page asks and no cache keeps the answer.
func needsCORS(r *http.Request) bool { return r.Method != http.MethodPost || r.Header["Origin"] != nil }
