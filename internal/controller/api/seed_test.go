package api_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func publicKey(n int) string {
	return "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIA" + strings.Repeat(string(rune('A'+n)), 42)
}

func packed(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write([]byte(text)))
	must(0, w.Close())
	return base64.StdEncoding.EncodeToString(out.Bytes())
}

func TestAVMsSeedIsCheckedAndCanBeCompared(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	for want, spec := range map[string]client.VMSpec{
		"private key":         {SSHKeys: []string{"PuTTY-User-Key-File-3: ssh-ed25519", "Private-Lines: 1", "AAAA"}},
		"line 2 of the SSH":   {SSHKeys: []string{publicKey(0), "ssh-ed25519 AAAA"}},
		"cut short":           {UserData: packed("#cloud-config\n")[:24]},
		"unpacks to over 256": {UserData: packed(strings.Repeat("x", 1<<20))},
	} {
		refusal(t, errOf(acme.CreateVM(ctx, spec)), client.CodeInvalid, want)
	}
	var many []client.Edit
	for n := range 200 {
		many = append(many, client.Edit{CreateVM: &client.VMSpec{UserData: packed(fmt.Sprint(n, strings.Repeat("x", 250<<10)))}})
	}
	// Under the race detector, unpacking that much takes longer than the Go client waits for a sign of life.
	body := must(json.Marshal(client.ChangeRequest{Edits: many}))
	got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/changes/check", string(body))
	if got.err.Code != client.CodeInvalid || !strings.Contains(got.err.Message, "at most 32 MiB") {
		t.Errorf("got %s", got.body)
	}

	must(acme.CreateVM(ctx, client.VMSpec{Name: "b", SSHKeys: []string{publicKey(0) + " me\r\n" + publicKey(1) + "\r\n"}, UserData: packed("#cloud-config\n")}))
	same := client.Seed{SSHKeys: []string{publicKey(1), publicKey(0)}, UserData: "#cloud-config\n"}
	held := *must(acme.SeedDigests(ctx, "b"))
	if got := *must(acme.Digest(ctx, same)); got != held {
		t.Errorf("the same seed has %v, and the VM %v", got, held)
	}
	for what, other := range map[string]*client.SeedDigests{
		"another seed":   must(acme.Digest(ctx, client.Seed{SSHKeys: []string{publicKey(0)}, UserData: "other"})),
		"another tenant": must(c.NewTenant("other").Digest(ctx, same)),
		"no seed":        must(acme.SeedDigests(ctx, "a")),
	} {
		if other.SSHKeys == held.SSHKeys || other.UserData == held.UserData {
			t.Errorf("%s has the VM's digest", what)
		}
	}
}

func TestACheckRefusesWhatTheChangeWouldAndChangesNothing(t *testing.T) {
	_, acme := withVM(t)
	ctx := t.Context()
	for _, spec := range []client.VMSpec{{Name: "a"}, {Name: "a b"}, {Image: "none"}, {CPUs: 1 << 19}, {Groups: []client.GroupID{"none"}}, {SSHKeys: []string{"x"}}} {
		edits := []client.Edit{{StopVM: "a"}, {CreateVM: &spec}}
		checked, made := acme.Check(ctx, edits), errOf(acme.Change(ctx, edits))
		if made == nil || checked == nil || checked.Error() != made.Error() {
			t.Errorf("%+v: the check gave %v, and the change %v", spec, checked, made)
		}
	}
	before := must(acme.VM(ctx, "a"))
	if err := acme.Check(ctx, []client.Edit{{DeleteVM: "a"}, {CreateVM: &client.VMSpec{Name: "a"}}}); err != nil || must(acme.VM(ctx, "a")).ID != before.ID {
		t.Errorf("checking a replacement gave %v, or made it", err)
	}
}
