package operator

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newNetworkFolder opens the operator's folder of a network that does not run.
func newNetworkFolder(t *testing.T, options setup.Options) *Operator {
	t.Helper()
	options.Dir, options.BasePort, options.Shards, options.Replicas, options.Round = t.TempDir(), 9000, 1, 1, time.Second
	options.Archive = t.TempDir()
	_, err := setup.Init(t.Context(), options)
	check(t, err)
	o, err := Open(options.Dir)
	check(t, err)
	t.Cleanup(func() { check(t, o.Close()) })
	return o
}

func TestAGatewayKeepsItsURLPastAGapInTheNumbers(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	own, third := o.Roster.Next(), roster.NewNode(roster.Gateway, 0, 2)
	third.Key, third.Address = config.NewKey().Public().(ed25519.PublicKey), "127.0.0.1:9101"
	own.Remove(roster.GatewayName(0))
	own.Put(third)
	check(t, o.ListAllGateways(own))
	if urls := setup.URLsInUse(o.Network, own); !slices.Equal(urls, []string{"http://127.0.0.1:9100"}) {
		t.Fatalf("clients get %q", urls)
	}
}

// enact stands in for the seats. The folder takes the draft's roster as if its entry counted.
func enact(t *testing.T, o *Operator, d *Draft) {
	t.Helper()
	check(t, o.Commit(d))
	o.unsent = false
	view := roster.Unchained(o.current.Asked.Roster, d.signed)
	check(t, errors.Join(o.noteAwaited(&d.Change), o.noteChanges(view, []receipt{*o.current}, Sighting{})))
	o.Use(view)
	check(t, o.decideReceipts())
}

func TestACertifierThatNeedsApprovalIsLeftOutOfAChangesRoster(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	d := o.NewDraft(t.Context(), "a lost machine")
	seat, gateway := o.Roster.Certifiers()[3], o.Roster.Gateways()[0]
	check(t, errors.Join(o.PlanSuccessor(d, seat, setup.Host{}), o.PlanSuccessor(d, gateway, setup.Host{})))
	enact(t, o, d)
	if !lists(o.Roster, seat) || lists(o.Roster, gateway) {
		t.Fatal("the gateway waits for the certifiers' approval, or the seat does not")
	}
	enact(t, o, o.NewDraft(t.Context(), "another change"))
	if !lists(o.Roster, seat) || !lists(o.Wanted(), d.Joining[0]) {
		t.Fatal("a later change has brought in the moved certifier, or forgotten it")
	}
}

func TestTheFolderRemembersWhichSplitsItAskedForAndDropped(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	check(t, setup.StartOwn(o.Folder))
	sign := func(edit func(*Draft)) *roster.Roster {
		d := o.NewDraft(t.Context(), "a change")
		edit(d)
		enact(t, o, d)
		own, err := o.Own()
		check(t, err)
		return own
	}
	own := sign(func(d *Draft) {
		d.Joining = roster.NewReplicas(d.Roster.AddSplit(0, 128), 0, 1)
		check(t, d.Enlist(nil))
	})
	if _, split := own.Origin(1); !split {
		t.Error("it has forgotten the split")
	}
	sign(func(d *Draft) { d.Roster.Cancelled = []uint16{1} })
	own = sign(func(d *Draft) { d.Roster.SettleCancellations(o.Genesis.Cut) })
	if !own.CallsOff(1) || len(own.Splits) > 0 || len(own.Replicas(1)) > 0 {
		t.Errorf("it has forgotten that it dropped the shard: %+v", own)
	}
}
