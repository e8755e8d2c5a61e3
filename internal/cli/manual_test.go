package cli_test

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
)

const shellWord = `"[^"\n]*"|'[^'\n]*'|[^\s|&;<>#()"']+`

var (
	repository = os.DirFS("../..")
	fenced     = regexp.MustCompile("(?s)```(\\w*)\n(.*?)```")
	backquoted = regexp.MustCompile("`(palisade [^`]*)`")
	invocation = regexp.MustCompile(`(?m)(?:^|[ (/])palisade((?: +(?:` + shellWord + `))+)(>?)(?: +> *(\S+))?`)
	wordOfLine = regexp.MustCompile(shellWord)
)

// example is a call of the program in the manual.
type example struct {
	args []string
	// output is the file that it is redirected to, if any.
	output string
	// partial says that it ends in "...", or that a sentence mentions it. It may lack arguments, flags and its last flag's value.
	partial bool
}

func (e example) String() string { return strings.Join(e.args, " ") }

func examplesIn(script string) (all []example) {
	for _, call := range invocation.FindAllStringSubmatch(script, -1) {
		words := wordOfLine.FindAllString(call[1], -1)
		e := example{output: call[3], partial: words[len(words)-1] == "..."}
		if isDescriptor := call[2] != ""; e.partial || isDescriptor {
			words = words[:len(words)-1]
		}
		for _, word := range words {
			e.args = append(e.args, strings.Trim(word, `"'`))
		}
		all = append(all, e)
	}
	return all
}

// examplesOf returns the calls in a page's shell blocks, and those that its sentences mention.
func examplesOf(t *testing.T, page string) (shown, mentioned []example) {
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range fenced.FindAllStringSubmatch(string(text), -1) {
		if block[1] == "sh" || block[1] == "console" {
			shown = append(shown, examplesIn(block[2])...)
		}
	}
	for _, mention := range backquoted.FindAllStringSubmatch(string(text), -1) {
		mentioned = append(mentioned, examplesIn(mention[1]+" ...")...)
	}
	return shown, mentioned
}

// parse makes every check that comes before a command runs.
func (e example) parse() error {
	root := cli.New(daemon.AddCommands)
	cmd, _, err := root.Find(e.args)
	if err != nil {
		return err
	}
	cmd.RunE = func(*cobra.Command, []string) error { return nil }
	if e.partial {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if f.Annotations = nil; e.args[len(e.args)-1] == "--"+f.Name {
				e.args = e.args[:len(e.args)-1]
			}
		})
		if !cmd.HasSubCommands() {
			cmd.Args = cobra.ArbitraryArgs
		}
	}
	root.SetArgs(e.args)
	root.SetOut(io.Discard)
	return root.Execute()
}

func TestEveryCommandInTheManualParses(t *testing.T) {
	pages, err := fs.Glob(repository, "docs/*/*.md")
	if len(pages) == 0 {
		t.Fatal("the manual has no pages: ", err)
	}
	for _, page := range append(pages, "README.md", "docs/README.md", "docs/guarantees.md", "docs/known-issues.md") {
		for _, e := range slices.Concat(examplesOf(t, page)) {
			if err := e.parse(); err != nil {
				t.Errorf("%s: palisade %s: %v", page, e, err)
			}
		}
	}
}

func TestEveryCommandInTheTenantsGuideTakesJSON(t *testing.T) {
	shown, _ := examplesOf(t, "docs/start/tenant-guide.md")
	for _, e := range shown {
		e.args = append([]string{"-o", "json"}, e.args...)
		if err := e.parse(); err != nil {
			t.Errorf("palisade %s: %v", e, err)
		}
	}
}

func TestAWrongExampleDoesNotParse(t *testing.T) {
	for _, line := range []string{
		"palisade vm lsit ...", "palisade agent join --rak r1 ...", "palisade tenant create # acme", "palisade demo -t acme 2>/dev/null",
		"ssh a palisade status --wait soon | cat", "x=$(bin/palisade vm list --colour)",
	} {
		if found := examplesIn(line); len(found) != 1 || found[0].parse() == nil {
			t.Errorf("%s gives %v, and no error", line, found)
		}
	}
}

// These need no guest. The guides to deployment, operations and upgrades have machines of their own, in packaging/test.
func TestThePagesOnPolicyWorkAsWritten(t *testing.T) {
	forOperators := regexp.MustCompile(`^(pool|network|default-limits|tenant suspend|tenant resume) |quarantine |-t acme|--all|--default`)
	for page, needs := range map[string][]string{
		"start/tenant-guide":         nil,
		"tenants/blocks":             {"group create web"},
		"tenants/quarantine":         {"vm create web-1", "pool add 203.0.113.7/32 --floating", "floating take web-1"},
		"tenants/floating-addresses": {"vm create web-1 web-2 app-1"},
		"tenants/limits":             {"vm create db-1"},
		"operators/network":          nil,
		"tenants/usage":              nil,
	} {
		t.Run(page, func(t *testing.T) {
			examples, _ := examplesOf(t, "docs/"+page+".md")
			if len(examples) == 0 {
				t.Fatal("it has no examples")
			}
			_, operator, acme := setUp(t)
			t.Chdir(t.TempDir())
			write := func(file, text string) {
				if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			write("scanners.txt", "192.0.2.1\n")
			write("drop.txt", "192.0.2.2\n")
			for _, e := range append(examplesIn("palisade "+strings.Join(needs, "\npalisade ")), examples...) {
				who := acme
				if forOperators.MatchString(e.String()) {
					who = operator
				}
				out, errs, ok := who.run("", e.args...)
				if !ok {
					t.Fatalf("palisade %s\n%s%s", e, out, errs)
				}
				write(cmp.Or(e.output, os.DevNull), out)
			}
		})
	}
}
