package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// A fault strikes at one sync of a command. A write that fails takes the same path as the sync of its file.
type diskFault string

const (
	syncFails  diskFault = "fails"
	killed     diskFault = "killed"
	powerFails diskFault = "power"
)

// frailDisk is a folder that keeps, through a power cut, only what was synced.
type frailDisk struct {
	root string

	mu       sync.Mutex
	contents map[uint64][]byte // by inode
	synced   image
	strike   func() error // is asked before each sync
}

// image has the entries of each folder: a file's contents, or nil for a folder.
type image map[string]map[string][]byte

func inode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *frailDisk) sync(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.strike != nil {
		if err := d.strike(); err != nil {
			return err
		}
	}
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		d.synced[path] = entries(path, func(_ string, file os.FileInfo) []byte { return d.contents[inode(file)] })
	} else if err == nil {
		d.contents[inode(info)], err = os.ReadFile(path)
	}
	return err
}

func entries(folder string, contents func(string, os.FileInfo) []byte) map[string][]byte {
	found := map[string][]byte{}
	listed, _ := os.ReadDir(folder)
	for _, entry := range listed {
		path := filepath.Join(folder, entry.Name())
		if info, err := entry.Info(); entry.IsDir() {
			found[path] = nil
		} else if err == nil {
			found[path] = append([]byte{}, contents(path, info)...)
		}
	}
	return found
}

// capture adds a folder as programs see it.
func (i image) capture(folder string) image {
	i[folder] = entries(folder, func(path string, _ os.FileInfo) []byte {
		data, _ := os.ReadFile(path)
		return data
	})
	for path, data := range i[folder] {
		if data == nil {
			i.capture(path)
		}
	}
	return i
}

// restore makes a folder what an image has. It leaves what is synced as it is.
func (d *frailDisk) restore(from image, folder string) error {
	err := errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o700))
	for path, data := range from[folder] {
		if data == nil {
			err = errors.Join(err, d.restore(from, path))
		} else if err = errors.Join(err, os.WriteFile(path, data, 0o600)); err == nil {
			info, _ := os.Stat(path)
			d.contents[inode(info)] = data
		}
	}
	return err
}

// frailDisks makes the simulation's syncs under a folder those of a disk for each of its subfolders.
func frailDisks(top string) (newDisk func(name string) *frailDisk) {
	var disks sync.Map
	of := func(path string) *frailDisk {
		name, _, _ := strings.Cut(strings.TrimPrefix(path, top+"/"), "/")
		d, _ := disks.Load(name)
		found, _ := d.(*frailDisk)
		return found
	}
	syncFile := disk.SyncFile
	disk.SyncFile = func(f *os.File) error {
		if d := of(f.Name()); d != nil {
			return d.sync(f.Name())
		}
		return syncFile(f)
	}
	disk.SyncFolder = func(path string) error {
		if d := of(path); d != nil {
			return d.sync(path)
		}
		return nil
	}
	return func(name string) *frailDisk {
		d := &frailDisk{root: filepath.Join(top, name), contents: map[uint64][]byte{}, synced: image{}}
		_ = os.MkdirAll(d.root, 0o700) // or the first command fails
		disks.Store(name, d)
		return d
	}
}

// unlucky is a run of commands, each of which first meets one fault at one of its syncs.
type unlucky struct {
	*user
	fault  diskFault
	at     int
	struck bool
}

