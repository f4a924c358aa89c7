package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// RecoveryDir holds what a recovery has that may exist nowhere else: certificates
// and rescued spends. It is apart from the pending change, which another may replace.
const RecoveryDir = "recovery"

// A suspension lasts until the next roster. The command that asks for one may be killed, so
// it first leaves an empty file that is named for the present version.
func (o *Operator) suspensionPath(version uint64) string {
	return filepath.Join(o.Path(RecoveryDir), fmt.Sprint("suspended-", version))
}

// NoteSuspension records that a certifier may have suspended shards.
func (o *Operator) NoteSuspension() error {
	return errors.Join(config.WriteFile(o.suspensionPath(o.Roster.Version), nil, 0o600), config.SyncDir(o.Dir))
}

// MayBeSuspended is true also if it cannot tell.
func (o *Operator) MayBeSuspended() bool {
	_, err := os.Stat(o.suspensionPath(o.Roster.Version))
	return !errors.Is(err, fs.ErrNotExist)
}

// ForgetSuspension removes the record of a suspension that the present roster has ended. One that stays does no harm.
func (o *Operator) ForgetSuspension() {
	_ = sudo.Remove(o.suspensionPath(o.Roster.Version - 1))
	_ = sudo.Remove(o.Path(RecoveryDir)) // which fails unless it is empty
}

// LiftSuspension publishes the roster again under the next version, which lets suspended shards go on.
func (o *Operator) LiftSuspension(ctx context.Context) error {
	if err := o.Commit(o.NewDraft("call off a recovery")); err != nil {
		return err
	}
	if _, err := o.Resume(ctx); err != nil {
		return err
	}
	o.ForgetSuspension()
	return o.Forget()
}

// DropUnpublishedRecovery forgets the pending change if that is a recovery whose roster was never
// adopted, and so never shown. Its shards may have come back since, so only a new look may give them up.
func (o *Operator) DropUnpublishedRecovery() error {
	c, err := o.Pending()
	if c == nil {
		return err
	}
	listed := func(lost roster.Node) bool {
		n, _ := o.Roster.Node(lost.Name)
		return n.Key.Equal(lost.Key)
	}
	if !slices.ContainsFunc(c.Lost, listed) {
		return nil
	}
	return o.Forget()
}
