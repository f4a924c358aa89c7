package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

func (u *user) awaitArchive(state string) {
	u.Helper()
	u.eventually("the archive to be "+state, func() bool { return u.run(0, "status NET")["archive"].(object)["state"] == state })
}

func TestArchiveMirrorAndExport(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --leaves 5000 --archive kept")
		u.mirrorsAndExports("kept")
	})
}

func TestArchiveMirrorAndExportOnS3(t *testing.T) {
	place := "s3://" + buckettest.Name + "/net?endpoint=" + buckettest.StartS3(t)
	u := &user{T: t, dir: t.TempDir()}
	u.up("--shards 2 --leaves 5000 --archive " + place)
	u.mirrorsAndExports(place)
}

func (u *user) mirrorsAndExports(place string) {
	var spent []object
	for i := range 6 {
		spent = append(spent, u.spend(0, i, 100+i, ""))
	}
	u.awaitArchive("current")
	status := u.run(0, "status NET")
	result := u.run(0, "mirror NET --archive %s --dir copy --to %v", place, status["round"])
	u.want(result, "round", status["round"], "root", status["root"], "leaves", 5006, "trusted_to", 0)

	served := u.start("mirror NET --archive %s --dir copy --listen 127.0.0.1:0", place).await("serving at ")
	mirror := "--gateway http://" + strings.TrimSpace(strings.TrimPrefix(served.Stdout.String(), "serving at "))
	before := time.Now()
	last := u.spend(0, 6, 106, "")
	dates := fmt.Sprint("--from ", before.Format(time.RFC3339Nano), " --to ", time.Now().Format(time.RFC3339Nano))
	u.eventually("the mirror to follow", func() bool {
		return u.run(0, "lookup NET %s --state-id %s", mirror, last["state_id"])["outcome"] == "spent"
	})
	u.want(u.run(0, "lookup NET %s --state-id %s", mirror, spent[0]["state_id"]), "payload", hash(100), "round", spent[0]["round"])
	if failure := u.run(1, "lookup NET %s --state-id %s --timeout 6s", mirror, hash(0)); !strings.Contains(fmt.Sprint(failure["error"]), "give a maximum age") {
		u.Fatalf("an unspent that nobody confirms gives %v", failure)
	}
	u.want(u.run(0, "lookup NET %s --state-id %s --max-age 30s", mirror, hash(0)), "outcome", "unspent")
	u.run(0, "consistency NET %s --from 1 --to %v", mirror, last["round"])
	u.run(0, "audit NET %s --from 0 --to %v", mirror, last["round"])
	u.want(u.spend(5, 7, 107, mirror+" --timeout 1s --new"), "outcome", "refused")
	u.want(u.spend(6, 7, 107, mirror+" --timeout 1s"), "outcome", "unknown") // a mirror sees no log

	export := u.start("export --dir copy --from %v --to %v", spent[5]["round"], last["round"])
	want := fmt.Sprintf(`{"state_id":"%s","payload":"%s","round":%v}`+"\n", last["state_id"], hash(106), last["round"])
	if export.wait() != 0 || export.Stdout.String() != want {
		u.Fatalf("a running mirror exports %q, want %q", &export.Stdout, want)
	}
	u.eventually("the mirror to pass the date", func() bool {
		export = u.start("export --dir copy %s", dates)
		return export.wait() == 0
	})
	if export.Stdout.String() != want {
		u.Fatalf("%s exports %q, want %q", dates, &export.Stdout, want)
	}
	u.want(u.run(0, "audit NET %s", dates), "inserted", 1)
	u.run(1, "export --dir copy --to 2999-01-01")
	u.run(2, "audit NET --from 2020-01-02 --to 2020-01-01")
	for _, from := range []string{"", "--from 0"} {
		all := u.start("export --dir copy %s --to %v", from, last["round"])
		if code := all.wait(); code != 0 || strings.Count(all.Stdout.String(), "\n") != 5007 {
			u.Fatalf("%s gives %d of 5007 leaves", all.line, strings.Count(all.Stdout.String(), "\n"))
		}
	}
	if served.interrupt() != 0 {
		u.Fatal("the mirror did not stop cleanly")
	}
	u.run(1, "init --dir second --archive %s", place)
}

func TestArchiveIsAddedToARunningNetwork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		first := u.spend(0, 1, 2, "")
		u.awaitArchive("none")
		u.run(2, "up --dir net --archive kept")
		u.run(0, "archive set --dir net --archive kept")
		u.awaitArchive("current")

		u.check(os.Rename(u.path("kept"), u.path("unmounted")))
		during := u.spend(0, 2, 3, "")
		u.awaitArchive("lagging")
		u.check(os.Rename(u.path("unmounted"), u.path("kept")))
		u.awaitArchive("current")
		u.want(u.run(0, "mirror NET --archive kept --dir copy --to %v", first["round"]), "leaves", 1)
		u.want(u.run(0, "mirror NET --archive kept --dir copy --to %v", during["round"]), "leaves", 2)

		u.run(0, "archive stop --dir net")
		u.awaitArchive("none")
	})
}
