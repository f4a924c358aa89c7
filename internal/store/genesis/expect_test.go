package genesis

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestColumnsThatShiftAfterTheExpectedSpendAreRefused(t *testing.T) {
	line := func(hashes ...int) string {
		text := expand("<o>")
		for _, hash := range hashes {
			text += fmt.Sprintf(",a%063x", hash)
		}
		return text
	}
	const chained = "owner,previous,source,payload,next"
	for _, c := range []struct {
		list  []string
		spend string
		taken bool
	}{
		{[]string{chained, line(1, 2, 3, 4), line(6, 7, 8, 9)}, line(2, 3), false},
		{[]string{chained, line(1, 2, 3, 4), line(6, 7, 8, 9)}, line(6, 7), false},
		{[]string{chained, line(1, 2, 3, 4), line(5, 6, 7, 8)}, line(6, 7), true},
		{[]string{"owner,source,payload", line(2, 3), line(6, 7)}, line(2, 3), true},
	} {
		list, expect := filepath.Join(t.TempDir(), "list.csv"), Expectation{States: 2}
		must(t, os.WriteFile(list, []byte(strings.Join(c.list, "\n")+"\n"), 0o600))
		must(t, expect.Spend.UnmarshalText([]byte(c.spend)))
		if _, err := Import(list, list+".share", ImportOptions{Expect: &expect}); (err == nil) != c.taken {
			t.Errorf("%v with the spend %s: %v", c.list, c.spend, err)
		}
	}
}
