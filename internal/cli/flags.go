package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// A flag that is given either has an effect or is refused. This file sees to that for every command.

// Annotations of a command.
const (
	// callsAPI marks those that Command makes.
	callsAPI = "calls-api"
	// onlyHelps marks those that only hold others.
	onlyHelps = "only-helps"
	// takesTenant overrides, as "yes" or "no", what the command's section says of --tenant.
	takesTenant = "takes-tenant"
	// WritesConfig marks one that takes --config though it calls no API.
	WritesConfig = "writes-config"
	// PrintsJSON marks one that takes --output though it needs no config.
	PrintsJSON = "prints-json"
)

// mayBeEmpty reports whether a flag's help gives "" a meaning. Elsewhere it is a script's unset variable.
func mayBeEmpty(f *pflag.Flag) bool {
	return strings.Contains(f.Usage, `""`) || f.Name == "description"
}

// guardFlags makes each flag of a command, and of those under it, refuse a value that would be lost.
func guardFlags(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		_, isList := f.Value.(pflag.SliceValue)
		_, isLabels := f.Value.(*labels)
		f.Value = &guarded{Value: f.Value, repeats: isList || isLabels,
			emptyOK: mayBeEmpty(f) || cmd.HasParent() && cmd.Annotations[callsAPI] == ""}
		if f.DefValue == "0s" || f.DefValue == "[]" {
			f.DefValue = "" // help knows these for zero only by the value's type
		}
	})
	for _, child := range cmd.Commands() {
		guardFlags(child)
	}
}

var wholeNumber = regexp.MustCompile(`^u?int\d*$`)

type guarded struct {
	pflag.Value
	repeats, emptyOK bool
	given            *string
}

func (g *guarded) Set(text string) error {
	switch {
	case blank(text) && !g.emptyOK:
		return errors.New("it is empty: give a value, or leave the flag out")
	case g.given != nil && *g.given != text && !g.repeats:
		return fmt.Errorf("it takes one value, and was already given %q", *g.given)
	}
	g.given = &text
	if wholeNumber.MatchString(g.Type()) { // pflag would read 010 as octal
		n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		if err != nil {
			return errors.New("give a whole number")
		}
		if n < 0 && strings.HasPrefix(g.Type(), "u") {
			return errors.New("it cannot be negative")
		}
		return g.Value.Set(strconv.FormatInt(n, 10))
	}
	return g.Value.Set(text)
}

// refuseSwitchValues keeps `--protect false` from turning the switch on, and taking its value for a name.
func refuseSwitchValues(cmd *cobra.Command, args []string) (err error) {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		args = args[:dash]
	}
	meanings := map[string]string{"true": "true", "false": "false", "off": "false"}
	for _, arg := range args {
		cmd.Flags().Visit(func(f *pflag.Flag) {
			if meant := meanings[strings.ToLower(arg)]; meant != "" && f.Value.Type() == "bool" {
				err = fmt.Errorf("a switch takes its value after an equals sign, as in --%s=%s; if %q is a name, put it last, after --", f.Name, meant, arg)
			}
		})
	}
	return err
}

// refuseIdleFlags refuses those of the root's flags that the command would not read.
func refuseIdleFlags(cmd *cobra.Command, _ []string) error {
	top := cmd
	for top.HasParent() && top.Parent().HasParent() {
		top = top.Parent()
	}
	api, tenant := cmd.Annotations[callsAPI] != "", top.GroupID == tenantSection
	if said, ok := cmd.Annotations[takesTenant]; ok {
		tenant = said == "yes"
	}
	if cmd.Annotations[onlyHelps] != "" || top.GroupID == "" { // help and completion are in no section
		return nil
	}
	if output(rootFlag(cmd, "output")) == outputCSV && cmd.Annotations[printsCSV] == "" {
		return fmt.Errorf("`%s` prints no CSV: use table or json", cmd.CommandPath())
	}
	reads := map[string]bool{"config": api || cmd.Annotations[WritesConfig] != "", "endpoint": api, "output": api || cmd.Annotations[PrintsJSON] != "", "tenant": api && tenant}
	for name, read := range reads {
		if !read && cmd.Root().PersistentFlags().Changed(name) {
			return fmt.Errorf("`%s` has no use for --%s: leave it out", cmd.CommandPath(), name)
		}
	}
	return nil
}

// labels is a flag that gathers "key=value", or "key" alone, from any number of values.
type labels []string

func (l *labels) Type() string   { return "label" }
func (l *labels) String() string { return strings.Join(*l, ",") }

// Set takes several labels with commas between them. The value of a label on its own may hold commas.
func (l *labels) Set(text string) error {
	if key, value, _ := strings.Cut(text, "="); !strings.Contains(key, ",") && !strings.Contains(value, "=") {
		if len(text) > 2 && text[0] == '"' && text[len(text)-1] == '"' { // quoted whole, as in a list
			text = text[1 : len(text)-1]
		}
		*l = append(*l, text)
		return nil
	}
	list, err := csv.NewReader(strings.NewReader(text)).Read()
	if slices.ContainsFunc(list, blank) {
		return errors.New("one of the labels is empty")
	}
	*l = append(*l, list...)
	return err
}

func blank(text string) bool { return strings.TrimSpace(text) == "" }

// values returns the labels for a VM, each of which needs a value and a key of its own.
func (l labels) values() (map[string]string, error) {
	values, seen := map[string]string{}, map[string]bool{}
	for _, label := range l {
		key, value, ok := strings.Cut(label, "=")
		switch {
		case !ok:
			return nil, fmt.Errorf("--label %q has no value: write key=value", label)
		case seen[fold.Text(key)]:
			return nil, fmt.Errorf("--label sets %q twice: a VM has one value for each key", key)
		}
		values[key], seen[fold.Text(key)] = value, true
	}
	return values, nil
}
