package main

const (
	dealFile   = "voucher/deal.go"
	settleFile = "voucher/settle.go"
	tsVoucher  = typeScript + "/src/voucher/"
)

func (b bug) inTheMarket() bug { return b.by("voucher", "TestValueIsNeverMadeLostOrFrozen") }

func (b bug) inTheVillages() bug { return b.by("voucher", "TestDevicesLoseDoubleAndFreezeNothing") }

func (b bug) inTheStories() bug {
	return b.by("voucher", "TestADeviceKilledAtAnyStoreCallLosesNothing")
}

func (b bug) inTheBooks() bug { return b.by("voucher", "TestAnIssuerCreditsOnlyWhatItOwes") }

func (b bug) inTheStory(title string) bug { return b.inTypeScript("voucher-kills.test.ts", title) }

var dealBugs = []bug{
	plant("deal-counts-a-late-leg", dealFile, ` && a.Round <= d.last:`, `:`).inTheMarket(),
	plant("deal-counts-a-leg-bound-elsewhere", dealFile, `a.Spent && a.Payload == payload &&`, `a.Spent && !payload.IsZero() &&`).inTheMarket(),
	plant("deal-commits-with-a-leg-unspent", dealFile, `		default:
`, `		case a.AsOf == 0:
`).inTheMarket(),
	plant("deal-aborts-before-its-last-round", dealFile, `a.AsOf >= d.last:`, `a.AsOf+30 >= d.last && a.AsOf > 0:`).inTheMarket(),
	plant("deal-refunds-a-leg-bound-elsewhere", dealFile, `f.bound(id, d.payload())`, `f[id].Spent`).inTheMarket(),
	plant("deal-refunds-no-late-leg", dealFile, `f.bound(id, d.payload())`, `f.bound(id, d.payload()) && f[id].Round <= d.last`).inTheMarket(),
	plant("deal-forgotten-while-its-signatures-live", settleFile, `return known.isOpen(id, p.last)`, `return false`).by("voucher", "TestOneBillHasOnePaymentAndOneReceipt"),
	plant("deal-not-stored-before-it-is-signed-away", settleFile,
		`return w.records.put(ctx, name, p.encode())`, `_ = name; return nil`).inTheMarket(),
	plant("deal-aborts-a-round-early", dealFile, `a.AsOf >= d.last:`, `a.AsOf+1 >= d.last:`).by("voucher", "TestNoTwoViewsOfADealDisagree"),
	plant("deal-refuses-a-leg-in-its-last-round", dealFile, `a.Round <= d.last:`, `a.Round < d.last:`).by("voucher", "TestNoTwoViewsOfADealDisagree"),
	plant("issuer-dates-a-deal-by-its-first-leg", "voucher/account.go", `round = max(round, known[l.id].Round)`, `round = min(round-1, known[l.id].Round-1) + 1`).inTheBooks(),
	plant("issuer-credits-a-late-payment", "voucher/tally.go", `; lapsed != nil {`, `; false {`).inTheBooks(),
	plant("issuer-overdraws-a-serial", "voucher/tally.go", `min(share, issued-min(issued, drawn[h.serial]))`, `min(share, issued)`).inTheBooks(),
	plant("till-does-not-know-its-invoice-to-an-account", "voucher/account.go", `k.marked(b.nonce, b.payee) == b.nonce`, `false`).inTheStories(),
	plant("wallet-pays-with-no-guard", "voucher/pay.go", `, guard: &guard{owner: w.guardKey(&b).owner}`, ``).inTheStories(),
	plant("wallet-takes-missing-for-spent", "voucher/spread.go", `r.spent[tagIn(voucher)] {`, `(r.spent[tagIn(voucher)] || !r.stores[0].has(name)) {`).inTheStories(),
	plant("wallet-takes-listed-for-unspent", "voucher/sync.go", `, r.checkHeld(ctx)`, ``).inTheStories(),
	plant("wallet-takes-held-for-stored", "voucher/spread.go", `!s.has(name) || replacing`, `replacing`).inTheStories(),
	plant("wallet-writes-a-spent-voucher-back", "voucher/spread.go", `name = unsureRecord + name`, `name = h.name`).inTheStories(),
	plant("wallet-waits-for-a-dead-shard", "voucher/sync.go", `r.q.detour = d`, `r.q.detour = nil`).inTheStories(),
	plant("wallet-never-asks-for-fewer", "voucher/inquiry.go", `case count > 1 &&`, `case count < 1 &&`).inTheVillages(),
	plant("wallet-fetches-no-receipt", "voucher/spread.go", `return !s.has(doneRecord + name)
	}
	return true`, `return s != r.stores[0] && !s.has(doneRecord+name)
	}
	return true`).inTheStories(),
	plant("wallet-forgets-a-chips-refund", "voucher/replay.go", `return inChip && `, `return false && inChip && `).inTheStories(),
	plant("wallet-keeps-an-old-deals-proceeds", settleFile, `w.admit(ctx, q, proceeds)`, `w.keep(ctx, proceeds)`).inTheStories(),
	plant("wallet-ends-a-deal-before-it-stores-the-proceeds", settleFile, `	err := each(ctx, []func() error{`, `	if name, _ := w.openName(p); w.hasEnded(p, known) {
		_ = w.records.delete(ctx, name)
	}
	err := each(ctx, []func() error{`).inTheStories(),

	plant("ts-deal-not-stored-before-it-is-signed-away", tsVoucher+"settle.ts",
		`await records.put(records.openName(p), encodePayment(p), options);`, ``).inTheStory("swap"),
	plant("ts-till-does-not-know-its-invoice-to-an-account", tsVoucher+"keys.ts", `this.marked(nonce, payee) === nonce`, `false`).
		inTheStory("pay to an account, and lose the till"),
	plant("ts-wallet-pays-with-no-guard", tsVoucher+"pay.ts", `, options, this.#core.keys.guard(bill.nonce))`, `, options)`).
		inTheStory("two devices pay one invoice"),
	plant("ts-wallet-takes-missing-for-spent", tsVoucher+"spread.ts", `prune({ holdings }`, `prune({ holdings, own }`,
		tsVoucher+"spread.ts", `holdings.spent.has(tagIn(voucherIn(name)))`, `holdings.spent.has(tagIn(voucherIn(name))) || !own.has(name)`).
		inTheStory("restore"),
	plant("ts-wallet-takes-listed-for-unspent", tsVoucher+"sync.ts", `await holdings.checkHeld(inquiry, options).catch(note);`, ``).
		inTheStory("a lost phone has spent a voucher"),
	plant("ts-wallet-takes-held-for-stored", tsVoucher+"spread.ts", `!s.has(name) || replaces`, `replaces`).inTheStory("sync settles and backs up"),
	plant("ts-wallet-writes-a-spent-voucher-back", tsVoucher+"spread.ts", `unsure ? Kind.unsure + h.name : h.name`, `h.name`).
		inTheStory("sync with no gateway after another device has paid"),
	plant("ts-wallet-waits-for-a-dead-shard", tsVoucher+"sync.ts", `inquiry.detour = detour;`, ``).inTheStory("restore with a shard down"),
	plant("ts-wallet-never-asks-for-fewer", tsVoucher+"inquiry.ts", `some.length > 1 && tooMany`, `false`).inTheStory("pay and collect"),
	plant("ts-wallet-fetches-no-receipt", tsVoucher+"spread.ts", `return !s.has(Kind.done + name);`, `return s !== own && !s.has(Kind.done + name);`).
		inTheStory("restore"),
	plant("ts-wallet-forgets-a-chips-refund", tsVoucher+"keys.ts", `aborted && legs.some(isOtherChips)`, `false`).
		inTheStory("a tablet forgets a chip's aborted swap"),
	plant("ts-wallet-keeps-an-old-deals-proceeds", tsVoucher+"settle.ts", `admit(inquiry, gained,`, `keep(gained,`).
		inTheStory("a tablet brings a chip's forgotten deal back"),
	plant("ts-wallet-ends-a-deal-before-it-stores-the-proceeds", tsVoucher+"settle.ts", `  await Promise.all([
`, `  if (hasEnded(core, p, known)) await records.delete([records.openName(p)], options);
  await Promise.all([
`).inTheStory("pay and collect"),
}
