package backup

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func TestOnlyAWholeBackupIsRead(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	state := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state)
	write := func(failure error) []byte {
		var file bytes.Buffer
		err := Write(&file, authority, time.Now(), Doubts{}, func(w io.Writer) error {
			_, err := w.Write(state)
			return errors.Join(err, failure)
		}, func(io.Writer) error { return nil }, func(io.Writer) error { return nil })
		if !errors.Is(err, failure) {
			t.Fatalf("Write = %v, want %v", err, failure)
		}
		return file.Bytes()
	}
	read := func(file []byte) (*Backup, error) {
		path := filepath.Join(t.TempDir(), "backup")
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		return Read(path)
	}

	whole := write(nil)
	if b, err := read(whole); err != nil || !bytes.Equal(b.State, state) || !bytes.Equal(b.Authority.KeyPEM(), authority.KeyPEM()) {
		t.Fatalf("a whole backup did not read back: %v", err)
	}
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for name, file := range map[string][]byte{
		"empty":           nil,
		"cut short":       whole[:len(whole)-10],
		"one bit flipped": flipped,
		"snapshot failed": write(io.ErrClosedPipe),
	} {
		if _, err := read(file); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
