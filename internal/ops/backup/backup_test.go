package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/backup/feed"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

var check = inspecttest.Check

func quiet(string, float64) {}

// running stands for a replica's process. It is busy at first, and gives pages of a few leaves.
type running struct {
	*inspecttest.Replica
	asked int
	early int // answers that it gives before it has a round
	alter func([]proof.Leaf) []proof.Leaf
	lock  *pidfile.File
}

func (r *running) Head(context.Context) (feed.Head, error) {
	if r.early > 0 {
		r.early--
		return feed.Head{Last: 255}, nil
	}
	return feed.Head{Round: 250, Last: 255}, nil
}

func (r *running) Leaves(_ context.Context, _ uint64, start proof.Hash) (page []proof.Leaf, next proof.Hash, err error) {
	r.asked++
	if r.asked < 3 {
		return nil, start, feed.ErrBusy
	}
	err = r.Source.Scan(start[0], func(batch []proof.Leaf) error {
		page = append(page, batch...)
		return nil
	})
	page = slices.DeleteFunc(page, func(leaf proof.Leaf) bool { return leaf.ID.Compare(start) < 0 })
	const most = 5
	next = (proof.Hash{start[0] + 1})
	if len(page) > most {
		page, next = page[:most], page[most].ID
	}
	return r.alter(page), next, err
}

func start(t *testing.T) *running {
	t.Parallel()
	r := &running{Replica: inspecttest.New(t), alter: slices.Clone[[]proof.Leaf]}
	r.Store(r.Source.Scan)
	key, err := r.Key()
	check(t, err)
	server := httptest.NewServer(feed.Handler(key, r))
	t.Cleanup(server.Close)
	r.AdminListen = server.Listener.Addr().String()
	r.lock, err = pidfile.Acquire(r.Path(config.PIDFile))
	check(t, err)
	return r
}

func take(t *testing.T, f *config.Folder, keys bool) []byte {
	t.Helper()
	var out bytes.Buffer
	_, err := Take(t.Context(), f, &out, Options{Keys: keys, Progress: quiet})
	check(t, err)
	return out.Bytes()
}

func restore(t *testing.T, b []byte, dir string, replace bool) (Restored, error) {
	return Restore(t.Context(), bytes.NewReader(b), dir, replace, quiet)
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("want an error with %q, got %v", text, err)
	}
}

func TestKeysStayOutUnlessAsked(t *testing.T) {
	r := start(t)
	check(t, os.WriteFile(r.Path("notes.txt"), []byte("a PRIVATE KEY"), 0o600))
	for _, keys := range []bool{false, true} {
		b := take(t, r.Folder, keys)
		got, err := restore(t, b, filepath.Join(t.TempDir(), "new"), false)
		check(t, err)
		if bytes.Contains(b, []byte("PRIVATE KEY")) != keys || (len(got.MissingKeys) == 0) != keys || got.Round != 250 || got.Leaves != inspecttest.Leaves {
			t.Fatalf("with keys %v: %+v", keys, got)
		}
	}
}

