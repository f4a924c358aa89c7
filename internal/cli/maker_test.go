package cli

import (
	"strings"
	"testing"
)

func TestAMakersDevicesSpendUntilTheyAreRevoked(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --replicas 1")
		first, second := u.run(0, "keygen --out first.key")["public_key"], u.run(0, "keygen --out second.key")["public_key"]
		u.run(2, "maker add --dir net acme beef")
		u.run(0, "maker add --dir net acme %s --device-quota 7", first)
		u.run(1, "maker add --dir net other %s", first)
		u.want(u.run(0, "maker list --dir net")["makers"].([]any)[0].(object), "name", "acme", "device_quota", 7)
		u.up("")
		phone := u.run(0, "maker mint NET --key first.key phone")["token"].(string)
		later := u.run(0, "maker mint NET --key second.key phone")["token"].(string)
		u.spend(5, 1, 1, "--new")
		u.spend(5, 1, 1, "--new --token "+later)
		u.spend(0, 1, 1, "--token "+phone)

		await := func(what, token string, admitted bool) {
			u.eventually(what, func() bool {
				return (u.start("lookup NET --state-id %s --timeout 2s --token %s", hash(9), token).wait() == 0) == admitted
			})
		}
		u.run(0, "maker revoke --dir net acme phone")
		await("the device to be revoked", phone, false)
		u.run(0, "maker revoke --dir net acme phone --undo")
		u.run(0, "maker keys --dir net acme %s", second)
		await("the new key", later, true)
		await("the old key to end", phone, false)
		u.run(0, "maker remove --dir net acme")
		await("the maker to be removed", later, false)
	})
}

func TestAMakersKeyInPEMIsRefusedByName(t *testing.T) {
	var said strings.Builder
	code := run(t.Context(), []string{"maker", "add", "--dir", t.TempDir(), "acme", "-----BEGIN PUBLIC KEY-----"}, &said, &said)
	if code != exitUsage || !strings.Contains(said.String(), "not as PEM") {
		t.Errorf("it exited with %d, and said %s", code, &said)
	}
}
