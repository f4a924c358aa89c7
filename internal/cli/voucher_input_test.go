package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (u *user) save(name string, parts ...string) {
	u.check(os.WriteFile(u.path(name), []byte(strings.Join(parts, "")), 0o644))
}

// typed runs a simulated voucher command with some input, where @ is the user's folder.
func (u *user) typed(code int, input io.Reader, format string, a ...any) {
	u.Helper()
	var out bytes.Buffer
	line := strings.ReplaceAll("voucher "+fmt.Sprintf(format, a...)+" --network @net", "@", u.dir+"/")
	if got := Run(u.Context(), strings.Fields(line), input, &out, &out); got != code {
		u.Fatalf("%s exited with %d, want %d: %s", line, got, code, &out)
	}
}

// buy has Alice pay the till, and hands the payment over in some form.
func (u *user) buy(flags, form string) {
	u.Helper()
	u.typed(0, onDemand(func() string {
		return fmt.Sprintf(form, u.run(0, "voucher pay NET --wallet alice --terms EUR.json %s invoice.txt", flags)["payment"])
	}), "collect --wallet @till --terms @EUR.json --invoice @invoice.txt %s", flags)
}

// aShop returns a user whose till has made two sales, of 370 and 20, to its account.
func aShop(t *testing.T) *user {
	u := newUser(t)
	u.up("--replicas 1")
	u.run(0, "voucher claim NET --wallet alice %s", u.issue("bank", "EUR", 500, 1)[0])
	u.buy("--amount 370 --account shop", "%s\n")
	u.buy("--amount 20 --account shop", "%s\n")
	u.run(0, "voucher reports NET --wallet till --out shop.txt")
	return u
}

func (u *user) owed(code int, files string) (total float64) {
	u.Helper()
	for _, row := range u.run(code, "voucher books NET --wallet bank --out books.csv %s", files)["owed"].([]any) {
		total += row.(object)["amount"].(float64)
	}
	return total
}

func TestVoucherCommandsUseAllTheirInputOrFail(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := aShop(t)
		for i, form := range []string{"ann,%s\rbob,%s\r", "ann,%s,%s\r\n", "%s %s", "\"%s\";ann\n;\n\"%s\";bob\n"} {
			links := u.issue("bank", fmt.Sprint("T", i), 1, 2)
			u.save("list.csv", fmt.Sprintf(form, links[0], links[1]))
			u.want(u.run(0, "voucher take-back NET --wallet bank --links list.csv"), "taken_back", 2.0)
			u.run(3, "voucher claim NET --wallet bob %s", links[0])
		}
		a, b := u.issue("bank", "A", 1, 1)[0], u.issue("bank", "B", 1, 1)[0]
		for _, bad := range []string{a[:90] + "," + b, "K" + a[1:] + "," + b, b + "," + a[10:], a + b, a + "\nbob\n", ""} {
			u.save("list.csv", bad)
			u.run(1, "voucher take-back NET --wallet bank --links list.csv")
		}
		u.run(2, "voucher take-back NET --wallet bank --links A.txt --links B.txt")
		u.save("list.csv", a, "\r", b)
		u.want(u.run(0, "voucher terms --links list.csv"), "text", "A")
		u.typed(1, strings.NewReader(a+"\n"+b), "claim --wallet @bob -")
		u.typed(1, strings.NewReader(a+strings.Repeat(" ", 5<<20)+b), "claim --wallet @bob -")
		u.typed(0, strings.NewReader("\ufeff"+a[:70]+"\r\n"+a[70:]), "claim --wallet @bob -")

		reports := strings.Fields(u.read(u.path("shop.txt")))
		for _, form := range []string{"%s\r%s\r", "%s %s", "day,report\n1,\"%s\"\n2,\"%s\"\n"} {
			if u.save("mailed.txt", fmt.Sprintf(form, reports[0], reports[1])); u.owed(0, "mailed.txt") != 390 {
				t.Errorf("reports in the form %q are not all credited", form)
			}
		}
		for _, bad := range []string{reports[1][:200], reports[1][:76] + "\n" + reports[1][76:], reports[1][1:]} {
			if u.save("mailed.txt", reports[0], "\n", bad); u.owed(1, "mailed.txt") != 370 {
				t.Error("a broken report has held up a whole one")
			}
		}
		u.save("mailed.txt", "see the attachment")
		u.owed(1, "shop.txt mailed.txt")
		u.buy("--amount 1", "\ufeff\r\n%s\r")
	})
}

