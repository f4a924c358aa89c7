// Package feed is how a backup gets the leaves of a running replica, over its
// admin port. The replica only reads pages. Hashing, verifying and writing are
// the backup's own work, outside the replica's process and its memory cap.
//
// The leaves of a certified round never change, so the replica keeps no state
// for a backup, and one survives the replica's restart.
//
// Only someone who can read the node's key may ask. A request carries the time,
// and a MAC of the time and the URL under a secret derived from that key.
package feed

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Prefix starts every path of the feed.
const Prefix = "/backup/v2/"

const (
	headPath   = Prefix + "head"   // a Head, in JSON
	leavesPath = Prefix + "leaves" // ?round=&start= gives leaves, with the next start in nextHeader
	nextHeader = "Keelstone-Next"

	scheme  = "Keelstone-Node "
	maxSkew = time.Minute
	// maxPage is far above a page, which is about a megabyte.
	maxPage = 16 << 20
)

// Head is the round that a replica has applied, and its subtrees then.
type Head struct {
	Round uint64 `json:"round"`
	First uint8  `json:"first"`
	Last  uint8  `json:"last"`
}

func credential(key ed25519.PrivateKey, r *http.Request, at int64) string {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "keelstone backup feed 1\x00%d\x00%s", at, r.URL.RequestURI())
	return fmt.Sprintf("%s%d.%x", scheme, at, mac.Sum(nil))
}

func authorized(key ed25519.PrivateKey, r *http.Request) bool {
	given := r.Header.Get("Authorization")
	text, _, _ := strings.Cut(strings.TrimPrefix(given, scheme), ".")
	at, err := strconv.ParseInt(text, 10, 64)
	return err == nil && time.Since(time.Unix(at, 0)).Abs() < maxSkew && hmac.Equal([]byte(given), []byte(credential(key, r, at)))
}
