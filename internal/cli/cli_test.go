package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"golang.org/x/text/encoding"
	utf "golang.org/x/text/encoding/unicode"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// user runs commands with one config file.
type user struct {
	t      *testing.T
	config string
}

func setUp(t *testing.T) (c *apitest.Cluster, operator, tenant user) {
	for _, name := range []string{"PALISADE_TOKEN", "PALISADE_TENANT", "PALISADE_ENDPOINT"} {
		t.Setenv(name, "")
	}
	c = apitest.Start(t)
	operator, tenant = user{t, filepath.Join(t.TempDir(), "operator.json")}, user{t, filepath.Join(t.TempDir(), "acme.json")}
	if err := c.Access.Save(operator.config); err != nil {
		t.Fatal(err)
	}
	operator.sees("tenant create acme --vms 10", `vms +0 +10`)
	operator.sees("token create ci -t acme --save "+tenant.config, "PALISADE_CONFIG=")
	return c, operator, tenant
}

// run returns standard output, and standard error with the command's error after it.
func (u user) run(input string, args ...string) (string, string, bool) {
	out, errs, err := u.execute(input, args...)
	if err != nil {
		errs += err.Error()
	}
	return out, errs, err == nil
}

func (u user) execute(input string, args ...string) (string, string, error) {
	var out, errs strings.Builder
	root := cli.New()
	root.SetIn(strings.NewReader(input))
	root.SetOut(&out)
	root.SetErr(&errs)
	root.SetArgs(append([]string{"--config", u.config}, args...))
	err := root.ExecuteContext(u.t.Context())
	return out.String(), errs.String(), err
}

func (u user) sees(command, pattern string) string {
	u.t.Helper()
	out, errs, ok := u.run("", strings.Fields(command)...)
	if !ok || !regexp.MustCompile("(?s)"+pattern).MatchString(out) {
		u.t.Fatalf("palisade %s\n%s%s\nwant %s", command, out, errs, pattern)
	}
	return out
}

func (u user) fails(command, pattern string) {
	u.t.Helper()
	if out, errs, ok := u.run("", strings.Fields(command)...); ok || !regexp.MustCompile("(?s)"+pattern).MatchString(errs) {
		u.t.Fatalf("palisade %s\n%s%s\nwant it to fail with %s", command, out, errs, pattern)
	}
}

func TestATenantsDay(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("group create web ingress tcp/80 from 0.0.0.0/0 egress any to 0.0.0.0/0", `g-\w+\nversion \d+ enforced in`)
	acme.sees("group create db", "enforced")
	acme.sees("vm create web --count 2 -g web -l tier=front", `10\.64\.0\.\d+\n.*10\.64\.0\.\d+\n`)
	acme.sees("vm create db-1 -g db --cpus 4", "enforced")
	acme.sees("vm list -l tier=front", `^NAME[^\n]*\nweb-1 [^\n]*running[^\n]*\nweb-2 [^\n]*\n$`)
	acme.sees("explain web-1 db-1 tcp/5432", `^denied.*no rule of db-1's groups`)

	ruleID := strings.Fields(acme.sees("rule add db ingress tcp/5432 from web ingress icmp from web", `^r-\w+\nr-`))[1]
	acme.sees("explain web-1 db-1 tcp/5432", `^allowed`)
	acme.sees("rule replace db ingress tcp/5432 from web ingress tcp/5432-5433 from web", "enforced")
	acme.sees("rule remove db "+ruleID, "enforced")
	acme.sees("rule list db", `^ID +RULE\nr-\w+ +ingress tcp/5432-5433 from web\n$`)

	acme.sees("member remove web web-2", "enforced")
	acme.sees("member list web", `^NAME[^\n]*\nweb-1 [^\n]*\n$`)
	acme.sees("vm stop db-1", "enforced")
	acme.sees("vm update db-1 --memory 2048 -l a=b --name store", "enforced")
	acme.sees("vm show store", `stopped.*4 CPUs, 2048 MiB.*a=b`)
	acme.sees("audit", `ci +[^\n]*create group web`)

	var vms []client.VM
	if err := json.Unmarshal([]byte(acme.sees("vm list -o json", "")), &vms); err != nil || len(vms) != 3 {
		t.Errorf("the JSON holds %d VMs: %v", len(vms), err)
	}
	acme.sees("api get v1/whoami", `"role": "tenant"`)
}

