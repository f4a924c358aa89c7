package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// RecoveryDir holds what a recovery has that may exist nowhere else: certificates
// and rescued spends.
const RecoveryDir = "recovery"

// A suspension lasts until the next roster. The command that asks for one may be killed, so
// it first leaves an empty file that is named for the present version.
func (h *Home) suspensionPath(version uint64) string {
	return filepath.Join(h.Path(RecoveryDir), fmt.Sprint("suspended-", version))
}

// NoteSuspension records that a certifier may have suspended shards.
func (h *Home) NoteSuspension() error {
	return errors.Join(config.WriteFile(h.suspensionPath(h.Roster.Version), nil, 0o600), config.SyncDir(h.Dir))
}

// MayBeSuspended is true also if it cannot tell.
func (h *Home) MayBeSuspended() bool {
	_, err := os.Stat(h.suspensionPath(h.Roster.Version))
	return !errors.Is(err, fs.ErrNotExist)
}

// ForgetSuspension removes the record of a suspension that the present roster has ended. One that stays does no harm.
func (h *Home) ForgetSuspension() {
	_ = sudo.Remove(h.suspensionPath(h.Roster.Version - 1))
	_ = sudo.Remove(h.Path(RecoveryDir)) // which fails unless it is empty
}

// LiftSuspension publishes the roster again under the next version, which lets suspended shards go on.
func (o *Operator) LiftSuspension(ctx context.Context) error {
	if err := o.Republish(ctx, "call off a recovery"); err != nil {
		return err
	}
	o.ForgetSuspension()
	return nil
}
