package roster

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"keelstone.example/keelstone/proof"
)

func freshKey() (proof.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	return proof.PublicKey(public), private
}

// withSpare returns a roster that has one machine, with room for four nodes.
func withSpare() (*Roster, ed25519.PrivateKey) {
	r := &Roster{Version: 1, Nodes: Members(1, 3, 1)}
	for i := range r.Nodes {
		key, _ := freshKey()
		r.Nodes[i].Key, r.Nodes[i].Address = key[:], "elsewhere:1"
	}
	public, private := freshKey()
	r.AddMachine(Machine{Name: "spare", Host: "10.0.0.9", Site: "east", Ports: PortsFor(7400, 4), Key: public})
	return r, private
}

func offerOf(r *Roster, machineKey ed25519.PrivateKey) Offer {
	_, key := freshKey()
	return NewOffer(proof.Hash{1}, r.Machines[0], key, machineKey)
}

func TestOneMachineTakesAnyNumberOfSuccessorsAndNoOfferTwice(t *testing.T) {
	r, machineKey := withSpare()
	var taken []Offer
	for range 200 {
		o, next := offerOf(r, machineKey), r.Next()
		if err := r.CheckOffer(proof.Hash{1}, o); err != nil {
			t.Fatal(err)
		}
		old, _ := r.Node("aggregator-0-1")
		n, err := next.Place(*next.Rekey(old.Name, o.Key[:]), o)
		next.Put(n)
		if err = errors.Join(err, next.Check(), r.CheckSuccessor(next)); err != nil {
			t.Fatal(err)
		}
		if port := portOf(n.Address); n.Address == old.Address || port < 7405 || portOf(n.Admin) > 7413 || n.Site != "east" || n.Home() != "spare" {
			t.Fatalf("%+v follows %s", n, old.Address)
		}
		r, taken = next, append(taken, o)
	}
	for _, o := range taken {
		if err := r.CheckOffer(proof.Hash{1}, o); !errors.Is(err, ErrOutdated) {
			t.Fatalf("the offer with serial %d: %v", o.Serial, err)
		}
	}
}

func TestOnlyAListedMachineMakesOffers(t *testing.T) {
	r, machineKey := withSpare()
	_, stranger := freshKey()
	renamed := offerOf(r, machineKey)
	renamed.Machine = "other"
	for name, o := range map[string]Offer{"another key": offerOf(r, stranger), "another name": renamed} {
		if r.CheckOffer(proof.Hash{1}, o) == nil {
			t.Errorf("took an offer with %s", name)
		}
	}
	if r.CheckOffer(proof.Hash{2}, offerOf(r, machineKey)) == nil {
		t.Error("took an offer for another network")
	}
}

func TestAnOfferProvesThatItsMachineHasTheKeyOnceNoEarlierReleaseCanRun(t *testing.T) {
	r, machineKey := withSpare()
	network := proof.Hash{1}
	public, private := freshKey()
	otherPublic, otherKey := freshKey()
	elsewhere := r.Machines[0]
	elsewhere.Key = otherPublic
	earlier, this, later := Program{Protocol: lastProtocolWithoutPossession}, Program{Protocol: 20}, Program{Protocol: 21}
	for name, possession := range map[string]proof.Signature{
		"none": {}, "another key's": offerOf(r, machineKey).Possession, "another machine's": NewOffer(network, elsewhere, private, otherKey).Possession,
	} {
		o := Offer{Machine: r.Machines[0].Name, Serial: r.Machines[0].Serial, Key: public, Possession: possession}
		o.Signature = proof.Signature(ed25519.Sign(machineKey, o.statement(network)))
		for _, c := range []struct {
			release Release
			taken   bool
		}{
			{Release{}, false},
			{Release{Program: this, Former: []Program{earlier}, Unfinished: true}, true},
			{Release{Program: earlier, Former: []Program{this}, Unfinished: true}, true},
			{Release{Program: this, Former: []Program{earlier}}, false},
			{Release{Program: later, Former: []Program{earlier, this}, Unfinished: true}, false},
		} {
			r.Release = c.release
			if err := r.CheckOffer(network, o); c.taken && err != nil || !c.taken && !errors.Is(err, ErrUnproven) {
				t.Errorf("with %s, under %+v: %v", name, c.release, err)
			}
		}
	}
}

func TestPlaceKeepsToAMachinesRolesAndPorts(t *testing.T) {
	r, machineKey := withSpare()
	r.Machines[0].Roles = []string{"gateway"}
	if _, err := r.Place(NewNode(Aggregator, 0, 0), offerOf(r, machineKey)); err == nil {
		t.Error("a machine for gateways took a replica")
	}
	for i := 1; i <= 4; i++ {
		n, err := r.Place(NewNode(Gateway, 0, i), offerOf(r, machineKey))
		if want := 7400 + 3*i; err != nil || portOf(n.Address) != want {
			t.Fatalf("%s is at %s, and not at port %d: %v", n.Name, n.Address, want, err)
		}
		r.Put(n)
	}
	if _, err := r.Place(NewNode(Gateway, 0, 5), offerOf(r, machineKey)); err == nil || len(r.NodesOn("spare")) != 4 {
		t.Error("a machine took more nodes than it has ports for")
	}
}

func TestMalformedMachines(t *testing.T) {
	other, _ := freshKey()
	for want, spoil := range map[string]func(*Roster){
		"twice": func(r *Roster) { r.AddMachine(Machine{Name: "spare", Host: "h", Ports: PortsFor(1, 1), Key: other}) },
		"share ports": func(r *Roster) {
			r.AddMachine(Machine{Name: "b", Host: "10.0.0.9", Ports: PortsFor(7413, 1), Key: other})
		},
		"already used":  func(r *Roster) { r.Machines[0].Key = proof.PublicKey(r.Nodes[0].Key) },
		"does not list": func(r *Roster) { r.Nodes[0].On = "spare" },
		"range":         func(r *Roster) { r.Machines[0].Ports.Last = 7403 },
		"roles":         func(r *Roster) { r.Machines[0].Roles = []string{"operator"} },
		"host's name":   func(r *Roster) { r.Machines[0].Host = "../x" },
	} {
		r, _ := withSpare()
		spoil(r)
		if err := r.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