func TestLabelsMatchInAnyLetterCase(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create a -l Tier=Front,Env=test", "enforced")
	if out, errs, _ := acme.run("", "vm", "list", "-l", "tier = front", "--state", " Running"); !strings.Contains(out, "Tier=Front") {
		t.Errorf("the filter finds %s%s", out, errs)
	}
	acme.sees("vm list -l tier=back", `^NAME[^\n]*\n$`)
	acme.sees("vm update a -l tier=back --remove-label ENV", "enforced")
	acme.sees("vm show a", `labels +tier=back\n`)
}

func TestUpdatesAtOnceLoseNoLabel(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create a", "enforced")
	var updates sync.WaitGroup
	for _, key := range strings.Split("abcdefgh", "") {
		updates.Go(func() {
			if _, errs, ok := acme.run("", "vm", "update", "a", "-l", key+"=1"); !ok {
				t.Error(errs)
			}
		})
	}
	updates.Wait()
	acme.sees("vm show a", "a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1")
}

func TestAnOperatorsDay(t *testing.T) {
	c, operator, acme := setUp(t)
	c.RunGuests("host-1", "host-2")
	operator.sees("status", `^healthy.*3 held`)
	operator.sees("pool add 10.65.0.0/24", "enforced")
	operator.sees("pool list", `10.65.0.0/24 +256 +true`)
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("AB", 32), "registered")
	acme.sees("image list", `debian +(ab)+ +-\n`)
	operator.sees("vm create a --image debian --host host-1 -t acme", "enforced")
	operator.sees("host drain host-1", "enforced")
	operator.sees("host list", `host-1 [^\n]*cordoned`)
	operator.sees("tenant quota acme --vms 1", `vms +1 +1`)
	acme.fails("vm create b", `quota_exceeded, request \w+`)
	operator.fails("tenant delete acme", "--with-vms")
	operator.sees("tenant delete acme --with-vms", "enforced")
	acme.fails("vm list", "revoked")
}

func TestMistakesAreNamed(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.fails("vm list", "--tenant")
	operator.fails("api get v1/tenants/self", `name or id instead of .{1,2}self`)
	operator.fails("token create -t acme --save "+operator.config, "exists")
	acme.fails("vm lst", "unknown command")
	acme.fails("vm delete", "usage: palisade vm delete VM")
	acme.fails("vm list -o yaml", "table or json")
	acme.fails("rule add default ingress tcp/22 from 10.0.0.1/8", "10.0.0.1/32")
	acme.fails("vm create 10.64.0.1", "taken for an address")
	acme.fails("vm create a --cpus 0", "--cpus must be at least 1")
	acme.fails("token create --ttl 0", "more than zero")
	acme.fails("wait 99999", "^no change has the version 99999")
	acme.fails("host list", "forbidden")
	user{t, filepath.Join(t.TempDir(), "none")}.fails("vm list", "PALISADE_CONFIG")
	t.Setenv("PALISADE_TOKEN", "pal_WRONG")
	operator.fails("status", "unauthorized")
}

func TestAWaitShowsProgressAndCanBeResumed(t *testing.T) {
	c, operator, acme := setUp(t)
	acme.sees("vm create a", "enforced")
	c.Set(apitest.Faults{HostsSilent: true})
	version := strings.Fields(acme.sees("vm delete a --no-wait", "committed, not yet enforced"))[1]
	operator.fails("wait --timeout 3s "+version, `version \d+: 2 of 3 hosts; host-1 loses its lease in 3.1 s\n.*stopped waiting`)
	// A change that alters nothing waits for that one, and so for the same host.
	operator.fails("rule add default egress any to 0.0.0.0/0 -t acme --timeout 3s", `2 of 3 hosts; host-1 loses its lease`)
	operator.fails("status", "not healthy")
	c.Set(apitest.Faults{})
	acme.sees("wait "+version, "version "+version+" enforced")
}

