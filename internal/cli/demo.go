package cli

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupRun, newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "See it work: pass a voucher around a throwaway network",
		Long: `Starts a local network on free ports, hands a voucher from owner to owner, tries
to spend it twice, verifies the proofs, then stops and cleans up.`,
		Example: `  keelstone demo`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "keelstone-demo-")
			if err != nil {
				return err
			}
			d := demo{cmd: cmd}
			if err := errors.Join(d.run(dir), os.RemoveAll(dir)); err != nil {
				return err
			}
			return emit(cmd, d.result, "Stopped and cleaned up. `keelstone up --dir net` starts a network to keep.")
		},
	}
}

type demo struct {
	cmd     *cobra.Command
	network *proof.Network
	client  *client.Client
	proofs  []*proof.File
	result  struct {
		Spends   []stateResult `json:"spends"`
		Inserted uint64        `json:"inserted"`
		Verified int           `json:"verified"`
	}
}

// owner is someone who can hold the voucher.
type owner struct {
	name string
	key  ed25519.PrivateKey
}

func (d *demo) run(dir string) (err error) {
	say(d.cmd, "Starting 7 certifiers, 3 replicas and a gateway, each as its own process...")
	operator, err := setup.Init(d.cmd.Context(), setup.Options{Dir: dir, Shards: 1, Replicas: 3, Gateways: 1, Round: time.Second})
	if err != nil {
		return err
	}
	nodes, err := startNodes(d.cmd, dir, config.Settings{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Stop()) }()
	d.network = operator.Network
	d.client, err = client.New(d.network, client.Options{})
	if err != nil {
		return err
	}
	defer d.client.Close()
	if err := d.passVoucher(); err != nil {
		return err
	}
	return d.check()
}

func (d *demo) passVoucher() error {
	alice, bob := owner{"Alice", config.NewKey()}, owner{"Bob", config.NewKey()}
	carol, mallory := owner{"Carol", config.NewKey()}, owner{"Mallory", config.NewKey()}
	issued := proof.Hash(sha256.Sum256([]byte("one coffee")))
	say(d.cmd, "Alice holds a voucher for one coffee.")
	bobs, err := d.hand(alice, issued, bob, client.Certified)
	if err != nil {
		return err
	}
	carols, err := d.hand(bob, bobs, carol, client.Certified)
	if err != nil {
		return err
	}
	if _, err := d.hand(alice, issued, mallory, client.Conflict); err != nil {
		return err
	}
	r, err := d.client.Lookup(d.cmd.Context(), proof.StateID(config.PublicKey(carol.key), carols), 0)
	if err != nil {
		return err
	}
	say(d.cmd, "  Carol looks hers up:        %v as of round %d", r.Outcome, r.AsOfRound)
	return d.keep(r, client.Unspent, nil)
}

// hand spends from's state to a payload that names the next owner. That payload
// is the voucher's next state.
func (d *demo) hand(from owner, state proof.Hash, to owner, want client.Outcome) (proof.Hash, error) {
	recipient := config.PublicKey(to.key)
	next := proof.Hash(sha256.Sum256(slices.Concat(state[:], recipient[:])))
	spend := proof.SignSpend(d.network.ID, from.key, state, next)
	r, err := d.client.Spend(d.cmd.Context(), spend)
	if err == nil {
		err = d.cmd.Context().Err() // an interrupted spend is only unknown
	}
	if err == nil {
		err = d.keep(r, want, &spend)
	}
	if err != nil {
		return next, err
	}
	what := fmt.Sprintf("certified in round %d", r.Round)
	if r.Outcome == client.Conflict {
		what = fmt.Sprintf("conflict, a double spend: it was spent in round %d", r.Round)
	}
	say(d.cmd, "  %-27s %s (proof of %d bytes)", from.name+" hands it to "+to.name+":", what, len(r.Proof))
	d.result.Spends = append(d.result.Spends, newStateResult(r))
	return next, nil
}

func (d *demo) keep(r client.Result, want client.Outcome, spend *proof.Spend) error {
	if r.Outcome != want {
		return fmt.Errorf("expected %v, but the outcome is %v %s", want, r.Outcome, reason(r))
	}
	d.proofs = append(d.proofs, d.client.Verifier().StateFile(*r.Checkpoint, r.StateID, r.Proof, spend))
	return nil
}

// check verifies the proofs afresh, as a stranger would, and audits the rounds.
func (d *demo) check() error {
	var last uint64
	for _, file := range d.proofs {
		found, err := proof.NewVerifier(d.network).VerifyFile(file, proof.Freshness{})
		if err != nil {
			return err
		}
		last = max(last, found.Checkpoint.Round)
	}
	d.result.Verified = len(d.proofs)
	say(d.cmd, "All %d proofs verify offline, each against %d of the %d certifiers' signatures.", len(d.proofs), proof.Quorum, proof.CommitteeSize)
	audit, err := d.client.Audit(d.cmd.Context(), 0, last, nil)
	if err != nil {
		return err
	}
	d.result.Inserted = audit.Inserted
	say(d.cmd, "An audit of rounds 0 to %d finds %d inserts, and nothing changed or removed.", last, audit.Inserted)
	return nil
}
