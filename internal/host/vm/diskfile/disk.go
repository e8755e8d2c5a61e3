package diskfile

import (
	"fmt"
	"os"
)

// Disk reads what a guest would. One goroutine may use it at a time.
type Disk struct{ top *layer }

// Open takes a disk's file, and the image that it lies on unless that is nil. Neither may change while the Disk is in use.
func Open(disk, image *os.File) (*Disk, error) {
	file, err := openQcow2(disk)
	if err != nil {
		return nil, fmt.Errorf("the disk: %w", err)
	}
	top := &layer{qcow2File: file}
	if image != nil {
		top.below, err = openImage(image)
		if err != nil {
			return nil, fmt.Errorf("the disk's image: %w", err)
		}
	}
	return &Disk{top}, nil
}

// Salvage has every later read give zeros for each block of data that gives an I/O error, and tell lost of it. The files' tables must still be readable.
func (d *Disk) Salvage(lost func(at, length int64)) { d.top.onLost = lost }

// Size is what a guest sees.
func (d *Disk) Size() int64 { return int64(d.top.Size) }

// eachStored visits the runs of a range for which the files hold bytes.
func (d *Disk) eachStored(at, length int64, visit func(at, length int64)) error {
	for end := at + length; at < end; {
		e, err := d.top.locate(uint64(at), uint64(end-at))
		if err != nil {
			return err
		}
		if e.in != nil {
			visit(at, int64(e.length))
		}
		at += int64(e.length)
	}
	return nil
}

// ReadData fills p, unless the files' tables show that there are only zeros.
func (d *Disk) ReadData(p []byte, at int64) (filled bool, _ error) {
	err := d.eachStored(at, int64(len(p)), func(int64, int64) { filled = true })
	if err != nil || !filled {
		return false, err
	}
	return true, d.top.read(p, uint64(at))
}