func TestApplyReadsFilesAsEditorsSaveThem(t *testing.T) {
	_, _, acme := setUp(t)
	const policy = "groups:\r\n  web:\r\n    description: café\r\n    rules:\r\n      - ingress tcp/443 from 0.0.0.0/0\r\n"
	path := filepath.Join(t.TempDir(), "policy.yaml")
	save := func(form encoding.Encoding, text string) {
		if err := os.WriteFile(path, apitest.Must(form.NewEncoder().Bytes([]byte(text))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save(utf.UTF8BOM, policy)
	etag := regexp.MustCompile(`--if-match \d+`).FindString(acme.sees("apply --dry-run -f "+path, `create +web\nopen +web +ingress tcp/443`))
	acme.sees("apply -f "+path+" "+etag, "enforced")
	save(utf.UTF16(utf.LittleEndian, utf.UseBOM), policy)
	acme.sees("apply --dry-run -f "+path, "already matches")
	if out, errs, _ := acme.run(acme.sees("export", "café"), "apply", "--dry-run", "-f", "-"); !strings.Contains(out, "already matches") {
		t.Errorf("the export gives %s%s", out, errs)
	}
	acme.sees("group create 007 --description true", "enforced")
	if out, errs, _ := acme.run(acme.sees("export -o json", `"007": \{`), "apply", "--dry-run", "-f", "-"); !strings.Contains(out, "already matches") {
		t.Errorf("the JSON export gives %s%s", out, errs)
	}
	save(utf.UTF8, policy+"      - ingress tcp/80 from nobody\r\n")
	acme.fails("apply -f "+path, "policy.yaml: line 6: ")
	save(utf.UTF8, "groups: {}")
	acme.fails("apply -f "+path+" "+etag, "precondition_failed")
	acme.fails("apply --dry-run -f "+path+" "+etag, "would refuse")
	save(encoding.Nop, strings.Replace(policy, "é", "\xe9", 1))
	acme.fails("apply -f "+path, "line 3 is not UTF-8")
}

func TestUsersTextCannotDriveTheTerminal(t *testing.T) {
	c, _, acme := setUp(t)
	c.Set(apitest.Faults{Console: "boot\r\n\x1b]0;title\a\u009b2J\rdone\u202e\n"})
	acme.sees("vm create a -l note=x\u202ey", "enforced")
	acme.sees("group create g --description x\u202ey\U000e0041", "enforced")
	acme.sees("vm console-log a", `^boot\n\\x1b\]0;title`)
	for _, command := range []string{"vm console-log a", "vm list", "vm show a", "group list", "export", "vm show \x1b[2J", "api GET /v1/tenants/self/vms"} {
		for _, format := range []string{"table", "json"} {
			out, errs, _ := acme.run("", append(strings.Fields(command), "-o", format)...)
			if out+errs == "" || strings.ContainsFunc(out+errs, func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }) {
				t.Errorf("%q as %s printed %q", command, format, out+errs)
			}
		}
	}
	if out, errs, _ := acme.run(acme.sees("export", ""), "apply", "--dry-run", "-f", "-"); !strings.Contains(out, "already matches") {
		t.Errorf("escaping changed the export: %s%s", out, errs)
	}
}

func TestSizesAndLifetimesTakeUnits(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("vm create a --memory 2G", "enforced")
	acme.sees("vm show a", "2048 MiB")
	acme.sees("vm stop a", "enforced")
	for text, want := range map[string]string{"1.5gb": "1536", "768M": "768", "1GiB": "1024", "640": "640"} {
		acme.sees("vm update a --memory "+text, "enforced")
		acme.sees("vm show a", " "+want+" MiB")
	}
	operator.sees("tenant quota acme --memory 1T", `memory +\d+ +1048576 +MiB`)
	for _, text := range []string{"lots", "100K", "1.5", "-1G", "1e30G"} {
		acme.fails("vm create b --memory "+text, "such as 512, 512M or 8G")
	}
	for text, want := range map[string]time.Duration{"30d": 720 * time.Hour, "1D12h": 36 * time.Hour, "1.5h": 90 * time.Minute} {
		var token client.Token
		before := time.Now().Add(-time.Second)
		if err := json.Unmarshal([]byte(acme.sees("token create -o json --ttl "+text, "expires")), &token); err != nil {
			t.Fatal(err)
		}
		if made := token.Expires.Add(-want); made.Before(before) || made.After(time.Now().Add(time.Second)) {
			t.Errorf("--ttl %s lasts until %v", text, token.Expires)
		}
	}
	acme.fails("token create --ttl 30", "such as 90m, 12h or 30d")
}
