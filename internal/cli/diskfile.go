package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/docker/go-units"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

func diskExport() *cobra.Command {
	var kept, salvage bool
	cmd := Command("export VM FILE", "Save the disk of a stopped VM as one qcow2 file; - is standard output", func(s *Session, args []string) error {
		var length int64
		export, exportKept, caveat := s.Tenant.ExportDisk, s.Client.ExportKeptDisk, ""
		if salvage {
			export, exportKept, caveat = s.Tenant.SalvageDisk, s.Client.SalvageKeptDisk, ", with zeros for any block that its host could not read"
		}
		err := WriteWhole(s.Command, args[1], func(file io.Writer) error {
			to := meteredFile{file, newMeter(s, "exporting", "", 0)}
			defer func() { to.meter.end(); length = to.meter.done }()
			if kept {
				if err := s.checkDisksOfTenant(args[0]); err != nil {
					return err
				}
				return exportKept(s.Context(), client.DiskID(args[0]), to)
			}
			return export(s.Context(), client.VMID(args[0]), to)
		})
		if _, ofDownload := errors.AsType[*client.Error](err); ofDownload && length > 0 && !salvage {
			return fmt.Errorf("%w; if it always ends there, its host may be unable to read a part of the disk, and --salvage saves the rest", err)
		}
		if err != nil || args[1] == "-" {
			return err
		}
		return s.Print(map[string]any{"file": args[1], "bytes": length}, func(t Table) {
			t.Line("wrote %s, %s%s", args[1], units.BytesSize(float64(length)), caveat)
		})
	})
	cmd.Flags().BoolVar(&kept, "kept", false, "in place of a VM, give the id of a kept disk (operators only)")
	cmd.Flags().BoolVar(&salvage, "salvage", false, "write zeros for the blocks that the host cannot read, and do not fail")
	return cmd
}

type meteredFile struct {
	file  io.Writer
	meter *meter
}

func (f meteredFile) Expect(length int64) { f.meter.total = length }

func (f meteredFile) Write(p []byte) (int, error) { return io.MultiWriter(f.file, f.meter).Write(p) }

// WriteWhole replaces a file only once the new one is whole and synced, so a failed export never costs the one before.
// Anything but a plain file, such as a pipe, is written in place.
func WriteWhole(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		if out, ok := cmd.OutOrStdout().(*os.File); ok && term.IsTerminal(int(out.Fd())) {
			return errors.New("standard output is a terminal: give a file, or a pipe")
		}
		return write(cmd.OutOrStdout())
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		special, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(special), special.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.Dir(filepath.Dir(path))
}

func diskImport() *cobra.Command {
	var kept bool
	var layerOn client.ImageID
	cmd := copyCommand("import VM FILE", "Replace the disk of a stopped or failed VM with the one in a file; - is standard input", func(s *Session, args []string) error {
		vm := client.VMID(args[0])
		if kept {
			return s.writeWatchingMoves("", func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
				return s.Tenant.ImportKeptDisk(ctx, vm, client.DiskID(args[1]), opts...)
			})
		}
		file, length, err := openDiskFile(s, args[1])
		if err != nil {
			return err
		}
		defer file.Close()
		err = s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			sent := newMeter(s, "uploading", "the host is checking and converting the file", length)
			defer sent.end()
			return s.Tenant.ImportDisk(ctx, vm, client.DiskImport{File: io.TeeReader(file, sent), LayerOn: layerOn}, opts...)
		})
		if err == nil {
			mentionReplaced(s, vm)
		}
		return err
	})
	cmd.Long = cmd.Short + ".\n\nThe file is qcow2, raw, VMDK, VHD, VHDX or VDI, and may be packed with gzip, xz, zstd, bzip2, tar or zip.\n" +
		"The VM's old disk is deleted once the new one is whole. It is kept if the file could be only the layer of a disk."
	cmd.Flags().BoolVar(&kept, "kept", false, "in place of a file, give the id of a kept disk to copy")
	cmd.Flags().StringVar((*string)(&layerOn), "layer-on", "", "for a disk.qcow2 that was copied out of a host's folder: the `IMAGE` that it was made on")
	cmd.MarkFlagsMutuallyExclusive("kept", "layer-on")
	return cmd
}

// mentionReplaced follows an import, which has succeeded even if the disks cannot be listed.
func mentionReplaced(s *Session, vm client.VMID) {
	for d, err := range s.Tenant.Disks(s.Context()) {
		if err == nil && d.Replaced && (d.VM == vm || fold.Text(d.VMName) == fold.Text(string(vm))) {
			s.PrintErrf("note: the VM's former disk is kept, and counts against the quota; once the guest is seen to be whole, run `palisade disk delete %s`\n", d.ID)
		}
	}
}

// openDiskFile returns a length of zero for a stream.
func openDiskFile(s *Session, path string) (_ io.ReadCloser, length int64, _ error) {
	if path == "-" {
		return io.NopCloser(s.InOrStdin()), 0, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if info.IsDir() {
		return nil, 0, fmt.Errorf("%s is a folder: give the file that holds the disk", path)
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}
