package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// quorumStartRisk is told to whoever turns it on. rollback.Config.QuorumStart says when to.
const quorumStartRisk = `A quorum start opens one more way to spend twice: three or more certifiers lie or are
on snapshots, AND the archive lacks a certified round, AND every node that has it is silent.`

// approveColdStart has each folder approve a kind of cold start. It signs in none unless it can in all.
func approveColdStart(cmd *cobra.Command, kind config.ColdStart, dirs []string) error {
	folders, err := loadFolders(dirs, roster.Certifier)
	if err != nil {
		return err
	}
	for _, f := range folders {
		if kind == config.ColdStartQuorum && f.Roster.Archive == "" {
			return fmt.Errorf("%w, and the roster of %s names none: have `keelstone archive set` run first", config.ErrQuorumNeedsArchive, f.Name)
		}
		if _, err := f.Signer(); err != nil {
			return err
		}
	}
	waitsFor := "every node"
	var text strings.Builder
	if kind == config.ColdStartQuorum {
		waitsFor = "five approving certifiers on intact data, and the archive"
		fmt.Fprintln(&text, quorumStartRisk)
	}
	approved := map[string]config.ColdStart{}
	for _, f := range folders {
		if err := f.ApproveColdStart(kind); err != nil {
			return err
		}
		approved[f.Name] = kind
		fmt.Fprintf(&text, "%s approves that a start after a full stop needs %s\n", f.Name, waitsFor)
	}
	fingerprint := folders[0].Fingerprint()
	fmt.Fprintf(&text, "network fingerprint %s", fingerprint)
	return emit(cmd, map[string]any{"approved": approved, "fingerprint": fingerprint}, text.String())
}

// describeColdStart says what a start after a full stop would wait for. A certifier that is down cannot say that it approves.
func (r statusResult) describeColdStart() string {
	approving := 0
	for _, n := range r.Nodes {
		if n.QuorumStart {
			approving++
		}
	}
	const everyone = "start   after a full stop needs every node"
	switch {
	case approving == 0:
		return everyone + "\n"
	case r.Archive.State == noArchive:
		return everyone + ", as a quorum start needs an archive\n"
	case approving < proof.Quorum:
		return fmt.Sprintf("%s, or five certifiers that approve a quorum start: %d of those that are up do\n", everyone, approving)
	}
	return fmt.Sprintf("start   after a full stop needs a quorum: the archive, and five of the %d certifiers that are up and approve\n", approving)
}
