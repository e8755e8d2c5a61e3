package home

import (
	"os"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/disktest/drive"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

func TestAControllersMarksOutlastAPowerCut(t *testing.T) {
	d := drive.New(t)
	open := func() *Controller {
		folder, err := node.LockFolder(d.Dir)
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Close()
		return &Controller{Folder: folder}
	}
	if err := os.Mkdir(open().DataDir(), 0o700); err != nil || fsync.Dir(d.Dir) != nil {
		t.Fatal("the data folder cannot be made: ", err)
	}
	why := open().MarkBehind(7)
	d.Reboot()
	if err := open().CheckNotBehind(); err == nil || !strings.Contains(err.Error(), why.Error()) {
		t.Errorf("the controller had stopped since %v, and now it says %v", why, err)
	}
	err := open().SaveDoubt(9)
	d.Reboot()
	if v, _ := open().Doubt(); v != 9 || err != nil {
		t.Errorf("its doubt of version 9 is of version %d: %v", v, err)
	}
}
