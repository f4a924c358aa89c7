package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// manualCode matches a fenced block, an indented line or a span. Only a span has a group.
	manualCode = regexp.MustCompile("(?s:```.*?```)|(?m:^    [^-`\n]?[^`\n]*$)|`([^`\n]+)`")
	// ownCommand and toolCommand match up to where the shell would end the command.
	ownCommand  = regexp.MustCompile(`(?m)(?:^\s*(?:\$ )?|[;&|(] *|sudo (?:-u \w+ )?|-- |go run )(?:\S*/)?keelstone ([a-z-][^|;&#)\n]*)`)
	toolCommand = regexp.MustCompile(`go (run|test)\b[^|;&#\n]*? (\./[\w/-]*\w)([^|;&#\n]*)`)
	innerShell  = regexp.MustCompile(`\$\((?:[^k()][^()\n]*)\)|"[^"$\n]*"|'[^'\n]*'`)
	longFlag    = regexp.MustCompile(`(?:^|[\s\[])--([a-z][a-z0-9-]*)`)
	anyFlag     = regexp.MustCompile(`\s--?([a-z][a-z0-9-]*)`)
)

// Flags that the manual names alone, and that belong to programs from elsewhere.
var foreignFlags = []string{"cacert"}

// Folders of the project's other programs, whose flags the manual may name alone.
var tools = []string{"benchmarks/run", "test/faults", "test/known", "test/promises/check"}

func hasFlag(cmd *cobra.Command, name string) bool {
	return name == "help" || name == "version" && !cmd.HasParent() || cmd.Flag(name) != nil
}

// hasFlagBelow is for prose, which may leave out a command's last words.
func hasFlagBelow(cmd *cobra.Command, name string) bool {
	return hasFlag(cmd, name) || slices.ContainsFunc(cmd.Commands(), func(sub *cobra.Command) bool { return hasFlagBelow(sub, name) })
}

func toolHasFlag(folder, name string) bool {
	files, _ := filepath.Glob(filepath.Join("../..", folder, "*.*")) // the pattern is sound
	return slices.ContainsFunc(files, func(file string) bool {
		source, _ := os.ReadFile(file) // a folder has no flags
		return strings.Contains(string(source), `"`+name+`"`) || strings.Contains(string(source), `"--`+name+`"`)
	})
}

// commandMistakes checks the words that follow "keelstone". A whole command must also have its required flags.
func commandMistakes(root *cobra.Command, line string, whole bool) (mistakes []string) {
	cmd, words := root, strings.Fields(line)
	for len(words) > 0 && cmd.HasSubCommands() && words[0] == strings.ToLower(words[0]) && !strings.ContainsAny(words[0][:1], "-.$") {
		i := slices.IndexFunc(cmd.Commands(), func(sub *cobra.Command) bool { return sub.Name() == words[0] })
		if i < 0 {
			return []string{fmt.Sprintf("%s has no command %s", cmd.CommandPath(), words[0])}
		}
		cmd, words = cmd.Commands()[i], words[1:]
	}
	var given []string
	for _, flag := range longFlag.FindAllStringSubmatch(line, -1) {
		if given = append(given, flag[1]); !hasFlag(cmd, flag[1]) && (whole || !hasFlagBelow(cmd, flag[1])) {
			mistakes = append(mistakes, fmt.Sprintf("%s has no --%s", cmd.CommandPath(), flag[1]))
		}
	}
	if whole && !slices.Contains(given, "help") && !strings.Contains(line, "...") && !strings.Contains(line, " $") {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Annotations[cobra.BashCompOneRequiredFlag] != nil && !slices.Contains(given, flag.Name) {
				mistakes = append(mistakes, fmt.Sprintf("%s needs --%s", cmd.CommandPath(), flag.Name))
			}
		})
	}
	return mistakes
}

