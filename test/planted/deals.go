package main

const (
	dealFile   = "voucher/deal.go"
	settleFile = "voucher/settle.go"
)

func (b bug) inTheMarket() bug { return b.by("voucher", "TestValueIsNeverMadeLostOrFrozen") }

func (b bug) inTheVillages() bug { return b.by("voucher", "TestDevicesLoseDoubleAndFreezeNothing") }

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
	plant("wallet-pays-with-no-guard", "voucher/pay.go", `, guard: &guard{owner: w.guardKey(&b).owner}`, ``).inTheVillages(),
	plant("wallet-takes-missing-for-spent", "voucher/spread.go", `r.spent[tagIn(voucher)] {`, `(r.spent[tagIn(voucher)] || !r.stores[0].has(name)) {`).
		by("voucher", "TestMemoryStoreAndBackupComeToAgree"),
	plant("wallet-takes-listed-for-unspent", "voucher/sync.go", `, r.checkHeld(ctx)`, ``).inTheVillages(),
	plant("wallet-takes-held-for-stored", "voucher/spread.go", `!s.has(name) || replacing`, `replacing`).inTheVillages(),
	plant("wallet-writes-a-spent-voucher-back", "voucher/spread.go", `name = unsureRecord + name`, `name = h.name`).
		by("voucher", "TestMemoryStoreAndBackupComeToAgree"),
	plant("wallet-waits-for-a-dead-shard", "voucher/sync.go", `r.q.detour = d`, `r.q.detour = nil`).
		by("voucher", "TestADeadShardHoldsUpOnlyItsOwnVouchers"),
	plant("wallet-never-asks-for-fewer", "voucher/inquiry.go", `case count > 1 &&`, `case count < 1 &&`).inTheVillages(),
	plant("wallet-fetches-no-receipt", "voucher/spread.go", `return !s.has(doneRecord + name)
	}
	return true`, `return s != r.stores[0] && !s.has(doneRecord+name)
	}
	return true`).inTheVillages(),
}
