package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// What root reads ends up in a backup, in a signature, or in a file of that user's.
func TestRootReadsNothingOfItsOwnThroughAUsersLink(t *testing.T) {
	for path, arguments := range map[string]string{
		"gateway-0/node.key":    "backup net/gateway-0 --with-keys --out backup",
		"certifier-0/data":      "backup net/certifier-0 --out backup",
		"certifier-3/node.key":  "checker approve net/certifier-3 net/checker-3-0",
		"operator/config.json":  "token add --dir net shop",
		"operator/network.json": "token add --dir net shop",
		"operator/roster.json":  "token add --dir net shop",
	} {
		t.Run(path, func(t *testing.T) {
			u := newRootUser(t)
			u.run(0, "init --dir net --replicas 1 --checkers 1")
			link := u.path("net/" + path)
			u.check(os.Rename(link, u.path("roots")))
			u.check(os.Symlink(u.path("roots"), link))
			u.giveAll("net", nobody)
			if said := fmt.Sprint(u.run(exitError, "%s", arguments)); !strings.Contains(said, "so root does not") {
				t.Error("it failed for another reason:", said)
			}
		})
	}
}
