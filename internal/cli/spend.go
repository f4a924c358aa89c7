package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newSpendCommand) }

var spendExitCodes = map[client.Outcome]exitCode{client.Conflict: 3, client.Expired: 4, client.Refused: 5, client.Unknown: 6}

type spendFlags struct {
	network         networkFlags
	keyFile         string
	source, payload proof.Hash
	lastRound       uint64
	out             proofOut
}

func newSpendCommand() *cobra.Command {
	var f spendFlags
	cmd := &cobra.Command{
		Use:   "spend --network F --key KEY --source HASH --payload HASH",
		Short: "Spend a state, wait for its round, and verify the proof",
		Long: `Binds the state (KEY's owner, source) to the payload, for ever. Running the same
command again is always safe, and gives the same binding. So to admit a ticket only
once, give each scan a new random payload: a ticket that was used is then a conflict.

With --last-round N, no round after N can certify the spend, and it is taken only
while N is at least ten rounds away. Run it again once N has passed: if the spend
was not certified, --out then gets the proof that it is dead for good.

"Refused" means that the spend is neither logged nor certified. That takes the shard's word,
and a record that shows no earlier send of the state. "Expired" takes a record that shows no
send which can still be logged. The record is the folder KEY.sent, or --record, and vouches
only if keygen began it. For a key that is older than its record, or was restored or
copied, both come as "unknown", unless you say --new or a last round bars every later try.
If you give out a copy of the key, delete KEY.sent/origin: the record cannot know what that
copy sends. A spend that its record cannot take is not sent.

The record also has the newest round seen. Nothing is sent until that has been read.
A network that has gone back since is reported to its certifiers, and gives an error
in place of an outcome.

Exit codes: 0 certified, 3 conflict, 4 expired, 5 refused, 6 unknown (run it again).`,
		Example: `  keelstone spend --network net/network.json --key alice.key --out spent.json \
    --source $(openssl rand -hex 32) --payload $(openssl rand -hex 32)`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	f.out.add(cmd)
	cmd.Flags().StringVar(&f.keyFile, "key", "", "the owner's key `file`, from keygen")
	textFlag(cmd, &f.source, "source", "the `hash` of the state to spend")
	textFlag(cmd, &f.payload, "payload", "the `hash` to bind it to")
	cmd.Flags().Uint64Var(&f.lastRound, "last-round", 0, "the last `round` that may certify the spend (default: any)")
	cmd.Flags().BoolVar(&f.network.options.NewSpends, "new", false, "this spend has never been sent, so any refusal is \"refused\"")
	cmd.Flags().Var(recordFlag{&f.network.options}, "record", "the `folder` that records what this key has sent (default KEY"+recordSuffix+")")
	require(cmd, "key", "source", "payload")
	return cmd
}

func (f *spendFlags) run(cmd *cobra.Command) error {
	if f.network.options.Sent == nil {
		f.network.options.Sent = recordBeside(f.keyFile)
	}
	network, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	key, err := config.ReadOwnerKey(f.keyFile)
	if err != nil {
		return err
	}
	if err := f.out.check(); err != nil {
		return err
	}
	spend, err := proof.Sign(network.ID, key, f.source, f.payload, f.lastRound)
	if err != nil {
		return err
	}
	if f.lastRound == 0 && cmd.Flags().Changed("last-round") { // which the spend would take for no limit
		return reportSpend(cmd, client.Result{Outcome: client.Refused, StateID: spend.StateID(), Refusal: client.TooLate, Reason: "round 0 is the genesis"})
	}
	r, err := c.SpendSigned(cmd.Context(), spend)
	if err != nil {
		return err
	}
	if len(r.Proof) > 0 {
		if err := f.out.write(c.Verifier().SpendFile(*r.Checkpoint, r.Proof, spend)); err != nil {
			return fmt.Errorf("the outcome is %v, but its proof was not saved (run the command again to get it): %w", r.Outcome, err)
		}
	}
	return reportSpend(cmd, r)
}

// reportSpend prints an outcome, and returns its exit code.
func reportSpend(cmd *cobra.Command, r client.Result) error {
	result := newStateResult(r)
	if err := emit(cmd, result, result.String()); err != nil || r.Outcome == client.Certified {
		return err
	}
	return cmp.Or(spendExitCodes[r.Outcome], exitError)
}
