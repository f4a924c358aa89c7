package cli

import (
	"fmt"
	"os"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

// plantApproval writes what anyone can: a certifier's approved.json, unsigned.
func (u *user) plantApproval(seat int, committee proof.Committee) {
	u.Helper()
	u.check(config.WriteJSON(u.path(fmt.Sprintf("net/certifier-%d/approved.json", seat)), object{"version": 1, "committee": committee}))
}

// keygen makes a key in the named file.
func (u *user) keygen(name string) (key proof.PublicKey) {
	u.Helper()
	u.check(key.UnmarshalText([]byte(u.run(0, "keygen --out %s", name)["public_key"].(string))))
	return key
}

func (u *user) firstCommittee() proof.Committee {
	u.Helper()
	network, err := proof.LoadNetwork(u.path("net/network.json"))
	u.check(err)
	return network.Committee
}

func TestOnlyACertifiersOwnSignatureIsConsent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms")
		next := u.firstCommittee()
		next[3] = u.keygen("usurper")
		for seat := range proof.CommitteeSize {
			u.plantApproval(seat, next)
		}
		u.want(u.run(0, "check net/certifier-0"), "intact", true)
		u.up("")
		replace := u.start("certifier replace --dir net --seat 3 --public-key %s", next[3]).await("five of the other")
		for source := range 6 {
			u.spend(0, source, 1, "")
		}
		u.want(u.run(0, "status NET"), "epoch", 0)
		u.want(u.run(0, "roster show --dir net/certifier-0"), "version", 1)

		const approve = "certifier approve --seat %d --public-key %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-4 net/certifier-5"
		u.run(0, approve, 3, next[3])
		replace.await("its operator must copy")
		u.check(os.Rename(u.path("usurper"), u.path("net/certifier-3/node.key")))
		if code := replace.wait(); code != 0 {
			t.Fatalf("with five approvals, replace exited with %d", code)
		}
		u.awaitReady("certifier-3")
		u.spend(0, 10, 1, "")

		// The next change starts from the committee that is now in office.
		next[6] = u.keygen("second")
		u.want(u.run(0, approve, 6, next[6])["approved"].(object), "certifier-0", next)
		u.start("certifier replace --dir net --seat 6 --public-key %s", next[6]).await("five of the other")
		u.check(os.Rename(u.path("second"), u.path("net/certifier-6/node.key")))
		u.eventually("the second handover", func() bool { return u.run(0, "status NET")["epoch"] == 2.0 })
	})
}

func TestApproveChangesOnlyTheSeatThatItIsGiven(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net")
	want, planted := u.firstCommittee(), u.firstCommittee()
	planted[5] = u.keygen("usurper")
	u.plantApproval(0, planted)
	want[3] = u.keygen("newcomer")
	const approve = "certifier approve --seat 3 --public-key %s net/certifier-0"
	u.want(u.run(0, approve, want[3])["approved"].(object), "certifier-0", want)

	u.check(os.Remove(u.path("net/certifier-0/node.key")))
	u.run(1, approve, want[3])
}

func TestAKeyThatNobodyCanSignWithIsRefusedAtOnce(t *testing.T) {
	u := newUser(t)
	for _, key := range []proof.PublicKey{{}, {1}, {2}} { // two of small order, and one off the curve
		u.run(exitUsage, "certifier replace --dir net --seat 3 --public-key %s", key)
		u.run(exitUsage, "certifier approve --seat 3 --public-key %s net/certifier-0", key)
	}
}
