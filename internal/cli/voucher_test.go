package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

func (u *user) issue(wallet, text string, amount, count int) (links []string) {
	issued := u.start("voucher issue NET --wallet %s --text %s --amount %d --count %d --links %[2]s.txt --json", wallet, text, amount, count)
	if issued.wait() != 0 {
		u.FailNow()
	}
	u.check(os.WriteFile(u.path(text+".json"), []byte(issued.Stdout.String()), 0o644))
	return strings.Fields(u.read(u.path(text + ".txt")))
}

func TestAnIssueIsFinishedOnceAndNeverOverwritten(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net")
	const issue = "voucher issue NET --wallet bank --text EUR --links links.txt --amount %d --count %d"
	u.run(1, issue, 0, 3)
	u.run(1, issue, 5, 0)
	issuer := u.run(0, issue, 5, 3)["issuer"]
	first := u.read(u.path("links.txt"))
	if u.run(1, issue, 5, 3); u.read(u.path("links.txt")) != first || len(strings.Fields(first)) != 3 {
		t.Fatalf("the links were %q, and are %q", first, u.read(u.path("links.txt")))
	}

	// A kill leaves the note, with the file or without.
	const more = "voucher issue NET --wallet bank --text EUR --links more.txt --amount 5 --count %d"
	note := fmt.Appendf(nil, `{"version": 1, "name": "x", "count": 9, "value": {"issuer": %q, "text": "EUR", "lapses": 0, "amount": 5}}`, issuer)
	var whole string
	for _, keepsFile := range []bool{false, true, false} {
		if !keepsFile {
			u.check(os.RemoveAll(u.path("more.txt")))
		}
		u.check(os.WriteFile(u.path("more.txt"+orderSuffix), note, 0o600))
		u.run(1, more, 7)
		u.run(0, more, 9)
		if whole = cmp.Or(whole, u.read(u.path("more.txt"))); u.read(u.path("more.txt")) != whole || len(strings.Fields(whole)) != 9 || u.exists("more.txt"+orderSuffix) {
			t.Fatal("an interrupted issue gave two batches, or was left unfinished")
		}
	}

	u.check(os.Remove(u.path("bank/seed")))
	u.run(1, "voucher issue NET --wallet bank --text EUR --links other.txt --amount 5 --count 1")
}

func (u *user) exists(name string) bool {
	_, err := os.Stat(u.path(name))
	return err == nil
}

// sell plays a sale between two wallets.
func (u *user) sell(seller, buyer, trade, account string) (payment any) {
	_ = os.Remove(u.path("invoice.txt"))
	till := u.program().Command(u.Context(), strings.Fields("voucher collect --network net --invoice invoice.txt --wallet "+seller+" "+trade+" "+account)...)
	payments, err := till.StdinPipe()
	u.check(errors.Join(err, till.Start()))
	u.eventually("an invoice", func() bool { return u.exists("invoice.txt") })
	u.run(1, "voucher pay NET --wallet %s %s9 invoice.txt", buyer, trade)
	payment = u.run(0, "voucher pay NET --wallet %s %s invoice.txt", buyer, trade)["payment"]
	_, err = fmt.Fprintf(payments, "%s\r\n", payment)
	u.check(err)
	u.check(till.Wait())
	u.want(u.run(0, "voucher pay NET --wallet %s %s --wait invoice.txt", buyer, trade), "outcome", "paid")
	return payment
}

