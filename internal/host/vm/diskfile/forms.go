package diskfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

// A format is the name of one of QEMU's drivers. It is always spelt out to qemu-img, which so never probes a file.
type format string

const (
	qcow2 format = "qcow2"
	raw   format = "raw"
	vmdk  format = "vmdk"
	vhd   format = "vpc"
	vhdx  format = "vhdx"
	vdi   format = "vdi"
)

// headBytes reaches the furthest signature, which is a Btrfs file system's.
const headBytes = 65 << 10

// A signature is bytes by which a kind of file is known.
type signature struct {
	at    int
	magic string
}

func (s signature) in(head []byte) bool {
	return len(head) >= s.at && bytes.HasPrefix(head[s.at:], []byte(s.magic))
}

var (
	qcow2Signature = signature{0, qcow2Magic}
	vhdSignature   = signature{0, "conectix"}
	bootSector     = signature{510, "\x55\xaa"}
)

const (
	adviceConvert = "convert it with qemu-img convert -O qcow2"
	adviceUnpack  = "unpack it first"
	adviceDisk    = "a VM boots from a whole disk, such as a distribution's cloud image"
)

// otherForms are files that people bring in place of a disk. They are told apart only so that the refusal can name them.
var otherForms = []struct {
	signature
	name, advice string
}{
	{signature{0, "7z\xbc\xaf\x27\x1c"}, "a 7-Zip archive", adviceUnpack},
	{signature{0, "Rar!\x1a\x07"}, "a RAR archive", adviceUnpack},
	{signature{0, "\x04\x22\x4d\x18"}, "compressed with LZ4", adviceUnpack},
	{signature{0, "LZIP"}, "compressed with lzip", adviceUnpack},
	{signature{0, "\x89LZO"}, "compressed with lzop", adviceUnpack},
	{signature{0, "\x5d\x00\x00"}, "compressed with LZMA", adviceUnpack},
	{signature{0, "\x1f\x9d"}, "compressed with compress", adviceUnpack},
	{signature{0, "VMA\x00"}, "a Proxmox backup", adviceUnpack},
	{signature{0, "QED\x00"}, "a QED disk", adviceConvert},
	{signature{0, "Withou"}, "a Parallels disk", adviceConvert},
	{signature{0, "COWD"}, "a VMDK snapshot", adviceConvert},
	{signature{0, "# Disk DescriptorFile"}, "a VMDK descriptor, which names other files", adviceConvert},
	{signature{0, "LUKS\xba\xbe"}, "encrypted with LUKS", adviceDisk},
	{signature{0, "hsqs"}, "a SquashFS file system", adviceDisk},
	{signature{0, "XFSB"}, "a bare XFS file system", adviceDisk},
	{signature{0x438, "\x53\xef"}, "a bare ext4 file system", adviceDisk},
	{signature{0x10040, "_BHRfS_M"}, "a bare Btrfs file system", adviceDisk},
	{signature{0x8001, "CD001"}, "an ISO image of a CD", adviceDisk},
	{signature{0, "version https://git-lfs"}, "a Git LFS pointer", adviceDisk},
	{signature{0, "<"}, "a web page or other markup", adviceDisk},
}

func unsupported(name, advice string) error { return fmt.Errorf("the file is %s: %s", name, advice) }

func readAt(file *os.File, offset int64, n int) ([]byte, error) {
	p := make([]byte, n)
	n, err := file.ReadAt(p, max(offset, 0))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return p[:n], err
}

// identify tells a file's format. It refuses one that names another file before qemu-img could open that.
func identify(file *os.File, length int64) (format, error) {
	head, errHead := readAt(file, 0, sectorBytes)
	tail, errTail := readAt(file, length-sectorBytes, sectorBytes)
	switch err := errors.Join(errHead, errTail); {
	case err != nil:
		return "", err
	case length == 0:
		return "", errors.New("the file is empty")
	case qcow2Signature.in(head):
		return qcow2, nil
	case signature{0, "KDMV"}.in(head):
		return vmdk, checkVMDK(file, head)
	case signature{0, "vhdxfile"}.in(head):
		return vhdx, checkVHDX(length)
	case signature{64, "\x7f\x10\xda\xbe"}.in(head):
		return vdi, nil
	case vhdSignature.in(head):
		return vhd, checkVHD(tail)
	case vhdSignature.in(tail):
		return vhd, checkVHD(tail)
	}
	return raw, nil
}

