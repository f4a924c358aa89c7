package voucher

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Gate admits passes with no connection to the network. It holds no secret.
type Gate struct {
	Network proof.Hash // its ID
	Issuer  proof.Owner
	Group   string
	// Takes says whether tickets on some terms are for this event. A gate with none admits
	// nobody: another event of the issuer's may have a group of the same name, and another list.
	Takes func(ticket Terms) bool
	// Admitted must be the same for all the gates of the group. A copied pass gets in once for each list.
	Admitted Admissions
}

// Admissions lists the passes that a group of gates has let in. In a database it is one table, with the ID as its key.
type Admissions interface {
	// Add lists a pass, and reports whether it was new. Of all calls for one pass, only one may say so, even after a power cut.
	// With an error the gate stays shut, so the pass should be left unlisted.
	Add(ctx context.Context, id PassID) (isNew bool, err error)
}

// Admit returns a pass, and no error, only the first time that the group sees it. Then it is ErrUsed. Open the gate only if there is no error.
func (g Gate) Admit(ctx context.Context, data []byte) (*Pass, error) {
	if g.Takes == nil {
		return nil, errors.New("the gate does not know which tickets are for its event: set Gate.Takes")
	}
	p, err := VerifyPass(g.Network, g.Issuer, data)
	if err != nil {
		return nil, err
	}
	if p.Group != g.Group {
		return nil, fmt.Errorf("%w: the pass is for the gates of %q", ErrForeign, p.Group)
	}
	if !g.Takes(p.Terms) {
		return nil, fmt.Errorf("%w: the pass is for %q, on terms that this gate does not take", ErrForeign, p.Text)
	}
	switch isNew, err := g.Admitted.Add(ctx, p.ID); {
	case err != nil:
		return nil, fmt.Errorf("list the pass as admitted: %w", err)
	case !isNew:
		return nil, ErrUsed
	}
	return p, nil
}

// AdmissionsFolder lists each pass as a file, which has the time of its admission. Several processes may share it.
// The folder must exist: one that is missing, as on a disk that is not mounted, would admit every pass again.
type AdmissionsFolder string

// Add implements Admissions.
func (f AdmissionsFolder) Add(_ context.Context, id PassID) (bool, error) {
	if _, err := os.Stat(string(f)); err != nil {
		return false, err
	}
	path := filepath.Join(string(f), id.String())
	entry := fmt.Sprintf("%s\n%s\n", time.Now().UTC().Format(time.RFC3339), rand.Text())
	err := disk.CreatePath(path, 0o644, func(w io.Writer) error {
		_, err := io.WriteString(w, entry)
		return err
	})
	if err == nil {
		return true, nil
	}
	// The failure may have come after the file took its name. Only the random line tells this call's from another gate's.
	switch listed, readErr := os.ReadFile(path); {
	case string(listed) == entry:
	case errors.Is(err, fs.ErrExist):
		return false, nil
	case unlessMissing(readErr) != nil:
		return false, stillListed(path, errors.Join(err, readErr))
	default:
		return false, err
	}
	if disk.CannotSync(err) {
		if err = syncAgain(path); err == nil {
			return true, nil
		}
	}
	// The gate stays shut, so the pass must stay good. A second try could remove another gate's admission.
	if undo := os.Remove(path); undo != nil {
		return false, stillListed(path, errors.Join(err, undo))
	}
	_ = disk.SyncFolder(string(f)) // which has most likely just failed
	return false, err
}

// syncAgain syncs a file under its final name, which is all that can be done where folders have no sync.
func syncAgain(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(disk.SyncFile(file), file.Close())
}

func stillListed(path string, cause error) error {
	return fmt.Errorf("this scan admitted nobody, but may have left %s, which calls the pass used: %w", path, cause)
}
