package store

import (
	"errors"
	"os"
)

// runningFile is a second name of the layer while a guest runs on it.
const runningFile = "running"

// BeginRun notes that a QEMU has the disk. It writes nothing if that is noted already, so it does not wait for a store that hangs.
func (d *Disk) BeginRun() error {
	if d.InRun {
		return nil
	}
	return os.Link(d.Path(LayerFile), d.Path(runningFile))
}

// EndRun follows a guest's last write, and comes before the next boot. It raises the disk's generation, which exposes the copies that were taken until now.
func (d *Disk) EndRun() error {
	if d.listed {
		if err := d.Advance(); err != nil {
			return err
		}
	}
	d.InRun = false
	return errors.Join(os.RemoveAll(d.Path(runningFile)))
}
