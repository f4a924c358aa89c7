package cli

import (
	"fmt"
	"os"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestARetiredKeyIsErasedOnceItsSuccessorsHaveCertified(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		sitting := u.firstCommittee()[3]
		u.run(0, "backup net/certifier-3 --with-keys --out early")
		u.run(0, "restore far/certifier-3 --from early")
		newcomer := u.beginReplacement()
		// far/ stands for the certifier's own machine, where it is started again and again.
		retired := fmt.Sprintf("net/retired/certifier-3-%x", sitting[:4])
		wantKeys := func(when string, kept bool) {
			t.Helper()
			if !kept {
				u.wantRefusal(config.ErrRetired.Error(), "node far/certifier-3")
			} else {
				node := u.start("node far/certifier-3")
				u.awaitShutOut("far/certifier-3")
				time.Sleep(3 * time.Second) // in which it asks whether it may erase its key
				node.interrupt()
			}
			for _, dir := range []string{retired, "far/certifier-3"} {
				if config.Exists(u.path(dir+"/"+config.KeyFile)) != kept {
					t.Fatalf("%s, %s has its key: %t", when, dir, !kept)
				}
			}
		}
		u.run(0, "roster publish --dir net")
		wantKeys("before the handover", true)

		u.seatNewcomer()
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", newcomer), "seated", true)
		wantKeys("after the handover", false)
		wantKeys("at a later start", false)

		// A backup brings the key back only until its node has heard from the others.
		u.check(os.RemoveAll(u.path("far")))
		u.run(0, "restore far/certifier-3 --from early")
		wantKeys("after a restore", false)
		for seat := range 7 {
			_, err := u.load(fmt.Sprint("net/certifier-", seat)).Key()
			u.check(err)
		}
	})
}

func TestAReplacementThatWasCalledOffCostsNoKeyAtALaterHandover(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		newcomer := u.beginReplacement()
		u.run(0, cancelSeat3)
		u.copyFile("newcomer", fmt.Sprintf("net/retired/certifier-3-%x/%s", newcomer[:4], config.KeyFile))
		u.awaitReady("certifier-3")
		other := u.keygen("other")
		u.run(0, "certifier approve --seat 6 --public-key %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-3 net/certifier-4", other)
		replace := u.start("certifier replace --dir net --seat 6 --public-key %s", other).await("five of the other")
		u.copyFile("other", "net/certifier-6/"+config.KeyFile)
		if replace.wait() != 0 {
			t.Fatal("the other replacement failed")
		}
		u.run(0, "roster publish --dir net")
		for _, dir := range []string{"net/certifier-3", fmt.Sprintf("net/retired/certifier-3-%x", newcomer[:4])} {
			if !config.Exists(u.path(dir + "/" + config.KeyFile)) {
				t.Errorf("%s has lost its key", dir)
			}
		}
	})
}
