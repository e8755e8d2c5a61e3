package access

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var sample = Access{Endpoints: []string{"192.0.2.1:7443"}, CA: "-----BEGIN CERTIFICATE-----\n", Token: "pal_SECRET"}

func TestJoinTokenAsPeopleSaveIt(t *testing.T) {
	token := sample.JoinToken()
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(token + "\r\n")
	for name, text := range map[string]string{
		"clean": token, "padded": "  " + token + "\r\n\r\n", "BOM": "\ufeff" + token, "UTF-16": utf16,
		"wrapped": token[:40] + "\n  " + token[40:],
	} {
		if got, err := ReadJoinToken(strings.NewReader(text)); err != nil || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
	for text, want := range map[string]string{"": "not a join token", sample.Token: "not a join token", token[:len(token)-8]: "cut short"} {
		_, err := ReadJoinToken(strings.NewReader(text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), sample.Token) {
			t.Errorf("%q: %v, want %q and no secret", text, err, want)
		}
	}
}

func TestFileIsPrivateAndStrict(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := sample.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("mode %v, %v", info.Mode(), err)
	}
	saved, _ := os.ReadFile(path)
	load := func(text string) (Access, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(path)
	}
	if got, err := load("\ufeff" + strings.ReplaceAll(string(saved), "\n", "\r\n")); err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("as Notepad saves it: %+v, %v", got, err)
	}
	for _, tc := range [][3]string{{`"token"`, `"tokne"`, "tokne"}, {`"format": 1`, `"format": 2`, "format 2"}} {
		if _, err := load(strings.Replace(string(saved), tc[0], tc[1], 1)); err == nil || !strings.Contains(err.Error(), tc[2]) {
			t.Errorf("%s: %v", tc[1], err)
		}
	}
}