// try runs a command on a disk, where @ is its folder. The power fails after every success. It returns -1 for a command that died.
func (u *unlucky) try(d *frailDisk, faulty bool, input io.Reader, format string, a ...any) (code int, result object) {
	ctx, die := context.WithCancel(u.Context())
	defer die()
	var left image
	count := 0
	d.strike = func() error {
		if count++; left == nil && (!faulty || count != u.at) {
			return nil
		}
		if u.struck = true; u.fault != syncFails && left == nil {
			left = image{}.capture(d.root)
			die()
		}
		return syscall.EIO
	}
	line := strings.ReplaceAll(fmt.Sprintf(format, a...), "@", d.root+"/")
	var out bytes.Buffer
	code = Run(ctx, append(strings.Fields("voucher "+line), "--json", "--network", u.path("net")), input, &out, io.Discard)
	// A write that the command has given up on would end with its process. This clock moves only once all such have ended.
	time.Sleep(time.Millisecond)
	_ = json.Unmarshal(out.Bytes(), &result) // a caller that needs it finds it missing
	if left != nil {
		code = -1
	}
	if code == 0 || code == -1 && u.fault == powerFails {
		left = d.synced
	}
	if left != nil {
		u.must(d.restore(left, d.root))
	}
	return code, result
}

// finish runs a command as the manual says to: again after a failure, and a while later if it is not settled.
func (u *unlucky) finish(d *frailDisk, format string, a ...any) object {
	code, result := u.try(d, true, nil, format, a...)
	for try := 0; code != 0 && try < 2; try++ {
		if code == 6 {
			time.Sleep(70 * time.Second)
		}
		u.require(code <= 1 || code == 6, "%s gave the final outcome %v", format, result)
		code, result = u.try(d, false, nil, format, a...)
	}
	u.require(code == 0, "%s ends with %v", format, result)
	return result
}

type storyFailure string

func (u *unlucky) require(holds bool, format string, a ...any) {
	if !holds {
		panic(storyFailure(fmt.Sprintf(format, a...)))
	}
}

func (u *unlucky) must(err error) {
	if err != nil {
		panic(storyFailure(err.Error()))
	}
}

