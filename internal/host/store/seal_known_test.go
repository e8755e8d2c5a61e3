package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func TestKnownARemountWithNoAgentMakesASealedStoreReadOnly(t *testing.T) {
	_, home, _ := strings.Cut(disktest.Mount(t, "mount -t tmpfs tmpfs $1 && mount -t tmpfs tmpfs /run"), "/root")
	shell(t, home, "mkdir qemu; mount -t tmpfs tmpfs qemu")
	place := filepath.Join(home, "qemu")
	_, err := Create(place)
	must(t, err)
	must(t, Seal(place))
	shell(t, home, "mount -o remount,size=3g qemu || true")
	s, err := OpenSealed(place)
	if err == nil {
		err = os.WriteFile(filepath.Join(s.dir, "probe"), nil, 0o600)
	}
	t.Log(err)
	known.Issue(t, errors.Is(err, unix.EROFS))
}
