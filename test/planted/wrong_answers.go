package main

// These bugs bring back earlier releases' wrong answers, where no other file does.
func init() {
	bugs = append(bugs,
		plant("wrong-unread-round-is-no-round", "client/saved.go", `errors.Is(err, fs.ErrNotExist) || err == nil && text == nil`, `errors.Is(err, fs.ErrNotExist) || text == nil`).
			by("client", "TestNothingIsSentOrSavedUntilTheSavedRoundHasBeenRead"),
		plant("wrong-lost-try-is-forgotten", "internal/client/machine/request.go", `r.stray = true`, `r.stray = false`).
			by("client", "TestATryThatWasLostWithItsConnectionRevivesNoExpiredSpend"),
		plant("wrong-last-round-bars-every-signature", "client/settle.go", `barred && errors.Is(err, errUnvouched)`, `barred`).
			by("client", "TestALastRoundBarsOnlyItsOwnSignature"),
		plant("wrong-record-alone-refuses", "client/settle.go", `&& !r.notLogged:`, `&& !r.notLogged && r.sent:`).
			by("client", "TestARecordAloneRefusesNoSpendThatAnotherDeviceHadCertified"),
		plant("wrong-copied-record-vouches", "client/birth.go", `owner.String() + " " + origin)`, `owner.String() + " " + origin[:0])`).
			by("client", "TestARecordVouchesOnlyForAKeyWhoseWholeLifeItHasSeen"),
		plant("wrong-short-sync-forgets-what-it-proved", "voucher/inquiry.go", `if !q.cache.known.isOpen(l.id, d.last) {`, `if false {`).
			by("voucher", "TestShortSyncsStoreALargeDeal"),
		plant("wrong-issuer-owes-what-it-never-issued", "voucher/tally.go", `w.books.amountOf(h)
`, `max(w.books.amountOf(h), p.deal.legs[i].share)
`).by("voucher", "TestAnIssuerCreditsOnlyWhatItOwes"),
		plant("wrong-newcomers-note-gets-a-spend-accepted", acceptFile, ` && a.cfg.Witnessed(b.Entry)`, ``).
			by("internal/shard", "TestNoSpendIsAcceptedJustAfterAThirdCertifierFallsSilentInAReplacement"),
		plant("wrong-till-keeps-every-payment", "voucher/sale.go", `(kept || len(s.kept) < maxPayments)`, `(kept || true)`,
			"voucher/sale.go", `if len(s.kept) < maxPayments {`, `if true {`).
			by("voucher", "TestAStrangerCannotFillATillsStore"),
		plant("wrong-intermediate-never-lapses", "internal/gateway/conns/validity.go", `for i, c := range p {`, `for i, c := range p[:1] {`).
			by("internal/gateway", "TestAGatewayIsReadyForAsLongAsClientsTakeItsChain"),
		plant("wrong-backup-enters-a-running-seats-folders", "internal/ops/backup/running.go", `dataFiles(t.folder, false)`, `dataFiles(t.folder, true)`,
			"internal/ops/backup/running.go", `copied, path.Base(name)`, `copied, name[len(config.DataDir)+1:]`).
			by("internal/ops/backup", "TestARunningCertifierIsBackedUpWhateverFoldersItHas"),
		plant("wrong-roster-keeps-every-key", rekeyFile, `if n.Role == Operator {`, `if true {`).
			by("internal/cli", "TestRepairsGoOnAfterANameHasForgottenKeys"),
		plant("wrong-cold-spends-are-read", "internal/shard/archiver/cursor.go", ` || v.givenUp(ctx, run.Last)`, ``).
			by("internal/shard", "TestSpendsThatAreGivenUpAreNotRead"),
	)
}
