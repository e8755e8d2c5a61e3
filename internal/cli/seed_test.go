package cli_test

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"
)

func TestKeysAndUserDataAreTakenAsPeopleKeepThem(t *testing.T) {
	_, _, acme := setUp(t)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if _, err := w.Write([]byte("#cloud-config\n")); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	const rfc4716 = "---- BEGIN SSH2 PUBLIC KEY ----\nAAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA\n---- END SSH2 PUBLIC KEY ----\n"
	for _, c := range []struct{ name, flag, file, refusal string }{
		{"a", "--user-data", packed.String(), ""},
		{"b", "--ssh-key", rfc4716, ""},
		{"c", "--ssh-key", "PuTTY-User-Key-File-3: ssh-ed25519\n", "-: that is a private key"},
		{"d", "--ssh-key", "\n", "is empty"},
	} {
		_, errs, ok := acme.run(c.file, "vm", "create", c.name, c.flag, "-")
		if ok != (c.refusal == "") || !strings.Contains(errs, c.refusal) {
			t.Errorf("%s %q: %s", c.flag, c.file, errs)
		}
	}
}