// checkVMDK refuses a header with no capacity. QEMU reads such a file as a list of the files that hold its data.
// It also refuses one of those files: only a whole disk has a descriptor within it.
func checkVMDK(file *os.File, head []byte) error {
	const capacityAt, descriptorAt, descriptorBytes = 12, 28, 20 * sectorBytes
	if len(head) < sectorBytes {
		return ErrCutShort
	}
	if binary.LittleEndian.Uint64(head[capacityAt:]) == 0 {
		return errNamesFile
	}
	descriptor, err := readAt(file, int64(binary.LittleEndian.Uint32(head[descriptorAt:]))*sectorBytes, descriptorBytes)
	if err == nil && !bytes.Contains(descriptor, []byte("createType")) {
		return unsupported("one extent of a VMDK that is split into several files", "give qemu-img convert -O qcow2 the descriptor that names them all")
	}
	return err
}

// checkVHD refuses a differencing disk, which QEMU would read as if its parent were all zeros.
func checkVHD(footer []byte) error {
	const typeAt, differencing = 60, 4
	if len(footer) < sectorBytes || !vhdSignature.in(footer) {
		return ErrCutShort
	}
	if binary.BigEndian.Uint32(footer[typeAt:]) == differencing {
		return errNamesFile
	}
	return nil
}

// checkVHDX adds to QEMU's own check, which counts in sectors. All of the format's parts are whole mebibytes.
func checkVHDX(length int64) error {
	if length%(1<<20) != 0 {
		return ErrCutShort
	}
	return nil
}

// checkRaw keeps any file at all from passing as a raw disk, which has no header. A BIOS boots only a disk with a boot sector.
func checkRaw(file *os.File, length int64) error {
	head, err := readAt(file, 0, headBytes)
	if err != nil {
		return err
	}
	if bootSector.in(head) {
		if length%sectorBytes != 0 || sectorsClaimed(head) > uint64(length)/sectorBytes {
			return ErrCutShort
		}
		return nil
	}
	for _, form := range otherForms {
		if form.in(head) {
			return unsupported(form.name, form.advice)
		}
	}
	return errors.New("the file is not a disk in qcow2, VMDK, VHD, VHDX or VDI format, nor a raw disk with a boot sector")
}

// headOfDisk returns the start and the size of the disk in a qcow2 file.
func headOfDisk(file *os.File) (head []byte, size uint64, _ error) {
	disk, err := openImage(file)
	if err != nil {
		return nil, 0, err
	}
	head = make([]byte, headBytes)
	return head, disk.Size, disk.read(head, 0)
}

// checkHoldsPartitions is for a disk that has been converted. It does not rest on how qemu-img reads a format's size.
func checkHoldsPartitions(file *os.File) error {
	head, size, err := headOfDisk(file)
	if err == nil && bootSector.in(head) && sectorsClaimed(head) > size/sectorBytes {
		return fmt.Errorf("%w: its disk has %d sectors, and its partitions need %d; if the disk was always so, %s", ErrCutShort, size/sectorBytes, sectorsClaimed(head), adviceConvert)
	}
	return err
}

// checkBoots looks at the disk in a qcow2 file as a BIOS would. Images for UEFI or for other processors have a partition table, and no code before it.
func checkBoots(file *os.File) error {
	head, _, err := headOfDisk(file)
	if err != nil {
		return err
	}
	const bootCodeBytes = 440
	switch {
	case !bootSector.in(head):
		for _, form := range otherForms {
			if form.in(head) {
				return fmt.Errorf("the disk in the file is %s: %s", form.name, adviceDisk)
			}
		}
		return fmt.Errorf("the disk in the file has no boot sector: %s", adviceDisk)
	case bytes.Equal(head[:bootCodeBytes], zeroBlock[:bootCodeBytes]):
		return errors.New("the disk in the file has no boot code for a BIOS, so it may be for UEFI or for another processor: use an amd64 image that boots by BIOS")
	}
	return nil
}

// sectorsClaimed is how long a raw disk must be, going by its partition table, or by the FAT file system that fills it.
func sectorsClaimed(head []byte) (sectors uint64) {
	le := binary.LittleEndian
	const backupHeaderAt = sectorBytes + 32
	switch {
	case signature{sectorBytes, "EFI PART"}.in(head) && len(head) >= 2*sectorBytes:
		return le.Uint64(head[backupHeaderAt:]) + 1
	case signature{54, "FAT1"}.in(head), signature{82, "FAT32"}.in(head):
		const shortCountAt, longCountAt = 19, 32
		return max(uint64(le.Uint16(head[shortCountAt:])), uint64(le.Uint32(head[longCountAt:])))
	}
	const tableAt, entryBytes, active = 446, 16, 0x80
	for i := range 4 {
		entry := head[tableAt+i*entryBytes:]
		if entry[0]&^active != 0 {
			return 0 // These bytes are boot code, not a partition table.
		}
		if kind := entry[4]; kind != 0 {
			sectors = max(sectors, uint64(le.Uint32(entry[8:]))+uint64(le.Uint32(entry[12:])))
		}
	}
	return sectors
}
