package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/bench"
)

func init() { register(groupUse, newBenchCommand) }

type benchFlags struct {
	network                    networkFlags
	config                     bench.Config
	start, history, report, ca string
	makerKey                   string
	profile                    string
	grpc, record               bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench --network F --rate R --duration T",
		Short: "Send open-loop load, and verify every answer",
		Long: `Sends fresh spends at random times, with retries, double-spend races and lookups,
and times each from when it was due to its verified proof. Exits with 1 if any
answer is wrong. The spends stay in the tree for ever, so use a test network.

Traffic can be uneven. A setting of a burst or an upload is one value, or a range
to draw from each time. gap= repeats it, and at= is the time of the first:
  --burst times=2,for=0s..500ms,gap=3s..10s
  --burst times=4,for=10s,at=30s
  --upload spends=1000..5000,gap=1s..5s
Each kind of read is a share for each spend, which rises in a burst, or a steady
rate. A replay is a spend from 10 s before, sent again:
  --reads recent=0.5,old=15000/s,replay=5000/s

Hostile spends are reported apart. Their kinds are:
  forged    well formed, so only the full signature check can refuse it
  replayed  the first 10 s of spends, again and again
  clash     an ID with the bucket and tag of a generated leaf (needs init --leaves)
  full      an ID in a bucket that a recent proof showed to be full
  prefix    IDs that share their first bits

Unruly clients act on each whole second, until their spend has a proof or is 15 s
old. What they send is reported apart too. Their habits are:
  retry     the spend again, once it is 2 s old
  poll      a lookup of its state
  hang-up   as retry, on a new connection that closes 200 ms later

A phone has no connection, TLS session or gateway key, so a datagram takes two
round trips and HTTPS three. One bench can send about 15,000 HTTPS phones a second
with a limit of 20,000 open files. A patient phone's wait includes its time in line,
and any unruly habit starts with its turn.`,
		Example: `  keelstone bench --network net/network.json --rate 20000 --duration 2m`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	flags, c := cmd.Flags(), &f.config
	flags.Float64Var(&c.Rate, "rate", 0, "fresh `spends` a second")
	flags.DurationVar(&c.Duration, "duration", 0, "how long to send, such as 30s or 10m")
	flags.Uint64Var(&c.Seed, "seed", 0, "fixes the schedule and the mix; the states are new on every run (default random)")
	flags.Func("burst", "multiply the rate now and then, by these `settings`; may be repeated", appendParsed(&c.Bursts, bench.ParseBurst))
	flags.Func("upload", "have a terminal send many spends at once, by these `settings`; may be repeated", appendParsed(&c.Uploads, bench.ParseUpload))
	flags.Func("reads", "the `mix` of reads (default recent=0.135,unspent=0.135,old=0.03,replay=0)", func(text string) (err error) {
		c.Reads, err = bench.ParseReads(text)
		return err
	})
	flags.IntVar(&c.Connections, "connections", 0, "how many to open (default rate/37.5, from 4 to 4000)")
	flags.Float64Var(&c.CallShare, "call-share", 0, "the `share` of requests sent as single calls, from 0 to 1; the rest go on streams")
	flags.Float64Var(&c.PhoneShare, "phone-share", 0, "the `share` of requests that each come from a new phone, with nothing kept from any before")
	flags.StringVar(&c.PhoneCarrier, "phone-carrier", "", "what phones use: datagram, https, or auto, which is the SDK's choice for 19 in 20 and https for the rest (default auto)")
	flags.DurationVar(&c.PhonePatience, "phone-patience", 0, "have each phone wait up to this long for a turn before its spend, as in a sale, such as 5m")
	flags.Float64Var(&c.PhoneKeptKeys, "phone-kept-keys", 0, "the `share` of phones that have kept the gateways' keys, and so send no Hello")
	flags.BoolVar(&f.record, "record", false, "play wallets that keep a record of their sends, in place of a promise that all spends are new")
	flags.IntVar(&c.PhoneFlood, "phone-flood", 0, "follow each phone's sealed request with this `many` junk and replayed datagrams")
	flags.StringVar(&f.makerKey, "phone-maker-key", "", "give each phone a device token, signed with the wallet maker's key in this `file`")
	flags.BoolVar(&f.grpc, "grpc", false, "carry streams over gRPC instead of WebSocket")
	flags.StringVar(&f.ca, "ca", "", "check the gateways' certificates against this PEM `file` (default the network file's, or the system's)")
	flags.StringVar(&f.history, "history", "", "write all that is sent and received to this `file`, as JSON Lines")
	flags.BoolVar(&c.HistoryProofs, "history-proofs", true, "include each proof in the history")
	flags.IntVar(&c.HistorySubtrees, "history-subtrees", 0, "keep the history to the states in the first `n` of the 256 subtrees (default all)")
	flags.Float64Var(&c.Hostile, "hostile", 0, "add hostile spends until they are this `share` of all, such as 0.1")
	flags.StringSliceVar(&c.HostileKinds, "hostile-kinds", nil, "some of forged,replayed,clash,full,prefix (default all that the network allows)")
	flags.IntVar(&c.PrefixBits, "hostile-prefix-bits", 12, "leading `bits` that the kind prefix shares; each one doubles the grinding")
	flags.Float64Var(&c.P256Share, "p256-share", 0, "the `share` of owners whose keys are P-256")
	flags.Float64Var(&c.Unruly, "unruly", 0, "the `share` of spends whose clients make trouble worse while they have no proof")
	flags.StringSliceVar(&c.UnrulyHabits, "unruly-habits", nil, "some of retry,poll,hang-up (default all)")
	flags.StringVar(&f.start, "start", "", "start sending at this `time`, in RFC 3339 or Unix seconds")
	flags.StringVar(&f.report, "report", "", "write the full histograms to this `file`, for keelstone bench merge")
	flags.StringVar(&f.profile, "cpu-profile", "", "write bench's own CPU profile to this new `file`, for go tool pprof")
	require(cmd, "rate", "duration")
	cmd.AddCommand(newBenchMergeCommand())
	return cmd
}

