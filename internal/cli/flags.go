package cli

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

// tokenVariable holds an access token, which a flag would show to other users.
const tokenVariable = "KEELSTONE_TOKEN"

// require marks flags that a command cannot do without.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

type textual interface {
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}

// textValue is a flag for any type with a text form. Help shows no default for it.
type textValue struct{ textual }

func (v textValue) Set(s string) error { return v.UnmarshalText([]byte(s)) }
func (v textValue) Type() string       { return "value" }
func (v textValue) String() string {
	if reflect.ValueOf(v.textual).Elem().IsZero() {
		return ""
	}
	text, _ := v.MarshalText()
	return string(text)
}

func textFlag(cmd *cobra.Command, value textual, name, usage string) {
	cmd.Flags().Var(textValue{value}, name, usage)
}

// wholeNumber is an integer flag for which 010 is ten, where pflag reads octal.
type wholeNumber struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`^([+-]?)0+([0-9])`)

func (v wholeNumber) Set(s string) error {
	err := v.Value.Set(leadingZeros.ReplaceAllString(s, "$1$2"))
	switch {
	case errors.Is(err, strconv.ErrRange):
		return errors.New("it is out of range")
	case err != nil && strings.HasPrefix(s, "-"):
		return errors.New("it cannot be negative")
	case err != nil:
		return errors.New("want a whole number, in digits alone")
	}
	return nil
}

// readDecimal makes each integer flag of cmd and its subcommands a wholeNumber.
func readDecimal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(f.Value.Type(), "u"), "int") {
			f.Value = wholeNumber{f.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		readDecimal(sub)
	}
}

// networkFlags are the flags of every command that reads network.json.
type networkFlags struct {
	path    string
	options client.Options
	timeout *pflag.Flag
	patient bool // without --timeout, a list of requests waits for the token's rate however long that takes
}

// addFile adds --network alone, for a command that works offline.
func (f *networkFlags) addFile(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "network", "", "the network's public `file`, network.json")
	require(cmd, "network")
}

// add adds --network, --gateway, --token and --timeout.
func (f *networkFlags) add(cmd *cobra.Command) {
	f.addFile(cmd)
	cmd.Flags().StringArrayVar(&f.options.Gateways, "gateway", nil, "use this `URL` instead of the network file's gateways (may be repeated)")
	cmd.Flags().StringVar(&f.options.Token, "token", "", "access `token`, if the gateways ask for one (default $"+tokenVariable+")")
	cmd.Flags().DurationVar(&f.options.Timeout, "timeout", 0, "how long to keep trying, across gateways (default 15s, or three rounds if longer)")
	f.timeout = cmd.Flags().Lookup("timeout")
}

// file returns the network file's path. The flag may name its folder.
func (f *networkFlags) file() string {
	if info, err := os.Stat(f.path); err == nil && info.IsDir() {
		return filepath.Join(f.path, config.NetworkFile)
	}
	return f.path
}

func (f *networkFlags) load() (*proof.Network, error) {
	path := f.file()
	network, err := proof.LoadNetwork(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist; `keelstone init` and `keelstone up` write it", path)
	}
	return network, err
}

// connect loads the network file and returns a client for it.
func (f *networkFlags) connect() (*proof.Network, *client.Client, error) {
	if f.timeout.Changed && f.options.Timeout <= 0 {
		return nil, nil, usagef("--timeout must be more than zero")
	}
	network, err := f.load()
	if err != nil {
		return nil, nil, err
	}
	if !f.patient {
		f.options.Timeout = cmp.Or(f.options.Timeout, client.DefaultTimeout(network))
	}
	if f.options.Token == "" {
		f.options.Token = os.Getenv(tokenVariable)
	}
	c, err := client.New(network, f.options)
	return network, c, err
}

// minMemoryCap leaves an aggregator room to start.
const minMemoryCap = 64 << 20

// addSettings adds the flags that say how aggregators run.
func addSettings(cmd *cobra.Command, s *config.Settings) {
	textFlag(cmd, &s.CertifyDelay, "certify-delay", "hold back each certificate until this `duration` after its round closes")
	textFlag(cmd, &s.CertifyTimeout, "certify-timeout", "give up an attempt to certify after this `duration`, but no sooner than half of it after --certify-delay (default 4s)")
	textFlag(cmd, &s.MemoryCap, "memory-cap", "cap each aggregator at this `size`, such as 2GiB, page cache included (Linux)")
	textFlag(cmd, &s.LogLevel, "log-level", "the lowest `level` to log: debug, info, warn or error (default info)")
}

// overrides returns the settings of a command line that outranks config.json.
func overrides(cmd *cobra.Command, s config.Settings) config.Settings {
	given := cmd.Flags().Changed
	s.Zero = config.Zeros{
		CertifyDelay: given("certify-delay") && s.CertifyDelay == 0, CertifyTimeout: given("certify-timeout") && s.CertifyTimeout == 0,
		LogLevel: given("log-level") && s.LogLevel == 0,
	}
	return s
}

func checkSettings(cmd *cobra.Command, s config.Settings) error {
	if cmd.Flags().Changed("memory-cap") && s.MemoryCap < minMemoryCap {
		return usagef("--memory-cap must be at least %dMiB", minMemoryCap>>20)
	}
	return nil
}
