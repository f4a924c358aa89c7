package node

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestANodeIsOutdatedOnlyByTheOperatorOrThreeCertifiers(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	mine := cast.Roster
	rotated := signedByAnyKey(t, mine.Next())
	cast.Split(0, 100)
	grown := signedByAnyKey(t, cast.Roster)
	unverifiable := errors.New("not signed by this network's operator")

	for what, c := range map[string]struct {
		signed   []byte
		from     []roster.Node
		err      error
		outdated bool
	}{
		"two certifiers show new nodes":       {grown, mine.Certifiers()[:2], unverifiable, false},
		"three replicas show new nodes":       {grown, mine.Aggregators(), unverifiable, false},
		"three certifiers show new nodes":     {grown, mine.Certifiers()[:3], unverifiable, true},
		"all certifiers show the same nodes":  {rotated, mine.Certifiers(), unverifiable, false},
		"a signed roster could not be stored": {grown, mine.Aggregators()[:1], errUnstored, true},
	} {
		var r refusedRosters
		for _, from := range c.from {
			r.note(from, c.signed, c.err, mine)
		}
		if said := r.outdated(); (said != "") != c.outdated {
			t.Errorf("when %s, it says %q", what, said)
		}
		r.note(c.from[0], grown, nil, cast.Roster)
		if said := r.outdated(); said != "" {
			t.Errorf("when %s, and it has caught up since, it says %q", what, said)
		}
	}
}

func TestAThiefsVersionNumberHidesNoRotation(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	thiefs := cast.Roster.Next()
	thiefs.Version, thiefs.Archive = 99, "loot"
	cast.Rekey(roster.OperatorName)
	var r refusedRosters
	for _, from := range thiefs.Certifiers() {
		r.note(from, signedByAnyKey(t, cast.Roster), errors.New("not signed by this network's operator"), thiefs)
	}
	if r.outdated() == "" {
		t.Fatal("a node with the thief's roster is ready")
	}
}

func signedByAnyKey(t *testing.T, r *roster.Roster) []byte {
	t.Helper()
	signed, err := r.Sign([32]byte{}, config.NewKey())
	if err != nil {
		t.Fatal(err)
	}
	return signed
}