func TestNoCommandOverwritesTheLastCopyOfASale(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := aShop(t)
		u.check(os.RemoveAll(u.path("till/store")))
		u.want(u.run(0, "voucher reports NET --wallet till --out shop.txt"), "reports", 0.0, "kept", 2.0)
		u.buy("--amount 5 --account shop", "%s\n")
		for range 2 {
			u.want(u.run(0, "voucher reports NET --wallet till --out shop.txt"), "reports", 1.0, "kept", 2.0)
		}
		if u.owed(0, "shop.txt") != 395 || len(strings.Fields(u.read(u.path("shop.txt")))) != 3 {
			t.Error("the file does not have each sale once")
		}

		seed := u.read(u.path("till/seed"))
		u.save("seed", seed[:32], " ", seed[32:])
		records, _ := filepath.Glob(u.path("bank/store/*/l*"))
		for _, file := range []string{u.path("shop.txt"), u.path("seed"), records[0]} {
			before := u.read(file)
			u.run(1, "voucher collect NET --wallet till --terms EUR.json --amount 1 --invoice %s", file)
			if u.run(1, "lookup NET --state-id %s --out %s", hash(1), file); u.read(file) != before {
				t.Errorf("%s has changed", file)
			}
		}
		u.check(os.RemoveAll(u.path("bank/store")))
		u.run(1, "voucher books NET --wallet bank --out books.csv shop.txt")
	})
}

func TestADamagedRecordStopsNoVoucherCommand(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := aShop(t)
		u.buy("--amount 7", "%s\n")
		for _, wallet := range []string{"till", "alice"} {
			receipts, _ := filepath.Glob(u.path(wallet + "/store/*/p*"))
			u.save(strings.TrimPrefix(filepath.Dir(receipts[0]), u.dir)+"/p"+hash(1), "what the disk made of a receipt")
		}
		u.buy("--amount 3", "%s\n") // from change that only a Sync finds
		balance := u.run(1, "voucher balance NET --wallet till")
		if u.want(balance, "up_to_date", false); !strings.Contains(fmt.Sprint(balance["error"]), hash(1)) {
			t.Errorf("the damage is not named in %v", balance)
		}
		u.want(balance["balances"].([]any)[0].(object), "amount", 10.0)
		u.want(u.run(1, "voucher redeem NET --wallet till --terms EUR.json --account shop"), "reports", 1.0)
		u.want(u.run(1, "voucher reports NET --wallet till --out shop.txt"), "reports", 3.0)
		if owed := u.owed(0, "shop.txt"); owed != 400 {
			t.Errorf("the shop is owed %v", owed)
		}
	})
}

func TestEachRunOfTakeBackGetsFurther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --replicas 1 --archive none")
		slow := u.run(0, "token add slow --dir net --rate 10")["token"]
		short := u.run(0, "token add short --dir net --quota 200")["token"]
		u.start("up --dir net").await("ready")
		u.issue("bank", "EUR", 1, 600)
		const takeBack = "voucher take-back NET --wallet %s --links EUR.txt --token %s"
		u.want(u.run(6, takeBack, "bank", short), "outcome", "unsettled")

		// No run is long enough to look up again all that is done.
		for runs, code := 0, 6; code != 0; runs++ {
			if runs == 6 {
				t.Fatal("short runs do not get to the end")
			}
			p := u.start(takeBack, "bank", slow)
			stop := time.AfterFunc(40*time.Second, func() { p.Signal(syscall.SIGTERM) })
			code = p.wait()
			stop.Stop()
		}
		u.want(u.run(0, takeBack, "bank", short), "taken_back", 600.0)
		u.want(u.run(0, takeBack, "another", slow), "taken_back", 600.0) // in four times the default timeout
	})
}

// One of these names puts a link's first letters into its report, and one into its invoice.
func TestReportsAddsToAFileWhateverItsAccountsAreCalled(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := aShop(t)
		for _, account := range []string{"KSL", "aKSL", "aaKSL"} {
			u.buy("--amount 1 --account "+account, "%s\n")
		}
		for range 2 {
			u.want(u.run(0, "voucher reports NET --wallet till --out shop.txt"), "reports", 5.0)
		}
		if !linkText.MatchString(u.read(u.path("shop.txt"))) {
			t.Error("no report looks like a link")
		}
	})
}

func TestTillsThatWriteOneFileAtOnceKeepEachOthersReports(t *testing.T) {
	const tills = 4
	out, failures := proofOut(filepath.Join(t.TempDir(), "shop.txt")), make(chan error)
	for till := range tills {
		go func() {
			_, err := addReports(out, []string{"S1NQ" + strings.Repeat(fmt.Sprint(till), 100)})
			failures <- err
		}()
	}
	written := 0
	for range tills {
		if <-failures == nil { // on a stalled disk one may give up, and say so
			written++
		}
	}
	if text, _ := os.ReadFile(string(out)); written == 0 || len(bytes.Fields(text)) != written {
		t.Errorf("%d tills succeeded, and the file has %d reports", written, len(bytes.Fields(text)))
	}
}

// An interrupted run leaves a dead shard's links at the head of what is still to do.
func TestTakeBackGetsPastADeadShardsLinks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --replicas 1 --archive none")
		links := u.issue("bank", "EUR", 1, 700)
		u.halt("aggregator-1-0", syscall.SIGKILL)
		u.save("head.txt", strings.Join(links[:600], "\n"))
		takenBack := func(file string) (count int) {
			u.run(6, "voucher take-back NET --wallet bank --links %s", file)
			return len(strings.Fields(u.read(u.path("bank/settled-links"))))
		}
		if first, second := takenBack("head.txt"), takenBack("EUR.txt"); second <= first {
			t.Errorf("%d links were settled, and then %d", first, second)
		}
	})
}