// order issues two links into a file, which it then deletes, as a back end does once it has mailed them.
func (u *unlucky) order(bank *frailDisk, mailed []string) (links []string) {
	const issue = "issue --wallet @a/bank --text EUR --amount 500 --count 2 --links @links.txt"
	if code, _ := u.try(bank, true, nil, issue); code != 0 {
		if text, _ := os.ReadFile(bank.root + "/links.txt"); len(mailed) > 0 && bytes.HasPrefix(text, []byte(mailed[0])) {
			u.must(os.Remove(bank.root + "/links.txt")) // the power cut has undone the back end's own deletion
		}
		code, result := u.try(bank, false, nil, issue)
		u.require(code == 0 || u.fault == killed && strings.Contains(fmt.Sprint(result), "it is whole"), "issue ends with %v", result)
		u.must(bank.restore(bank.synced, bank.root))
	}
	text, err := os.ReadFile(bank.root + "/links.txt")
	u.must(errors.Join(err, os.Remove(bank.root+"/links.txt")))
	return strings.Fields(string(text))
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// onDemand is input that is made when it is first read.
func onDemand(text func() string) io.Reader {
	made := sync.OnceValue(func() io.Reader { return strings.NewReader(text()) })
	return readerFunc(func(p []byte) (int, error) { return made().Read(p) })
}

func (u *unlucky) guard(story func()) {
	defer func() {
		if r := recover(); r != nil {
			u.Errorf("%s at sync %d: %v", u.fault, u.at, r)
		}
	}()
	story()
}

func (u *unlucky) story(newDisk func(name string) *frailDisk) {
	name := fmt.Sprint(u.fault, u.at)
	bank, phone, till, gate := newDisk(name+"bank"), newDisk(name+"phone"), newDisk(name+"till"), newDisk(name+"gate")
	links := u.order(bank, nil)
	links = append(links, u.order(bank, links)...)
	batches, _ := filepath.Glob(bank.root + "/a/bank/store/*/l*[^p]")
	u.require(len(slices.Compact(slices.Sorted(slices.Values(links)))) == 4 && len(batches) == 2, "two orders made %d batches, and the links %q", len(batches), links)

	terms, mailed, invoice := u.path(name+".json"), u.path(name+".txt"), u.path(name+".invoice")
	claimed, _ := json.Marshal(u.finish(phone, "claim --wallet @w %s", links[0]))
	u.must(errors.Join(os.WriteFile(terms, claimed, 0o600), os.WriteFile(mailed, []byte(strings.Join(links, "\n")), 0o600)))
	back := u.finish(bank, "take-back --wallet @a/bank --links %s", mailed)
	u.require(back["taken_back"] == 3.0 && len(back["claimed"].([]any)) == 1, "take-back gave %v", back)
	held := u.finish(phone, "balance --wallet @w")["vouchers"].([]any)
	u.require(len(held) == 1, "the phone has %v", held)
	u.finish(phone, "export --wallet @w --id %s --out @one", held[0].(object)["id"])
	_, err := os.Stat(phone.root + "/one")
	u.must(err)

	var payment any
	price := "--terms " + terms + " --amount 370 --account shop"
	pay := onDemand(func() string {
		u.guard(func() {
			text, err := os.ReadFile(till.root + "/invoice")
			u.must(errors.Join(err, os.WriteFile(invoice, text, 0o600)))
			payment = u.finish(phone, "pay --wallet @w %s %s", price, invoice)["payment"]
		})
		return fmt.Sprintln(payment)
	})
	const collect = "collect --wallet @w %s --invoice @invoice"
	released, _ := u.try(till, true, pay, collect, price)
	if payment == nil {
		released, _ = u.try(till, false, pay, collect, price)
	}
	code, result := u.try(phone, true, nil, "pay --wallet @w %s --wait %s", price, invoice)
	if code != 0 && code != 4 {
		code, result = u.try(phone, false, nil, "pay --wallet @w %s --wait %s", price, invoice)
	}
	paid := code == 0
	u.require(paid && released != 4 || code == 4 && released != 0, "collect exited with %d, and pay with %v", released, result)

	u.finish(phone, "redeem --wallet @w --terms %s --account alice", terms)
	u.finish(phone, "reports --wallet @w --out @reports")
	sales := u.finish(till, "reports --wallet @w --out @reports")["reports"]
	u.require(paid == (sales == 1.0), "paid is %v, and the till has %v reports", paid, sales)
	owed := map[any]any{}
	for _, row := range u.finish(bank, "books --wallet @a/bank --out @books.csv %s/reports %s/reports", phone.root, till.root)["owed"].([]any) {
		owed[row.(object)["account"]] = row.(object)["amount"]
	}
	u.require(fmt.Sprint(owed) == map[bool]string{true: "map[alice:130 shop:370]", false: "map[alice:500]"}[paid], "paid is %v, and the bank owes %v", paid, owed)
	if paid {
		request := u.finish(phone, "request-pass --wallet @w %s", payment)["request"]
		u.scan(gate, terms, u.finish(bank, "grant-pass --wallet @a/bank --terms %s --amount 370 --group shop %s", terms, request)["pass"])
	}
}

// scan shows a pass three times. Only a gate that died may have used it up for nothing.
func (u *unlucky) scan(gate *frailDisk, terms string, pass any) {
	var codes []int
	for i := range 3 {
		code, _ := u.try(gate, i == 0, nil, "admit --terms %s --group shop --list @ %s", terms, pass)
		codes = append(codes, code)
	}
	u.require(slices.Contains([]string{"[0 3 3]", "[1 0 3]", "[-1 0 3]", "[-1 3 3]"}, fmt.Sprint(codes)), "three scans exit with %v", codes)
}

func TestWhatAVoucherCommandSaysIsWhatARestartFinds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		newDisk := frailDisks(u.path("disks"))
		u.up("--replicas 1 --round 1s")
		const together = 12
		for first, more := 1, true; more && !t.Failed(); first += together {
			var playing sync.WaitGroup
			var stories []*unlucky
			for at := first; at < first+together; at++ {
				for _, fault := range []diskFault{syncFails, killed, powerFails} {
					s := &unlucky{user: u, fault: fault, at: at}
					stories = append(stories, s)
					playing.Go(func() { s.guard(func() { s.story(newDisk) }) })
				}
			}
			playing.Wait()
			more = stories[len(stories)-1].struck
		}
	})
}