func TestANodeThatIsReadyJustBeforeItsFirstRoundIsBackedUp(t *testing.T) {
	r := start(t)
	r.early = 2
	if got, err := restore(t, take(t, r.Folder, false), t.TempDir(), false); err != nil || got.Round != 250 {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestOnlyTheNodesKeyOpensTheFeed(t *testing.T) {
	r := start(t)
	_, err := feed.Client{Address: r.AdminListen, Key: config.NewKey()}.Head(t.Context())
	wantError(t, err, "with this node's key")
	response, err := http.Get("http://" + r.AdminListen + feed.Prefix + "leaves?round=1&start=0")
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden || r.asked > 0 {
		t.Fatal(response.Status)
	}
}

func TestWrongDataIsNeverBackedUp(t *testing.T) {
	r := start(t)
	name := filepath.Join(t.TempDir(), "backup")
	attempt := func(want string) {
		t.Helper()
		wantError(t, CreateFile(name, func(w io.Writer) error {
			_, err := Take(t.Context(), r.Folder, w, Options{Progress: quiet})
			return err
		}), want)
		if left, _ := os.ReadDir(filepath.Dir(name)); len(left) > 0 {
			t.Fatalf("left %v", left)
		}
	}
	r.alter = func(page []proof.Leaf) []proof.Leaf { return page[min(1, len(page)):] }
	attempt("was certified")
	inspecttest.Flip(t, r.Path("data/history/rounds"), 5000)
	attempt("history is damaged")
	check(t, r.lock.Release())
	attempt("the folder is damaged")
}

func TestARefusedRestoreChangesNothing(t *testing.T) {
	r := start(t)
	net := filepath.Dir(r.Dir)
	refuse := func(b []byte, dir string, replace bool, want string) {
		t.Helper()
		before := inspecttest.Digest(t, net)
		_, err := restore(t, b, filepath.Join(net, dir), replace)
		wantError(t, err, want)
		if inspecttest.Digest(t, net) != before {
			t.Fatalf("%v, but the folder changed", err)
		}
	}
	live := take(t, r.Folder, true)
	refuse(live, r.Name, true, "stop it first")
	check(t, r.lock.Release())
	refuse(live, r.Name, false, "--replace")
	refuse(live, "certifier-0", true, "is the folder of certifier-0")
	refuse(live, ".", true, "is not a node's folder")
	refuse(take(t, r.Folder, false), "aggregator-0-1", true, "is the folder of aggregator-0-1")
	foreign := inspecttest.New(t)
	foreign.Store(foreign.Source.Scan)
	refuse(take(t, foreign.Folder, false), r.Name, true, "the backup is of network")
	for _, dir := range []string{r.Name, "new"} {
		refuse(live[:len(live)-1], dir, true, "cut short")
		flipped := slices.Clone(live)
		flipped[len(live)-1000]++
		refuse(flipped, dir, true, "fails its checksum")
	}
	refuse(withLastLeafChanged(t, live), r.Name, true, "was certified")
}

// withLastLeafChanged alters a payload, and makes every checksum good again.
func withLastLeafChanged(t *testing.T, b []byte) []byte {
	r, err := newReader(bytes.NewReader(b))
	check(t, err)
	var out bytes.Buffer
	w := newWriter(&out, r.Manifest)
	for last := false; r.kind != kindEnd; check(t, r.advance()) {
		body := slices.Clone(r.body)
		if last {
			body[40]++
		}
		last = r.kind == kindSubtree && body[0] == 255
		w.put(r.kind, body)
	}
	check(t, w.finish())
	return out.Bytes()
}

func TestReplacingKeepsTheOldDataAndTheFoldersOwnFiles(t *testing.T) {
	r := start(t)
	b := take(t, r.Folder, true)
	check(t, r.lock.Release())
	elsewhere := filepath.Join(t.TempDir(), "disk")
	check(t, os.Rename(r.Path(config.DataDir), elsewhere))
	check(t, os.Symlink(elsewhere, r.Path(config.DataDir)))
	r.MemoryCap = 1 << 30
	check(t, config.WriteJSON(r.Path(config.ConfigFile), r.Config))

	got, err := restore(t, b, r.Dir, true)
	check(t, err)
	after, err := config.Load(r.Dir)
	check(t, err)
	target, err := os.Readlink(r.Path(config.DataDir))
	if err != nil || target != elsewhere || after.MemoryCap != 1<<30 || !config.Exists(filepath.Join(got.SetAside, "leaves/leaves.data")) {
		t.Fatalf("%+v, with data at %q and %+v: %v", got, target, after.Settings, err)
	}

	sibling := filepath.Join(filepath.Dir(r.Dir), "aggregator-0-2")
	check(t, os.Remove(filepath.Join(sibling, config.KeyFile)))
	got, err = restore(t, b, sibling, false)
	check(t, err)
	if got.Leaves != inspecttest.Leaves || len(got.MissingKeys) != 1 {
		t.Fatalf("another replica must get the leaves, and not the key: %+v", got)
	}
}

func TestABackupNeverReplacesAFile(t *testing.T) {
	name := filepath.Join(t.TempDir(), "backup")
	wantError(t, CreateFile(name, func(io.Writer) error { return os.WriteFile(name, []byte("mine"), 0o600) }), "never overwritten")
	wantError(t, CreateFile(name, func(io.Writer) error { return errors.New("began") }), "never overwritten")
	if data, _ := os.ReadFile(name); string(data) != "mine" {
		t.Fatalf("it now has %q", data)
	}
}