// appendParsed returns the setter of a flag that may be repeated.
func appendParsed[T any](list *[]T, parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		item, err := parse(text)
		*list = append(*list, item)
		return err
	}
}

func (f *benchFlags) run(cmd *cobra.Command) (err error) {
	if err := f.settle(cmd); err != nil {
		return err
	}
	network, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	bar := newProgress(cmd)
	f.config.Network, f.config.Progress = network, bar.show
	if f.history != "" {
		history, createErr := bench.CreateOutput(f.history)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, history.Close()) }()
		f.config.History = history
	}
	var reportFile *os.File
	if f.report != "" {
		reportFile, err = bench.CreateOutput(f.report)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, reportFile.Close()) }()
	}
	if f.profile != "" {
		stop, err := startProfile(f.profile)
		if err != nil {
			return err
		}
		defer stop()
	}
	defer bench.PrepareHeap(f.config)()
	report, err := bench.Run(cmd.Context(), c, f.config)
	bar.clear()
	if report == nil {
		return err
	}
	if reportFile != nil {
		err = errors.Join(err, report.Write(reportFile))
	}
	return emitSummary(cmd, report.Summary(), err)
}

// settle checks the flags, and fills in what follows from them.
func (f *benchFlags) settle(cmd *cobra.Command) error {
	if err := f.config.Check(); err != nil {
		return usageError{err}
	}
	if cmd.Flags().Changed("connections") && f.config.Connections == 0 {
		return usagef("--connections must be 1 or more")
	}
	if f.history != "" && f.history == f.report {
		return usagef("--history and --report need different files")
	}
	if !cmd.Flags().Changed("seed") {
		f.config.Seed = uint64(rand.Uint32())
	}
	if seconds, err := strconv.ParseInt(f.start, 10, 64); err == nil {
		f.config.Start = time.Unix(seconds, 0)
	} else if f.start != "" {
		f.config.Start, err = time.Parse(time.RFC3339, f.start)
		if err != nil {
			return usagef("--start must be Unix seconds or a time such as 2030-01-31T12:00:00Z")
		}
	}
	f.network.options.NewSpends, f.network.options.NoRepeats = true, true // bench knows its repeats, and records their refusals as unknown
	f.network.options.Calls = client.HTTPS                                // on standing connections; phones choose for themselves
	if f.record {
		f.network.options.NewSpends, f.network.options.Sent = false, bench.NewRecord()
	}
	if f.grpc {
		f.network.options.Carrier = client.GRPC
	}
	if f.makerKey != "" {
		key, err := config.ReadKey(f.makerKey)
		if err != nil {
			return err
		}
		f.config.PhoneMaker = key
	}
	if f.ca == "" {
		return nil
	}
	pem, err := os.ReadFile(f.ca)
	f.network.options.RootCAs = x509.NewCertPool()
	if err == nil && !f.network.options.RootCAs.AppendCertsFromPEM(pem) {
		err = fmt.Errorf("%s holds no PEM certificate", f.ca)
	}
	return err
}

func startProfile(path string) (stop func(), err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() { pprof.StopCPUProfile(); file.Close() }, nil
}

// emitSummary prints the figures even if writing a file has failed.
func emitSummary(cmd *cobra.Command, summary *bench.Summary, failure error) error {
	if err := emit(cmd, summary, summary.String()); err != nil {
		return err
	}
	if failure != nil {
		warn(cmd, "%v", failure)
	}
	if failure != nil || summary.Wrong > 0 {
		return exitCode(exitError)
	}
	return nil
}
