package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/bench"
)

func newBenchMergeCommand() *cobra.Command {
	var from, to time.Duration
	cmd := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Add up the reports of runs on several machines",
		Long: `Prints the figures of one or more files written by bench --report, as if one
machine had sent it all. --from and --to add those of a window of the run.`,
		Example: `  keelstone bench merge a.json b.json
  keelstone bench merge a.json --from 55s --to 70s`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			whole := from >= 0 && from%time.Second == 0 && to%time.Second == 0
			backwards := cmd.Flags().Changed("to") && to <= from
			if !whole || backwards {
				return usagef("--from and --to must be whole seconds, with --from first")
			}
			report, err := mergeReports(paths)
			if err != nil {
				return err
			}
			summary := report.Summary()
			if from >= report.Duration {
				return usagef("--from is past the end of the run, which took %v", report.Duration)
			}
			if from > 0 || to > 0 {
				summary.Window = new(report.Window(int(from/time.Second), int(cmp.Or(to, report.Duration+time.Second)/time.Second)))
			}
			return emitSummary(cmd, summary, nil)
		},
	}
	cmd.Flags().DurationVar(&from, "from", 0, "the window starts this long into the run")
	cmd.Flags().DurationVar(&to, "to", 0, "the window ends this long into the run (default its end)")
	return cmd
}

func mergeReports(paths []string) (*bench.Report, error) {
	reports := make([]*bench.Report, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		reports[i], err = bench.ParseReport(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return bench.Merge(reports...)
}
