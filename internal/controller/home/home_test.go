package home

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func founder(t *testing.T, address string) Founder {
	at, err := node.ParseAddresses(address)
	if err != nil {
		t.Fatal(err)
	}
	return Founder{filepath.Join(t.TempDir(), "controller"), ControllerSpec{Name: "ctl", Voter: true, Listen: at, Advertise: at}}
}

func discard(access.Access) error { return nil }

func open(t *testing.T, dir string) *Controller {
	t.Helper()
	c, err := OpenController(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestFoldersArePrivateAndHoldNoToken(t *testing.T) {
	f := founder(t, "127.0.0.1")
	var operator access.Access
	if err := Found(func(a access.Access) error { operator = a; return nil }, f); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(f.Dir, "*"))
	for _, path := range append(files, f.Dir) {
		info, _ := os.Stat(path)
		content, _ := os.ReadFile(path)
		if info.Mode().Perm()&0o077 != 0 || strings.Contains(string(content), operator.Token) {
			t.Errorf("%s has mode %v, or holds the token", path, info.Mode())
		}
	}
	c := open(t, f.Dir)
	first, second := c.Genesis().Genesis, c.Genesis().Genesis
	if first.OperatorToken != model.HashToken(operator.Token) {
		t.Error("the genesis does not admit the operator's token")
	}
	if first.Epoch == second.Epoch || first.Secret == second.Secret {
		t.Error("a cluster that lost every disk would begin the same epoch again")
	}
}

func TestOneProcessOwnsAFolder(t *testing.T) {
	f := founder(t, "127.0.0.1")
	_, err := OpenController(f.Dir)
	wantError(t, err, "palisade init")

	misnamed := f
	misnamed.Name = "ctl 1"
	wantError(t, Found(discard, misnamed), "a name starts with")

	refusal := errors.New("nowhere to keep the token")
	if err := Found(func(access.Access) error { return refusal }, f); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	if err := Found(discard, f); err != nil {
		t.Fatalf("a failed attempt blocks the next: %v", err)
	}
	wantError(t, Found(discard, f), "already set up")

	c := open(t, f.Dir)
	_, err = OpenController(f.Dir)
	wantError(t, err, "in use")
	c.Close()
	if err := os.RemoveAll(node.DataDir(f.Dir)); err != nil {
		t.Fatal(err)
	}
	if again := open(t, f.Dir); again.ID != c.ID {
		t.Error("the identity went with the data")
	}
}

func TestAFounderMustBeReachable(t *testing.T) {
	wantError(t, Found(discard, founder(t, "0.0.0.0")), "other machines")
}
