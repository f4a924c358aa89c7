package recovery

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

// resumes reports whether an earlier change is this same command's, and most of its replicas of each
// shard can still serve. Any other command starts over, with newer keys and a later restart.
func (r *recovery) resumes(earlier *operator.Change) bool {
	if earlier == nil || earlier.Request != r.request {
		return false
	}
	margin := map[uint16]int{}
	for _, n := range earlier.Joining {
		if r.keyIsGone(n) {
			margin[n.Shard]--
		} else {
			margin[n.Shard]++
		}
	}
	return !slices.ContainsFunc(earlier.Joining, func(n roster.Node) bool { return margin[n.Shard] <= 0 })
}

// mayHaveLostABackup reports whether a shard's first replica is gone. That one gets the backup, so the
// others may have nothing to load from. If they have, and the shard is back, the first step finds that out.
func (r *recovery) mayHaveLostABackup(earlier *operator.Change) bool {
	return len(r.Backups) > 0 && slices.ContainsFunc(earlier.Joining, func(n roster.Node) bool { return n.Index == 0 && r.keyIsGone(n) })
}

// keyIsGone is false in doubt. On many machines, a folder that the command wrote may have been moved to its own.
func (r *recovery) keyIsGone(n roster.Node) bool {
	if n.On != "" {
		return r.keyless[n.Name]
	}
	return !r.Spread() && !config.Exists(filepath.Join(r.FolderOf(n), config.KeyFile))
}

// askAfter asks the machines of an earlier run's silent replicas whether they still have those replicas' keys.
func (r *recovery) askAfter(ctx context.Context, s *operator.Survey, earlier *operator.Change) {
	if earlier == nil || !slices.ContainsFunc(earlier.Joining, func(n roster.Node) bool { return n.On != "" && !s.Current[n.Name] }) {
		return
	}
	r.keyless = map[string]bool{}
	reports, _ := r.AskMachines(ctx) // one that is silent may have them
	for i, m := range r.Roster.Machines {
		for _, n := range earlier.Joining {
			// A report passes between releases, and each of them says it only in these words.
			lacks := func(problem string) bool {
				return strings.Contains(problem, fmt.Sprint("does not have its key ", proof.PublicKey(n.Key)))
			}
			if n.On == m.Name && reports[i] != nil && slices.ContainsFunc(reports[i].Problems, lacks) {
				r.keyless[n.Name] = true
				r.Say(fmt.Sprintf("%s has lost the key that an earlier run of this command gave %s", m.Name, n.Name))
			}
		}
	}
}

// explainResuming names the way out, since silence does not show whether a replica is lost or only still to be started.
func (r *recovery) explainResuming(s *operator.Survey) {
	if r.Spread() && slices.ContainsFunc(r.replicas(), func(n roster.Node) bool { return !s.Current[n.Name] }) {
		r.Say("this run waits for the replicas that an earlier one made: if they are lost too, give them up by running it with a new `--hosts FILE`")
	}
}
