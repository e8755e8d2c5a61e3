package daemon

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

func TestSalvageKeepsABetterBackup(t *testing.T) {
	for begun, want := range map[bool]string{false: "holds no state", true: "holds version 2"} {
		dir, path := t.TempDir(), filepath.Join(t.TempDir(), "palisade.backup")
		at, _ := node.ParseAddresses("127.0.0.1")
		err := home.Found(func(access.Access) error { return nil }, home.Founder{Dir: dir, ControllerSpec: home.ControllerSpec{Name: "ctl", Voter: true, Listen: at, Advertise: at}})
		c, unopened := home.OpenController(dir)
		if err := errors.Join(err, unopened); err != nil {
			t.Fatal(err)
		}
		survivor, newer := state.New(), state.New()
		if begun {
			survivor.Apply(c.Genesis())
		}
		newer.Apply(c.Genesis())
		newer.Apply(c.Genesis())
		var good bytes.Buffer
		if err := errors.Join(
			backup.Write(&good, c.CA, time.Now(), newer.Snapshot(), func(io.Writer) error { return nil }), os.WriteFile(path, good.Bytes(), 0o600),
			consensus.Seed(c.DataDir(), c.Cluster.String(), survivor.Snapshot()), c.Close(),
		); err != nil {
			t.Fatal(err)
		}
		cmd := salvageCommand()
		cmd.SetArgs([]string{"--dir", dir, path})
		cmd.SilenceErrors, cmd.SilenceUsage = true, true
		err = cmd.Execute()
		if kept, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), want) || !bytes.Equal(kept, good.Bytes()) {
			t.Errorf("got %v, want an error with %q and the file as it was", err, want)
		}
	}
}
