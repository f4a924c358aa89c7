package changes

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// newcomerPatience is how long a replacement that five certifiers have approved
// waits for a newcomer whose operator holds its key.
const newcomerPatience = 10 * time.Second

// Replacement is how far a seat has come on its way to a new key.
type Replacement struct {
	Node roster.Node
	// Epoch is the one in which the newcomer sits, or will once it is started.
	Epoch  uint32
	Seated bool
	// Needless says that the key had the seat before the command began.
	Needless bool
}

// ReplaceCertifier gives a seat to a new key, and waits until the old committee
// has certified the new one. That happens once five certifiers' operators have
// approved it, and the newcomer runs and so proves its key. A zero key is made
// here; an empty host is the seat's present one.
//
// A newcomer with a key of its own may be waiting for this command to end before
// it takes its folder. So if only its start is missing, the wait ends unseated,
// and the certifiers finish by themselves.
func ReplaceCertifier(ctx context.Context, o *operator.Operator, seat int, key proof.PublicKey, host setup.Host) (Replacement, error) {
	name := roster.CertifierName(seat)
	if err := o.CheckHost(host); err != nil && host.Name != "" {
		return Replacement{}, err
	}
	_, err := o.Begin(ctx, fmt.Sprintf("replace %s by %s on %s", name, key, host.Name), func(d *operator.Draft, s *operator.Survey) error {
		old, _ := d.Roster.Node(name)
		public := ed25519.PublicKey(key[:])
		if old.Key.Equal(public) && (host.Name == "" || host.Name == setup.HostOf(old)) {
			return errDone
		}
		returns := old.Had(public) && !old.Key.Equal(public)
		if returns && key == o.Committee()[seat] {
			return fmt.Errorf("that key is still in office: `keelstone certifier replace --dir %s --cancel --seat %d` gives it its name back", o.Root, seat)
		}
		if err := checkVacancy(o, s, seat); err != nil {
			return err
		}
		if err := o.CheckKeptCopies(ctx, s); err != nil {
			return err
		}
		if returns && !o.EverSat(seat, key) { // a newcomer whose first try was called off
			return planRetry(o, d, name, public, host)
		}
		for other := range roster.Seats { // the roster lists only the last keys of each
			if o.EverSat(other, key) {
				return fmt.Errorf("%s has already used that key: give each node a new key of its own", roster.CertifierName(other))
			}
		}
		to := setup.Host{Name: cmp.Or(host.Name, old.Home()), Site: host.Site}
		if key == (proof.PublicKey{}) {
			if public = nil; d.HasJoined(to) { // its offers do not outlast a wait for approvals
				return fmt.Errorf("%s makes its own keys: run `keelstone keygen` there, and give --public-key", to.Name)
			}
		}
		return d.Replace(old, public, to)
	})
	if err != nil && !errors.Is(err, errDone) {
		return Replacement{}, err
	}
	n, _ := o.Wanted().Node(name)
	if errors.Is(err, errDone) && key == o.Committee()[seat] {
		return Replacement{Node: n, Epoch: o.Epoch(), Seated: true, Needless: true}, nil
	}
	o.Say(fmt.Sprintf("five of the other certifiers' operators must run, if they have not yet:\n"+
		"  keelstone certifier approve --seat %d --public-key %x THEIR-FOLDER", seat, []byte(n.Key)))
	awaited := "the new " + name + " to start, and the committee to hand over"
	if !o.Roster.Lists(name, n.Key) {
		awaited = "five certifiers to approve the new committee, and the new " + name + " to start"
		o.Say("until then the sitting key keeps the seat, and its folder if it runs: keep this command running, or run it again afterwards")
	}
	seated := func() bool { return o.Committee() == o.Wanted().Committee() }
	giveUp := time.Now().Add(newcomerPatience)
	err = o.Await(ctx, awaited, func(s *operator.Survey) bool {
		onlyTheStartIsMissing := key != (proof.PublicKey{}) && o.Roster.Lists(name, n.Key) && !s.Current[name]
		if !onlyTheStartIsMissing {
			giveUp = time.Now().Add(newcomerPatience)
		}
		return seated() || time.Now().After(giveUp)
	})
	if err != nil {
		return Replacement{}, err
	}
	if !seated() {
		return Replacement{Node: n, Epoch: o.Epoch() + 1}, nil
	}
	o.AwaitFirstRound(ctx)
	return Replacement{Node: n, Epoch: o.Epoch(), Seated: true}, nil
}

// planRetry gives a name back to a newcomer, whose folder already has its address.
func planRetry(o *operator.Operator, d *operator.Draft, name string, key ed25519.PublicKey, host setup.Host) error {
	if err := o.PlanReturn(d, name, key); err != nil {
		return err
	}
	n := *d.Returning
	if host.Name != "" && host.Name != setup.HostOf(n) {
		return fmt.Errorf("that key has a folder for %s already: leave out --host, or use a new key", setup.HostOf(n))
	}
	for _, other := range roster.Except(d.Roster.Servers(), name) { // another copy of the folder may have given its ports away
		ports := []int{setup.PortOf(other.Address), setup.PortOf(other.Admin)}
		if other.Role == roster.Gateway {
			ports = append(ports, d.ClientPort(other))
		}
		shares := slices.Contains(ports, setup.PortOf(n.Address)) || slices.Contains(ports, setup.PortOf(n.Admin))
		if shares && strings.EqualFold(other.Machine(), n.Machine()) {
			return fmt.Errorf("that key has a folder for %s already, and %s now has one of its ports: use a new key", n.Address, other.Name)
		}
	}
	return nil
}

// checkVacancy reports why rounds might stop if seat were empty. A replaced key
// is shut out once five approve, and its successor votes only from the next epoch.
func checkVacancy(o *operator.Operator, s *operator.Survey, seat int) error {
	inForce, asked := o.Committee(), o.Wanted().Committee()
	for other := range inForce {
		if other != seat && inForce[other] != asked[other] {
			return fmt.Errorf("the replacement of %s is still waiting for approval, or for its newcomer to start: finish that first, or call it off with --cancel", roster.CertifierName(other))
		}
	}
	if ready := s.CountReady(o.Roster.Certifiers(), roster.CertifierName(seat)); ready < proof.Quorum {
		return fmt.Errorf("%d other certifiers must be ready to hand over, and %d are: %w", proof.Quorum, ready, operator.ErrTooFewReady)
	}
	return nil
}
