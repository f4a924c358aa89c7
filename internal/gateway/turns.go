package gateway

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/turns"
)

// newRoom returns a waiting room that lets phones in as the intake has room for them.
func (g *Gateway) newRoom() *turns.Room {
	secret := g.config.Secret
	if secret == nil {
		secret = []byte(rand.Text())
	}
	return turns.New(secret, func() (now, usual float64, jammed bool) {
		room := g.intake.Room()
		return room.Pace, room.Usual, room.Jammed
	})
}

// serveKnock gives turns to those who cannot send datagrams.
func (g *Gateway) serveKnock(w http.ResponseWriter, r *http.Request) {
	raw, err := hex.DecodeString(r.URL.Query().Get("knock"))
	knock, ok := datagram.Parse(raw)
	switch {
	case err != nil || !ok || knock.Kind != datagram.Knock:
		http.Error(w, "the query needs knock=, and a Knock in hex", http.StatusBadRequest)
	case g.stillUnfit():
		http.Error(w, "this gateway is cut off; ask another", http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(g.room.KnockByHTTPS(time.Now(), knock).Message(knock.ID, nil).Append(nil)) // the caller may have gone
	}
}
