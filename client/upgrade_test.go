package client_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// The seventh release's client wrote testdata/release7, as holdRound spent the voucher in round 6.
func TestTheSeventhReleasesRecordOpensWholeAndVouchesForNothing(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		folder := client.Folder(t.TempDir())
		w.must(os.CopyFS(string(folder), os.DirFS("testdata/release7")))
		spent, fresh := w.Spend("voucher", "bob"), w.SpendIn(0, 127, "another")
		if found := surely(folder.Has([]proof.Hash{spent.StateID(), fresh.StateID()})); !found[0] || found[1] {
			t.Errorf("it has the spend that was sent: %v, and another: %v", found[0], found[1])
		}
		w.goBack(20)
		w.CertifyAfter(time.Second)
		if _, err := start(client.Options{Sent: folder}).Latest(t.Context()); err == nil || !strings.Contains(err.Error(), "one chain with round 6 ") {
			t.Errorf("a network that went back gave %v", err)
		}
		w.sayNotLogged()
		r := start(client.Options{Sent: folder, Rounds: client.Folder(t.TempDir()), Timeout: time.Second}).spend(fresh)
		if w.want(r, client.Unknown, client.NoQuorum); !strings.Contains(r.Reason, "whole life") {
			t.Errorf("the reason is %q", r.Reason)
		}
	})
}
