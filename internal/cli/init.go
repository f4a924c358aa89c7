package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupRun, newInitCommand) }

// initFlags are the flags of init, which up shares.
type initFlags struct {
	setup.Options
	hostsFile, keysFile string
}

// defaultArchive is the folder, beside the nodes', to which a network on one machine archives.
const defaultArchive = "archive"

// initOnlyFlags shape a network once and for all.
var initOnlyFlags = []string{"base-port", "shards", "replicas", "sequencer-replicas", "gateways", "checkers", "round", "leaves", "seed", "import", "trust-state-ids", "expect-states", "expect-spend", "hosts", "sites", "spares", "repair-after", "allow-fragile", "certifier-keys", "admin-on", "cold-start"}

func (f *initFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the network's `folder`")
	flags.IntVar(&f.BasePort, "base-port", 0, fmt.Sprintf("the first `port` to use: gateway-N takes clients on this plus N, and each node's peer and admin ports follow (default: free ports, or %d with --hosts)", setup.DefaultBasePort))
	flags.IntVar(&f.Shards, "shards", 1, "number of shards, from 1 to 256")
	flags.IntVar(&f.Replicas, "replicas", 0, "number of replicas of each shard: 1, 3, 5 or 7 (default: 3, and with under three shards 5 for shard 0 if --hosts has machines for them)")
	flags.IntVar(&f.SequencerReplicas, "sequencer-replicas", 0, "number of replicas of shard 0 alone, which every round needs if there are under three shards")
	flags.IntVar(&f.Gateways, "gateways", 0, "number of gateways, from 1 to 200 (default: 1, or 3 if --hosts has machines for them, and no fewer than its gateway-only machines)")
	flags.IntVar(&f.Checkers, "checkers", 0, "number of checker processes for each seat, up to 64 (default: each certifier checks for itself)")
	flags.DurationVar(&f.Round, "round", time.Second, "length of a round, from 50ms to 1m: 1s, or 250ms for proofs in 400 ms and four times the history")
	flags.Uint64Var(&f.Generated.Leaves, "leaves", 0, "put `N` generated leaves in the genesis")
	flags.Uint64Var(&f.Generated.Seed, "seed", 0, "the `number` from which those leaves are generated")
	flags.StringVar(&f.Import, "import", "", "put the spent states in this `file` in the genesis: CSV or JSON that names owner, source and payload")
	flags.BoolVar(&f.TrustStateIDs, "trust-state-ids", false, "let --import take a state_id that has no owner and source beside it; if it is really a source hash, that state can be spent again")
	flags.Uint64Var(&f.Expect.States, "expect-states", 0, "the `number` of distinct spent states, as the older system counts them; --import needs it")
	textFlag(cmd, &f.Expect.Spend, "expect-spend", "one spend, as `OWNER,SOURCE,PAYLOAD`, looked up in the older system; --import needs it")
	flags.StringVar(&f.hostsFile, "hosts", "", "spread the nodes over the machines in this `file`, one a line")
	textFlag(cmd, (*siteNames)(&f.Sites), "sites", "lay a local network out over sites with these `names`, such as a,b,c,d, to try the loss of one")
	flags.IntVar(&f.Spares, "spares", 0, "give a local network this `number` of spare machines, to try repairs")
	repairAfterFlag(cmd, &f.RepairAfter)
	allowFragileFlag(cmd, &f.AllowFragile)
	flags.StringVar(&f.keysFile, "certifier-keys", "", "take the seven certifiers' public keys from this `file`, one a line, and make none")
	flags.TextVar(&f.AdminOn, "admin-on", config.AdminOn(""), "`where` nodes serve metrics and health checks: loopback (the default), host (their address in --hosts) or all")
	textFlag(cmd, (*placeOrNone)(&f.Archive), "archive", "archive every round to this `place`: "+placeHelp+", or none (default: D/"+defaultArchive+"; --hosts needs this flag)")
	textFlag(cmd, &f.ColdStart, "cold-start", "`whom` a start after a full stop waits for: all (the default), or quorum, for five certifiers and the archive")
	require(cmd, "dir")
	cmd.MarkFlagsMutuallyExclusive("hosts", "sites")
	cmd.MarkFlagsMutuallyExclusive("hosts", "spares")
	cmd.MarkFlagsMutuallyExclusive("leaves", "import")
	cmd.MarkFlagsMutuallyExclusive("seed", "import")
}

