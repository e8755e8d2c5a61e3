package cli_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/signin/signintest"
)

func savedAs(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// login runs the command, and has a browser act on the address that it prints. It returns what the command then says.
func (u user) login(flags string, browser func(page string, keyboard io.Writer)) string {
	typed, keyboard := io.Pipe()
	defer keyboard.Close()
	screen, shown := io.Pipe()
	root := cli.New()
	root.SetIn(typed)
	root.SetOut(shown)
	root.SetErr(shown)
	root.SetArgs(strings.Fields("login --no-browser --port 0 --config " + u.config + " " + flags))
	go func() { shown.CloseWithError(root.ExecuteContext(u.t.Context())) }()
	var said strings.Builder
	lines := bufio.NewScanner(screen)
	for lines.Scan() {
		if said.WriteString(lines.Text() + "\n"); strings.HasPrefix(lines.Text(), "https://") {
			browser(lines.Text(), keyboard)
		}
	}
	if lines.Err() != nil {
		said.WriteString(lines.Err().Error())
	}
	return said.String()
}

func TestPeopleAndJobsSignInAtARealProvider(t *testing.T) {
	p := signintest.Start(t)
	c, operator, _ := setUp(t)
	provider := " --issuer " + p.URL + " --issuer-ca " + savedAs(t, "issuer.pem", p.CA)
	operator.fails("sign-in add devs --client-id palisade --claim groups=dev"+provider, "--tenant or --operator")
	operator.fails("sign-in add devs -t acme --client-id palisade --claim groups"+provider, "a name and a value")
	operator.fails("sign-in add devs -t acme --client-id palisade"+provider, "at least one claim")
	operator.sees("sign-in add devs -t acme --claim groups=ops --scope groups --ttl 8h --client-id confidential --client-secret-file "+savedAs(t, "secret", signintest.ClientSecret+"\r\n")+provider, "palisade login devs")
	operator.sees("sign-in add ci -t acme --allow snapshot --client-id palisade --claim sub=repo:acme/*"+provider, "added")
	operator.sees("sign-in list", `ci .* tasks snapshot +1h.*\ndevs .* 8h.* confidential +groups=ops`)
	operator.fails("login devs", "only copy of a token")

	person, job := user{t, filepath.Join(t.TempDir(), "new", "config.json")}, user{t, filepath.Join(t.TempDir(), "job.json")}
	cluster := " --endpoint " + c.HTTP.URL + " --ca " + savedAs(t, "ca.pem", c.Access.CA)
	person.fails("login devs", "--endpoint")
	person.fails("login dev"+cluster+" --port 0", `no sign-in rule "dev"`)
	comeBack := func(account string) func(string, io.Writer) {
		return func(page string, _ io.Writer) {
			back := apitest.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, p.Visit(page, account).String(), nil))
			apitest.Must(http.DefaultClient.Do(back)).Body.Close() //nolint:bodyclose // It is closed.
		}
	}
	for account, want := range map[string]string{"bob": "does not admit", "mallory": "there is no such account"} {
		if said := person.login("devs"+cluster, comeBack(account)); !strings.Contains(said, want) {
			t.Errorf("to %s it says %s", account, said)
		}
	}
	if said := person.login("devs"+cluster, comeBack("alice")); !strings.Contains(said, "signed in as alice@example.com") {
		t.Fatal(said)
	}
	person.sees("group create web", "enforced")
	person.sees("audit", "alice@example.com +create group web")
	person.sees("logout", "signed out")
	person.fails("vm list", "run `palisade login`")
	said := person.login("", func(page string, keyboard io.Writer) {
		typed := "http://127.0.0.1/callback?state=old&code=x\n\n " + p.Visit(page, "alice").String() + " \r\n"
		go io.WriteString(keyboard, typed) //nolint:errcheck // The command's answer tells.
	})
	if !strings.Contains(said, "Still waiting") || !strings.Contains(said, "signed in as") {
		t.Fatal(said)
	}

	idToken := p.IDToken("palisade", signintest.Job)
	job.fails("login ci --id-token "+idToken+cluster, "not the token itself")
	job.sees("login ci --id-token "+savedAs(t, "jwt", idToken+"\n")+cluster, "signed in as repo:acme/infra")
	job.fails("login --id-token "+savedAs(t, "jwt", idToken), "has been used")
	job.sees("vm list", "")
	operator.sees("sign-in remove devs", `(?s)revoked \S+ devs.*alice@example.com`)
	person.fails("vm list", "run `palisade login`")
	operator.fails("logout", "does not come from")
}
