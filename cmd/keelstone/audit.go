package main

import (
	"github.com/spf13/cobra"
)

func init() { register(groupUse, newAuditCommand) }

type auditFlags struct {
	network networkFlags
	span    spanFlags
}

func newAuditCommand() *cobra.Command {
	var f auditFlags
	cmd := &cobra.Command{
		Use:     "audit --network F --from A --to B",
		Short:   "Check every insert between two rounds, trusting nobody",
		Example: `  keelstone audit --network net/network.json --from 0 --to 10`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	f.span.add(cmd)
	return cmd
}

func (f *auditFlags) run(cmd *cobra.Command) error {
	if err := f.span.check(cmd); err != nil {
		return err
	}
	_, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	bar := newProgress(cmd)
	audit, err := c.Audit(cmd.Context(), f.span.from, f.span.to, func(done float64) { bar.step("auditing", done) })
	bar.clear()
	if err != nil {
		return err
	}
	result := newSpanResult(audit.From, audit.To.Header)
	result.Inserted = &audit.Inserted
	return emit(cmd, result, result.String())
}