func (f *initFlags) check(cmd *cobra.Command) error {
	if err := refuseZeros(cmd, "replicas", "sequencer-replicas", "gateways"); err != nil {
		return err
	}
	if f.Dir == "" {
		return usagef("--dir is empty")
	}
	if err := f.Check(); err != nil {
		return usageError{err}
	}
	return nil
}

// refuseZeros checks flags whose zero stands for a default that is chosen later.
func refuseZeros(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flags().Lookup(name); flag.Changed && flag.Value.String() == "0" {
			return usagef("--%s must be at least 1", name)
		}
	}
	return nil
}

func (f *initFlags) run(cmd *cobra.Command) (operator *config.Folder, err error) {
	if f.Import != "" && (f.Expect.States == 0 || f.Expect.Spend.ID.IsZero()) {
		return nil, usagef("--import needs --expect-states N and --expect-spend OWNER,SOURCE,PAYLOAD. Take both from the older system, " +
			"and not from the list: one that is cut short, or has the wrong columns, would let states be spent again")
	}
	f.Hosts, err = readHosts(f.hostsFile)
	if err != nil {
		return nil, err
	}
	if f.keysFile != "" {
		f.Committee, err = parseFile(f.keysFile, setup.ParseCommittee)
		if err != nil {
			return nil, err
		}
	}
	chosen := cmd.Flags().Changed("archive")
	if f.Hosts != nil && !chosen {
		return nil, usagef("a network on many machines needs --archive PLACE, or a shard that loses all its disks is gone for good; to go without, give --archive none")
	}
	if !chosen {
		f.Archive, err = filepath.Abs(filepath.Join(f.Dir, defaultArchive))
		if err != nil {
			return nil, err
		}
	}
	if f.ColdStart == config.ColdStartQuorum && f.Archive == "" {
		return nil, usageError{config.ErrQuorumNeedsArchive}
	}
	bar := newProgress(cmd)
	defer bar.clear()
	f.Progress = bar.step
	return setup.Init(cmd.Context(), f.Options)
}

func parseFile[T any](path string, parse func(string) (T, error)) (parsed T, err error) {
	text, err := config.ReadText(path)
	if err != nil {
		return parsed, err
	}
	parsed, err = parse(string(text))
	if err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func newInitCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init --dir D",
		Short: "Write a new network's files",
		Long: `Writes the public D/network.json, one self-contained folder for each node, and
D/operator, whose key can change the network. It never overwrites. The network
archives to D/archive, so that it outlasts the loss of its replicas' data. To
outlast the loss of D's disk, give --archive a place on another.

With --hosts, the nodes are spread over machines, and the network needs --archive. Each
line of that file is what "keelstone join" printed on one machine, which then needs only
D/invitation.json. Or it is a bare host name, whose folders and keys are made here, to be
copied. After the name may come what the machine may run (certifier, checker, aggregator,
gateway, or a node's name), and name=ALIAS for each further name of its gateways.

Give every line a site=NAME if the machines stand in several data centres. The nodes
are then placed so that the loss of any one site stops nothing, which takes four
sites. A layout that falls short is refused, unless you give --allow-fragile.

With --cold-start quorum, the network restarts unattended while a machine or site is dead.
` + quorumStartRisk,
		Example: `  keelstone init --dir net
  keelstone init --dir net --leaves 20000000 --seed 1
  keelstone init --dir net --hosts hosts.txt --shards 4 --archive s3://vouchers/archive
  keelstone init --dir net --import spent.csv --expect-states 1204331 --expect-spend $OWNER,$SOURCE,$PAYLOAD`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(cmd); err != nil {
				return err
			}
			if err := checkSettings(cmd, f.Settings); err != nil {
				return err
			}
			operator, err := f.run(cmd)
			if err != nil {
				return err
			}
			return f.report(cmd, operator)
		},
	}
	f.add(cmd)
	addSettings(cmd, &f.Settings)
	return cmd
}

