package signing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func TestEveryCopyOfTheAuthorityGivesOneKey(t *testing.T) {
	var texts []string
	for range 2 {
		authority, err := pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		restored, _ := pki.LoadAuthority(authority.CertificatePEM(), authority.KeyPEM())
		root, _ := RootKeyOf(authority)
		if again, err := RootKeyOf(restored); err != nil || again != root {
			t.Fatalf("a copy gives another key: %v", err)
		}
		texts = append(texts, root.Text())
	}
	if texts[0] == texts[1] {
		t.Error("two clusters have one key")
	}
}

func TestAKeyIsReadAsTypedAndRefusedIfMistyped(t *testing.T) {
	root := RootKey{Key{1, 2, 3}}
	text := root.Text()
	if got, err := ParseRootKey(" " + strings.ToUpper(text[:40]) + "\r\n" + text[40:] + "\n"); err != nil || got != root {
		t.Errorf("it is not read: %v", err)
	}
	for _, wrong := range []string{"", text[:len(text)-1], strings.Replace(text, "0102", "0201", 1), text + "00"} {
		if _, err := ParseRootKey(wrong); err == nil {
			t.Errorf("%q is read", wrong)
		}
	}
}

// A change here would lock every stored snapshot. The values are from `openssl kdf`.
func TestKeysAreDerivedAsEver(t *testing.T) {
	keys := RootKey{}.For(KeyRequest{Series: vm.Series{Tenant: 7, First: 1}, Writer: 12})
	if got := fmt.Sprintf("%x %x", keys.Tables[:8], keys.Chunks[:8]); got != "018aea74e283039d 7995a9b1273c4b5a" {
		t.Error(got)
	}
}
