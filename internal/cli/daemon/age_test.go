package daemon

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"github.com/palisade-cloud/palisade/internal/node/backup"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

func newAgeKey(t *testing.T) (private, public string) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	return key.String(), key.Recipient().String()
}

func fileWith(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnEncryptedSalvageOpensOnlyWithARecipientsKey(t *testing.T) {
	dir, path := survivor(t, 1, 2, 0, 2)
	plain, unread := backup.Read(path)
	want, unkeyed := signing.RootKeyOf(plain.Authority)
	first, firstPublic := newAgeKey(t)
	second, secondPublic := newAgeKey(t)
	foreign, _ := newAgeKey(t)
	said, _, err := salvage(dir, path, "--recipient", " "+firstPublic+"\n", "--recipient", fileWith(t, "# the safe\r\n  "+secondPublic+" # Kept by ops.\r\n"))
	file, unwritten := os.ReadFile(path)
	if err := errors.Join(unread, unkeyed, err, unwritten); err != nil || !strings.Contains(said, "It is encrypted") || bytes.Contains(file, []byte("ca.key")) {
		t.Fatalf("it said %q: %v", said, err)
	}
	if _, kept, err := salvage(dir, path); !kept || err == nil || !strings.Contains(err.Error(), "may be newer") {
		t.Errorf("a salvage over a backup that it cannot read: %v", err)
	}

	var armored strings.Builder
	text := armor.NewWriter(&armored)
	_, _ = text.Write(file)
	_ = text.Close()
	fromNotepad, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("# created: today\r\n" + second + " \r\n")
	altered := bytes.Clone(file)
	altered[len(altered)/2] ^= 1
	for name, c := range map[string]struct {
		file       string
		identities identityFlag
		refusal    string
	}{
		"the first key":     {path, identityFlag{fileWith(t, first)}, ""},
		"one of two keys":   {path, identityFlag{fileWith(t, foreign), fileWith(t, fromNotepad)}, ""},
		"standard input":    {path, identityFlag{"-"}, ""},
		"armor":             {fileWith(t, armored.String()), identityFlag{"-"}, ""},
		"no key":            {path, nil, "is encrypted, so name"},
		"another key":       {path, identityFlag{fileWith(t, foreign)}, "for another key"},
		"the public key":    {path, identityFlag{fileWith(t, firstPublic)}, "must hold private keys"},
		"a key of SSH":      {path, identityFlag{fileWith(t, "-----BEGIN OPENSSH PRIVATE KEY-----\n")}, "a key of SSH"},
		"the key itself":    {path, identityFlag{first}, "takes a file"},
		"an encrypted key":  {path, identityFlag{path}, "is encrypted itself"},
		"a missing key":     {path, identityFlag{path + ".key"}, "no such file"},
		"a file cut short":  {fileWith(t, string(file[:len(file)-1])), identityFlag{"-"}, "cut short or altered"},
		"an altered backup": {fileWith(t, string(altered)), identityFlag{"-"}, "cut short or altered"},
	} {
		cmd := new(cobra.Command)
		cmd.SetIn(strings.NewReader(first + "\n"))
		got, err := rootKey(cmd, c.file, c.identities)
		switch {
		case c.refusal == "" && (err != nil || got != want):
			t.Errorf("%s does not open it: %v", name, err)
		case c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), first)):
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

func TestABadRecipientIsNamedAndCostsNoBackup(t *testing.T) {
	dir, path := survivor(t, 1, 2, 0, 2)
	private, public := newAgeKey(t)
	hybrid, _ := age.GenerateHybridIdentity()
	for given, want := range map[string]string{
		"":                                     "is empty",
		private:                                "holds a private key",
		fileWith(t, "# a key\n"+private+"\n"):  "holds a private key",
		public[:len(public)-1]:                 "must hold public keys",
		"ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAA": "a key of SSH",
		fileWith(t, "-----BEGIN OPENSSH PRIVATE KEY-----\n"): "a key of SSH",
		strings.ToLower(private):                             "holds a private key",
		fileWith(t, ""):                                      "no recipients",
		"backup.pub":                                         "no such file",
		hybrid.Recipient().String():                          "incompatible",
	} {
		_, kept, err := salvage(dir, path, "--recipient", public, "--recipient", given)
		if !kept || err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), private) {
			t.Errorf("%.30q: got %v, want %q", given, err, want)
		}
	}
}
