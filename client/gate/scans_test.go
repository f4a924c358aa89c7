package gate

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestAFolderWithNoDescriptorsKeepsItsRecord(t *testing.T) {
	folder := Folder(t.TempDir())
	var limit syscall.Rlimit
	if err := errors.Join(folder.Add("scan"), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	taken, takeErr := folder.Take("scan")
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if taken || takeErr == nil {
		t.Fatalf("with no descriptors, Take gives %v, %v", taken, takeErr)
	}
	if taken, err := folder.Take("scan"); !taken || err != nil {
		t.Fatalf("the record is lost: %v", err)
	}
}

// The TypeScript SDK has the same test, as gates in the two languages may share their scans.
func TestTheStateOfAReceipt(t *testing.T) {
	owner := proof.PublicKey{}.Owner()
	if got := owner.StateID(nextReceipt(owner, proof.Hash{})).String(); got != "3bdc4a0c1cbdb8c211aa2fe0aadccc42b973fc656f90b3b431f5e5572e583315" {
		t.Fatal(got)
	}
}

func TestARecordNeedsNoDataBlock(t *testing.T) {
	folder := t.TempDir()
	if err := Folder(folder).Add("scan"); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(filepath.Join(folder, "scan")); len(text) != 0 || err != nil {
		t.Fatalf("a record has %d bytes: %v", len(text), err)
	}
}

func TestAFolderNeedNotReadItsParent(t *testing.T) {
	const nobody = 65534
	parent := t.TempDir()
	t.Chdir(parent)
	if err := errors.Join(os.Mkdir("scans", 0o700), os.Chmod("scans", 0o777), os.Chmod(parent, 0o333)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Chmod(parent, 0o700) })
	if os.Geteuid() == 0 { // root reads any folder
		if err := syscall.Seteuid(nobody); err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { _ = syscall.Seteuid(0) })
	}
	if err := Folder("scans").Add("scan"); err != nil {
		t.Error(err)
	}
	if err := Folder("new").Add("scan"); err == nil {
		t.Error("a new folder that could not be synced counts as durable")
	}
}