// spanMistakes checks a span that leaves out the program's name, such as `resume --last-state` or `--force`.
func spanMistakes(root *cobra.Command, span string) []string {
	first, _, _ := strings.Cut(span, " ")
	flag := longFlag.FindStringSubmatch(span)
	switch {
	case flag == nil:
	case slices.ContainsFunc(root.Commands(), func(cmd *cobra.Command) bool { return cmd.Name() == first }):
		return commandMistakes(root, span, false)
	case strings.HasPrefix(span, "--") && !hasFlagBelow(root, flag[1]) && !slices.Contains(foreignFlags, flag[1]) &&
		!slices.ContainsFunc(tools, func(folder string) bool { return toolHasFlag(folder, flag[1]) }):
		return []string{"no command has --" + flag[1]}
	}
	return nil
}

func toolMistakes(verb, folder, arguments string) (mistakes []string) {
	if _, err := os.Stat(filepath.Join("../..", folder)); err != nil {
		return []string{"there is no " + folder}
	}
	for _, flag := range anyFlag.FindAllStringSubmatch(arguments, -1) {
		if verb == "run" && folder != "./cmd/keelstone" && flag[1] != "help" && !toolHasFlag(folder, flag[1]) {
			mistakes = append(mistakes, fmt.Sprintf("%s has no flag %s", folder, flag[1]))
		}
	}
	return mistakes
}

// pageMistakes checks all the code on a page, and says how many commands of this program it met.
func pageMistakes(page string) (mistakes []string, commands int) {
	root := newRoot()
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	for _, match := range manualCode.FindAllStringSubmatch(strings.ReplaceAll(page, "\\\n", " "), -1) {
		code, span := match[0], match[1]
		if strings.HasPrefix(code, "```text") { // what a command prints
			continue
		}
		if span != "" {
			code = span
			mistakes = append(mistakes, spanMistakes(root, span)...)
		}
		code = innerShell.ReplaceAllString(code, "VALUE")
		for _, command := range ownCommand.FindAllStringSubmatch(code, -1) {
			mistakes = append(mistakes, commandMistakes(root, command[1], span == "")...)
			commands++
		}
		for _, command := range toolCommand.FindAllStringSubmatch(code, -1) {
			mistakes = append(mistakes, toolMistakes(command[1], command[2], command[3])...)
		}
	}
	return mistakes, commands
}

func TestEveryCommandAndFlagInTheManualExists(t *testing.T) {
	total := 0
	for _, pattern := range []string{"README.md", "CHANGELOG.md", "docs/*.md", "docs/*/*.md", "examples/*.md", "sdk/*/*.md"} {
		pages, _ := filepath.Glob("../../" + pattern) // the patterns are sound
		for _, page := range pages {
			text, err := os.ReadFile(page)
			if err != nil {
				t.Fatal(err)
			}
			mistakes, commands := pageMistakes(string(text))
			for _, mistake := range mistakes {
				t.Errorf("%s: %s", strings.TrimPrefix(page, "../../"), mistake)
			}
			total += commands
		}
	}
	if total < 100 {
		t.Errorf("only %d commands were found", total)
	}
}

func TestMistakesInAPagesCommandsAreFound(t *testing.T) {
	for page, want := range map[string]string{
		"```sh\nkeelstone status --network n | grep --count x\n```":           "",
		"Run `keelstone status`, `token --dir net` or `--require all`.":       "",
		"```sh\nsudo keelstone token add --dir $(pwd) \\\n    --bogus x\n```": "keelstone token add has no --bogus",
		"```sh\nK=$(keelstone keygen --out k --bogus)\n```":                   "keelstone keygen has no --bogus",
		"    true && keelstone status\n":                                      "keelstone status needs --network",
		"Run `keelstone token bogus`.":                                        "keelstone token has no command bogus",
		"Run `resume --cancel`.":                                              "keelstone resume has no --cancel",
		"Give `--bogus 1`.":                                                   "no command has --bogus",
		"`go run ./test/faults --bogus`":                                      "./test/faults has no flag bogus",
		"`go test -v ./bogus`":                                                "there is no ./bogus",
	} {
		if mistakes, _ := pageMistakes(page); strings.Join(mistakes, "; ") != want {
			t.Errorf("%q: got %q, want %q", page, mistakes, want)
		}
	}
}
