package node

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	rosterchain "keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/proof"
)

func TestWhatACertifiersOperatorMustApprove(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	now, newKey := cast.Decree(nil, cast.Roster), config.PublicKey(config.NewKey())
	after := func(v *roster.View, edit func(*roster.Roster)) *roster.View {
		next := v.Roster.Next()
		edit(next)
		return cast.Decree(v, next)
	}
	replaced := after(now, func(r *roster.Roster) { r.Rekey("certifier-1", newKey[:]) })
	moved := after(now, func(r *roster.Roster) { r.Nodes[1].Instance, r.Nodes[1].Address = 7, "elsewhere:1" })
	readdressed := func(r *roster.Roster) { r.Nodes[1].Address = "elsewhere:2" }
	archived := after(now, func(r *roster.Roster) { r.Archive = "a" })
	rotated, operator := now.Successor(), now.Entry().Operator
	rotated.Entry().Operator = newKey
	founded := cast.Decree(now, replaced.Roster) // as a Founding leaves it
	founded.Entry().Seats[1].Key = now.Entry().Seats[1].Key
	admitted := cast.Decree(founded, replaced.Roster)
	sitting, refused := now.Entry().Committee(), errors.New("any error")

	for what, c := range map[string]struct {
		permissions
		now, next *roster.View
		want      error
	}{
		"another archive":               {permissions{}, now, archived, nil},
		"a roster of a replaced key":    {permissions{superseded: true}, now, archived, errOldKey},
		"a new key":                     {permissions{sitting: sitting}, now, replaced, rosterchain.ErrUnapproved},
		"a key from before the chain":   {permissions{sitting: sitting}, founded, admitted, rosterchain.ErrUnapproved},
		"an approved key":               {permissions{approved: replaced.Entry().Committee()}, now, replaced, nil},
		"the sitting key again":         {permissions{sitting: sitting}, replaced, cast.Decree(replaced, now.Roster), nil},
		"a retired key again":           {permissions{sitting: replaced.Entry().Committee()}, replaced, cast.Decree(replaced, now.Roster), rosterchain.ErrUnapproved},
		"a move":                        {permissions{}, now, moved, rosterchain.ErrUnapproved},
		"an approved move":              {permissions{moves: []roster.Move{moved.Roster.Nodes[1].Move()}}, now, moved, nil},
		"a running seat's address":      {permissions{}, now, after(now, readdressed), refused},
		"a vacant seat's address":       {permissions{}, moved, after(moved, readdressed), nil},
		"a rotation":                    {permissions{trust: config.Trust{Key: operator}}, now, rotated, rosterchain.ErrUnapproved},
		"a rotation in its file":        {permissions{trust: config.Trust{Key: operator}.Next(newKey), superseded: true}, now, rotated, nil},
		"a return to an old file's key": {permissions{trust: config.Trust{Key: proof.PublicKey{1}}.Next(newKey)}, now, rotated, rosterchain.ErrUnapproved},
	} {
		if err := c.allow(c.now, c.next); !errors.Is(err, c.want) && (err == nil || !errors.Is(c.want, refused)) {
			t.Errorf("%s: %v", what, err)
		}
	}
}
