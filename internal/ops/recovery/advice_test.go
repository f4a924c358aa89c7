package recovery

import (
	"strings"
	"testing"
)

func TestAWaitNamesTheCertifiersThatMayNeedTheWord(t *testing.T) {
	const plain, exact = "waiting for a certified round", "run `keelstone resume --last-state` on certifier-1"
	var said string
	say := func(what string) { said = what }
	if advising(say, []string{"certifier-0", "certifier-2"})(plain); !strings.HasSuffix(said, "resume --last-state` on certifier-0, certifier-2") {
		t.Errorf("beside two held certifiers, it says %q", said)
	}
	if advising(say, []string{"certifier-0"})(exact); said != exact {
		t.Errorf("it adds to exact advice: %q", said)
	}
	if advising(say, nil)(plain); said != plain {
		t.Errorf("with no certifier held, it says %q", said)
	}
}
