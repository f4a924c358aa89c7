package gate

import (
	"errors"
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
	_, _, readErr := folder.Secret("scan")
	taken, takeErr := folder.Take("scan")
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if readErr == nil || taken || takeErr == nil {
		t.Fatalf("with no descriptors, Secret gives %v, and Take %v, %v", readErr, taken, takeErr)
	}
	if taken, err := folder.Take("scan"); !taken || err != nil {
		t.Fatalf("the record is lost: %v", err)
	}
}

// The TypeScript SDK has the same test, as gates in the two languages may share their scans.
func TestTheStateOfAReceipt(t *testing.T) {
	key, source := receiptState("name", []byte("secret"), proof.Hash{})
	if got := new(proof.SignSpend(proof.Hash{}, key, source, source)).StateID().String(); got != "0034ec41fac66fbcacdeab648577e5a35228ffeaf19313565f1e96babf5ff099" {
		t.Fatal(got)
	}
}
