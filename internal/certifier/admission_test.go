package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/rosters"
)

// A request stays good until its seat changes hands. Two liars could keep one, have it chosen once
// its process has gone, and then brief nobody: a seat on intact data would be shut out, and the rounds stop.
func TestASeatThatGoesOnUnadmittedLeavesLiarsNoRequestToShutItOutWith(t *testing.T) {
	word := []string{"the count"}
	for name, script := range map[string]func(r *rig){
		"it is the last of a new network to start": func(r *rig) {
			r.data[0].Restore(r.Node(subject), nil)
			r.data[0].Word = word
		},
		"it is one of three that are wiped": func(r *rig) {
			for seat := range 3 {
				r.data[seat].Restore(r.Node(roster.CertifierName(seat)), nil)
			}
			r.Run(5 * time.Second)
			r.data[0].Word = word
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			var kept []roster.Request
			r.Hook = func(p *simloop.Packet) {
				if m, ok := p.Message.(*rosters.Report); ok && m.Request != nil && p.From.Name == subject {
					kept = append(kept, *m.Request)
					p.Drop = true // only the liars get it
				}
			}
			script(r)
			r.Run(time.Second)
			r.Hook = nil
			r.openBallot(9)
			r.prepareAndLock()
			if r.Run(2 * time.Second); !r.subject().seat.intact() {
				t.Fatal("the script is wrong: it is not intact")
			}
			for _, request := range kept {
				if _, err := r.View().Next(r.Network.ID, request); err == nil {
					t.Fatal("its peers have a request that would still shut it out")
				}
			}
		})
	}
}