func (f *initFlags) report(cmd *cobra.Command, operator *config.Folder) error {
	genesis := operator.Network.Genesis
	result := struct {
		Root    proof.Hash        `json:"root"`
		Leaves  uint64            `json:"leaves"`
		Network string            `json:"network"`
		Folders map[string]string `json:"folders"`
		// Invitation is set if any machine has joined.
		Invitation string `json:"invitation,omitempty"`
	}{genesis.Root, genesis.Leaves, filepath.Join(f.Dir, config.NetworkFile), map[string]string{}, ""}
	if len(operator.Roster.Machines) > 0 {
		result.Invitation = filepath.Join(f.Dir, joining.InvitationFile)
	}
	provisioner := setup.NewProvisioner(operator)
	for _, n := range operator.Roster.Servers() {
		if n.On == "" {
			result.Folders[n.Name] = filepath.Join(f.Dir, provisioner.Path(n))
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "wrote %s and %d node folders\nroot    %s\nleaves  %s\n",
		result.Network, len(result.Folders), genesis.Root, count(genesis.Leaves))
	if f.Archive != "" {
		fmt.Fprintf(&text, "archive %s\n", f.Archive)
	}
	f.explainStart(&text, operator, len(result.Folders) > 0)
	for _, risk := range risksOf(operator) {
		warn(cmd, "%s", risk)
	}
	if f.ColdStart == config.ColdStartQuorum {
		fmt.Fprintln(&text, quorumStartRisk)
	}
	if f.Archive == "" {
		warn(cmd, "with no archive, a shard that loses all its disks leaves no copy of its leaves; `keelstone archive set` adds one")
	}
	return emit(cmd, result, text.String())
}

// explainStart says what is left to do before the network can start.
func (f *initFlags) explainStart(text *strings.Builder, operator *config.Folder, wroteFolders bool) {
	spread := setup.NewProvisioner(operator).Spread()
	joined := spread && len(operator.Roster.Machines) > 0
	if joined {
		fmt.Fprintf(text, "Give each machine that has joined %s, and there run: keelstone join %s\n", filepath.Join(f.Dir, joining.InvitationFile), joining.InvitationFile)
	}
	if joined && f.Import != "" {
		fmt.Fprintf(text, "Copy %s into the folder of each machine that has a replica of that shard.\n", filepath.Join(f.Dir, "genesis-SHARD.share"))
	}
	if f.Committee != nil {
		fmt.Fprintf(text, "Each certifier's operator copies their own key to %s in that certifier's folder.\n", config.KeyFile)
	}
	if (f.Committee != nil || joined) && f.ColdStart == config.ColdStartQuorum {
		text.WriteString("A quorum start is OFF until five have then run: keelstone certifier approve --cold-start quorum FOLDER\n")
	}
	if (f.Committee != nil || joined) && f.Checkers > 0 {
		text.WriteString("Each then puts their checkers to work: keelstone checker approve CERTIFIER-FOLDER CHECKER-FOLDER...\n")
	}
	switch {
	case !spread:
		fmt.Fprintf(text, "Start it with: keelstone up --dir %s\n", f.Dir)
	case wroteFolders:
		fmt.Fprintf(text, "Copy each %s to its machine, and there run: keelstone node HOST\n", filepath.Join(f.Dir, "HOST"))
	}
}

func repairAfterFlag(cmd *cobra.Command, after *time.Duration) {
	cmd.Flags().DurationVar(after, "repair-after", roster.DefaultRepairAfter, "give a replica's place to a spare once it has been silent for this `long`")
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
