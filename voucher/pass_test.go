package voucher

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestPasses(t *testing.T) {
	inTown(t, sideBySide(aPassAdmitsOnceInItsGroup, onlyACertifiedCheckInGetsAPass, theLargestPassFitsAQRCodeAndLapses))
}

func anyTicket(Value, string) bool { return true }

// checkIn returns a payment of a ticket to a group of gates, and its pass.
func (n *town) checkIn(holder *Wallet, ticket Value, group string) (payment, pass []byte) {
	sale := must(n.issuer.InvoiceTo(n.ctx, ticket, group))
	payment = n.sign(holder, sale)
	want(n, holder.Submit(n.ctx, payment), nil)
	return payment, must(n.issuer.GrantPass(n.ctx, must(holder.PassRequest(payment)), anyTicket))
}

func (n *town) gate(group string) Gate {
	return Gate{n.issuer.network, n.issuer.Issuer(), group, func(t Terms) bool { return t == n.tickets }, AdmissionsFolder(n.TempDir())}
}

func aPassAdmitsOnceInItsGroup(n *town) {
	alice, north := n.wallet(n.tickets.Of(1)), n.gate("north")
	payment, pass := n.checkIn(alice, n.tickets.Of(1), "north")
	n.settled(alice, n.tickets.Of(0))
	phone := n.reopen(alice, newMemory())
	if again := must(n.restart(n.issuer).GrantPass(n.ctx, must(phone.PassRequest(payment)), anyTicket)); !bytes.Equal(again, pass) {
		n.Error("one check-in has two passes")
	}
	for i := range pass {
		altered := slices.Clone(pass)
		altered[i]++
		if second(north.Admit(n.ctx, altered)) == nil || second(north.Admit(n.ctx, pass[:i])) == nil {
			n.Fatalf("a pass that is wrong at byte %d was admitted", i)
		}
	}
	want(n, second(n.gate("south").Admit(n.ctx, pass)), ErrForeign)
	semi, unset := north, north
	semi.Takes, unset.Takes = func(t Terms) bool { return t.Text == "The semi-final" }, nil
	want(n, second(semi.Admit(n.ctx, pass)), ErrForeign)
	if second(unset.Admit(n.ctx, pass)) == nil {
		n.Error("a gate that knows no terms admitted a pass")
	}
	rival, unmounted := north, north
	rival.Issuer, unmounted.Admitted = alice.Issuer(), AdmissionsFolder(filepath.Join(n.TempDir(), "missing"))
	want(n, second(rival.Admit(n.ctx, pass)), ErrCounterfeit)
	if err := second(unmounted.Admit(n.ctx, pass)); err == nil || errors.Is(err, ErrUsed) {
		n.Errorf("a gate with no list gave %v", err)
	}

	passes, failures := atOnce(make([]int, 8), func(int) (*Pass, error) { return north.Admit(n.ctx, pass) })
	passes = slices.DeleteFunc(passes, func(p *Pass) bool { return p == nil })
	if len(passes) != 1 || passes[0].Value != n.tickets.Of(1) {
		n.Fatalf("eight gates admitted %v", passes)
	}
	for _, err := range slices.DeleteFunc(failures, func(err error) bool { return err == nil }) {
		want(n, err, ErrUsed)
	}
}

func onlyACertifiedCheckInGetsAPass(n *town) {
	alice, mallory := n.wallet(n.tickets.Of(1), n.euro.Of(1)), n.wallet()
	unsent := n.sign(alice, must(n.issuer.InvoiceTo(n.ctx, n.tickets.Of(1), "north")))
	request := must(alice.PassRequest(unsent))
	want(n, second(n.issuer.GrantPass(n.ctx, request, anyTicket)), ErrUnsettled)
	want(n, alice.Submit(n.ctx, unsent), nil)

	want(n, second(mallory.PassRequest(unsent)), ErrForeign)
	p := must(parsePayment(unsent))
	forged := ed25519.Sign(mallory.guardKey(&p.bill).Signer.(ed25519.PrivateKey), requestStatement(alice.network, p))
	want(n, second(n.issuer.GrantPass(n.ctx, slices.Concat(begin(requestMagic), forged, unsent), anyTicket)), ErrCounterfeit)

	coin, _ := n.checkIn(alice, n.euro.Of(1), "north")
	isTicket := func(v Value, group string) bool { return v == n.tickets.Of(1) && group == "north" }
	want(n, second(n.issuer.GrantPass(n.ctx, must(alice.PassRequest(coin)), isTicket)), ErrForeign)
	must(n.issuer.GrantPass(n.ctx, request, isTicket))
	want(n, second(mallory.GrantPass(n.ctx, request, isTicket)), ErrForeign)
}

func theLargestPassFitsAQRCodeAndLapses(n *town) {
	const version10 = 271 // bytes, at level L
	ticket := Terms{n.issuer.Issuer(), strings.Repeat("x", MaxText), time.Now().Add(2 * time.Minute).Unix()}.Of(MaxAmount)
	group := strings.Repeat("g", 32)
	_, pass := n.checkIn(n.wallet(ticket), ticket, group)
	if must(VerifyPass(n.issuer.network, ticket.Issuer, pass)); len(pass) > version10 {
		n.Errorf("a pass has %d bytes", len(pass))
	}
	time.Sleep(2 * time.Minute)
	want(n, second(n.gate(group).Admit(n.ctx, pass)), ErrLapsed)
}

// BenchmarkAdmit goes from a scanned pass to a synced decision.
func BenchmarkAdmit(b *testing.B) {
	issuer := keys{seed: NewSeed()}.fromSeed("issuer", nil)
	gate := Gate{Issuer: issuer.owner, Group: "north", Takes: func(Terms) bool { return true }, Admitted: AdmissionsFolder(b.TempDir())}
	var times []time.Duration
	for b.Loop() {
		body := (&Pass{Terms{Issuer: issuer.owner, Text: "The final, seat 12A"}.Of(1), "north", PassID(newNonce())}).body()
		pass := append(body, ed25519.Sign(issuer.Signer.(ed25519.PrivateKey), passStatement(proof.Hash{}, body))...) //nolint:gocritic // the body is not used again
		began := time.Now()
		must(gate.Admit(b.Context(), pass))
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
}
