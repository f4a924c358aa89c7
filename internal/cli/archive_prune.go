package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

type pruneFlags struct {
	dir     string
	network networkFlags
	archive place
	dryRun  bool
}

func newPruneArchiveCommand() *cobra.Command {
	var f pruneFlags
	cmd := &cobra.Command{
		Use:   "prune --dir D",
		Short: "Delete old bases from an archive, and pack its small objects",
		Long: `Keeps the two newest bases of each subtree that give their certified roots, and
deletes older ones. It merges the small objects of each thousand rounds into a pack.
The next prune reads that back, and deletes those that it has. No round, leaf or signed
spend is lost.

It is safe while the network runs, beside mirrors, checks, recoveries and other
prunes, and if it is killed. Run it hourly. It needs no key and no node, but on S3 it
needs the right to delete, which replicas should not have.

It exits with 1 if it stopped early or met a damaged object.`,
		Example: `  keelstone archive prune --dir net --dry-run
  keelstone archive prune --network network.json --archive s3://vouchers/archive`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `folder` that init wrote, with operator/ in it")
	cmd.Flags().StringVar(&f.network.path, "network", "", "in place of --dir: the network's public `file`, network.json")
	textFlag(cmd, &f.archive, "archive", "the archive's `place`, if not the one that --dir names: "+placeHelp)
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "say what would be deleted, and change nothing")
	cmd.MarkFlagsMutuallyExclusive("dir", "network")
	return cmd
}

// load returns the network, and fills in its archive if no flag names one.
func (f *pruneFlags) load() (*proof.Network, error) {
	if f.dir == "" && (f.network.path == "" || f.archive == "") {
		return nil, usagef("give --dir, or else --network and --archive")
	}
	if f.dir == "" {
		return f.network.load()
	}
	folder, err := config.Load(filepath.Join(f.dir, roster.OperatorName)) // with no lock, which a recovery may need
	if err != nil {
		return nil, err
	}
	if f.archive == "" {
		f.archive = place(folder.Roster.Archive)
	}
	if f.archive == "" {
		return nil, errors.New("this network has no archive: to prune a former one, give --archive")
	}
	return folder.Network, nil
}

func (f *pruneFlags) run(cmd *cobra.Command) error {
	network, err := f.load()
	if err != nil {
		return err
	}
	b, err := bucket.OpenDeleter(string(f.archive))
	if err == nil {
		_, err = archive.Open(cmd.Context(), b, network.ID)
	}
	if err != nil {
		return fmt.Errorf("cannot read the archive at %s: %w", f.archive, err)
	}
	bar := newProgress(cmd)
	pruned, stopped := archive.Prune{Bucket: b, Network: network, Shape: proof.Standard, DryRun: f.dryRun, Waiting: bar.show}.Run(cmd.Context())
	bar.clear()
	if err := emit(cmd, f.result(pruned, stopped), f.describe(pruned)); err != nil {
		return err
	}
	if stopped != nil {
		warn(cmd, "the prune stopped early, and lost nothing, so run it again: %v", stopped)
	}
	if stopped != nil || len(pruned.Problems) > 0 {
		return exitCode(exitError)
	}
	return nil
}

type pruneResult struct {
	Archive string `json:"archive"`
	DryRun  bool   `json:"dry_run"`
	archive.Change
	Folders  map[string]*archive.Change `json:"folders"`
	Bases    []archive.BaseName         `json:"bases_deleted"`
	Problems []lostdata.Problem         `json:"problems"`
	Error    string                     `json:"error,omitempty"`
}

func (f *pruneFlags) result(p archive.Pruned, stopped error) pruneResult {
	r := pruneResult{string(f.archive), f.dryRun, p.Total(), p.Folders, append([]archive.BaseName{}, p.Bases...), []lostdata.Problem{}, ""}
	for _, err := range p.Problems {
		r.Problems = append(r.Problems, lostdata.ProblemOf(err))
	}
	if stopped != nil {
		r.Error = stopped.Error()
	}
	return r
}

func (f *pruneFlags) describe(p archive.Pruned) string {
	deleted, wrote := "deleted", "wrote"
	if f.dryRun {
		deleted, wrote = "would delete", "write"
	}
	var text strings.Builder
	line := func(name string, c archive.Change) {
		fmt.Fprintf(&text, "%-7s %s %s objects (%s)", name, deleted, count(c.Deleted), humanize.Bytes(c.DeletedBytes))
		if c.Packs > 0 {
			fmt.Fprintf(&text, ", and %s %s (%s)", wrote, english.Plural(int(c.Packs), "pack", ""), humanize.Bytes(c.PackBytes))
		}
		text.WriteString("\n")
	}
	for _, folder := range archive.PrunedFolders {
		if c := *p.Folders[folder]; c != (archive.Change{}) {
			line(folder+"/", c)
		}
	}
	line("in all", p.Total())
	if len(p.Problems) > 0 {
		text.WriteString("it met DAMAGE, so run `keelstone archive check`:\n")
	}
	for _, problem := range p.Problems {
		fmt.Fprintf(&text, "  %v\n", problem)
	}
	return text.String()
}