func TestAnEventIsRunFromTheCommandLine(t *testing.T) {
	u := newUser(t)
	u.up("--replicas 1")
	euros, tickets := u.issue("bank", "EUR", 500, 3), u.issue("club", "Final", 1, 1)
	u.want(u.run(0, "voucher claim NET --wallet alice %s", euros[0]), "outcome", "claimed", "amount", 500.0)
	u.want(u.run(3, "voucher claim NET --wallet bob %s", euros[0]), "outcome", "used")
	u.run(1, "voucher claim NET --wallet bob %s", tickets[0][:90])
	u.run(0, "voucher claim NET --wallet bob %s", tickets[0])
	if back := u.run(0, "voucher take-back NET --wallet bank --links EUR.txt"); back["taken_back"] != 2.0 || len(back["claimed"].([]any)) != 1 {
		t.Errorf("take-back gave %v", back)
	}
	u.run(3, "voucher claim NET --wallet bob %s", euros[1])

	u.sell("bob", "alice", "--terms EUR.json --goods Final.json --goods-amount 1 --amount 40", "")
	u.sell("till", "alice", "--terms EUR.json --amount 370", "--account =shop")
	held := u.run(0, "voucher balance NET --wallet alice")
	u.want(held["balances"].([]any)[0].(object), "text", "EUR", "amount", 90.0)
	u.want(held["balances"].([]any)[1].(object), "text", "Final", "amount", 1.0)
	first := held["vouchers"].([]any)[0].(object)
	u.run(0, "voucher export NET --wallet alice --id %s --out one", first["id"])
	u.want(u.run(0, "verify NET --terms %s.json one", first["text"]), "serial", first["serial"])
	u.run(1, "verify NET one")
	u.run(1, "verify NET --terms %s.json one", map[any]string{"EUR": "Final", "Final": "EUR"}[first["text"]])

	payment := u.sell("door", "alice", "--terms Final.json --amount 1", "--account north")
	request := u.run(0, "voucher request-pass NET --wallet alice %s", payment)["request"]
	u.run(1, "voucher grant-pass NET --wallet club --terms Final.json --group south %s", request)
	pass := u.run(0, "voucher grant-pass NET --wallet club --terms Final.json --group north %s", request)["pass"]
	const admit = "voucher admit NET --terms Final.json --group north --list admitted %s"
	u.run(1, admit, pass)
	u.check(os.Mkdir(u.path("admitted"), 0o700))
	u.issue("club", "Semi", 1, 1)
	u.run(1, "voucher admit NET --terms Semi.json --group north --list admitted %s", pass)
	u.check(os.WriteFile(u.path("both.json"), []byte(u.read(u.path("Semi.json"))+u.read(u.path("Final.json"))), 0o644))
	u.want(u.run(0, "voucher admit NET --terms both.json --group north --list admitted %s", pass), "outcome", "admitted", "text", "Final")
	u.run(3, "voucher admit NET --terms Final.json --terms Semi.json --group north --list admitted %s", pass)
	u.run(2, "voucher grant-pass NET --wallet club --terms both.json --group north %s", request)
	u.want(u.run(3, admit, pass), "outcome", "used")

	u.run(0, "voucher redeem NET --wallet bob --terms EUR.json --account bob")
	u.run(0, "voucher reports NET --wallet bob --out bob.txt")
	u.run(0, "voucher reports NET --wallet till --out till.txt")
	u.check(os.WriteFile(u.path("mailed.txt"), []byte("\ufeff"+strings.ReplaceAll(u.read(u.path("till.txt")), "\n", "\r\n\r\n")+"thanks!"), 0o644))
	u.want(u.run(0, "voucher books NET --wallet bank --out books.csv mailed.txt bob.txt till.txt"), "sales", 2.0, "refused", 1.0)
	rows, err := csv.NewReader(strings.NewReader(u.read(u.path("books.csv")))).ReadAll()
	u.check(err)
	if len(rows) != 4 || rows[1][3] != "'=shop" || rows[1][6] != "370" || rows[2][0] != "mailed.txt:3" || rows[3][6] != "40" {
		t.Errorf("the books are %q", rows)
	}
}

func TestAMistypedVoucherCommandDestroysNothing(t *testing.T) {
	u := newUser(t)
	u.up("--replicas 1")
	u.run(0, "voucher claim NET --wallet alice %s", u.issue("bank", "EUR", 500, 2)[0])
	u.sell("till", "alice", "--terms EUR.json --amount 370", "--account shop")
	u.run(1, "voucher pay NET --wallet alice --terms EUR.json --amount 370 --account shpo invoice.txt")
	u.run(0, "voucher pay NET --wallet alice --terms EUR.json --amount 370 --account shop invoice.txt")
	u.run(0, "voucher reports NET --wallet till --out shop.txt")
	for _, slip := range []struct{ command, file string }{
		{"reports NET --wallet till --out EUR.txt", "EUR.txt"},
		{"reports NET --wallet till --out till/seed", "till/seed"},
		{"reports NET --wallet tlil --out shop.txt", "shop.txt"},
		{"books NET --wallet bank --out shop.txt shop.txt", "shop.txt"},
		{"books NET --wallet bnak --out EUR.json shop.txt", "EUR.json"},
	} {
		before := u.read(u.path(slip.file))
		if u.run(1, "voucher %s", slip.command); u.read(u.path(slip.file)) != before {
			t.Errorf("%s changed %s", slip.command, slip.file)
		}
	}
	for range 2 {
		u.want(u.run(0, "voucher books NET --wallet bank --out books.csv shop.txt"), "sales", 1.0)
	}
	issuer := u.run(0, "voucher balance NET --wallet alice")["balances"].([]any)[0].(object)["issuer"]
	u.want(u.run(0, "voucher terms --links EUR.txt"), "issuer", issuer, "text", "EUR", "amount", 500.0)
}
