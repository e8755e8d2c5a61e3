package settings

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestWriteFileFollowsALinkAndRefusesAPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("volume", 0o700), os.Symlink("volume/file", "link"), syscall.Mkfifo("pipe", 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"made", "replaced"} {
		err := WriteFile("link", []byte(text))
		if got, _ := os.ReadFile("volume/file"); err != nil || string(got) != text {
			t.Errorf("the link's target has %q, want %q: %v", got, text, err)
		}
	}
	if WriteFile("pipe", nil) == nil {
		t.Error("a pipe was replaced")
	}
}
