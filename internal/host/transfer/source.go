package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/host/vm/images"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// description is what the target of a copy must know of the disk.
type description struct {
	Standalone bool
	// Image is the checksum of the image beneath it, if that is known.
	Image string
	// BaseVerified says that its base is still as this host's cache verified it.
	BaseVerified bool
	// BaseLost says that it has no base any more, so that it would boot on any copy of its image.
	BaseLost bool
	// Rescue is nil unless its folder holds a whole rescue disk.
	Rescue *rescueDescription
}

// find refuses a disk that must not boot, since a copy of it would.
func (s *Service) find(request bulk.DiskRequest) (*store.Disk, error) {
	if s.spec(request.Disk).ID == 0 {
		return nil, bulk.Refuse(http.StatusServiceUnavailable, "its host has yet to hear of the disk, or lacks its store")
	}
	d, err := s.Store.Find(request.Disk)
	switch {
	case errors.Is(err, store.ErrAbsent):
		return nil, bulk.Refuse(http.StatusUnprocessableEntity, "%v", err)
	case err != nil:
		return nil, err
	case d.Blank:
		return nil, bulk.Refuse(bulk.StatusNeverMade, "%v", vm.NeverMade)
	case d.Damage != "":
		return nil, bulk.Refuse(http.StatusUnprocessableEntity, "the disk is unusable: %s", d.Damage)
	case d.Generation < request.Generation || d.IsOld() && s.spec(request.Disk).State != vm.DiskKept || d.Superseded(new(s.spec(request.Disk))):
		return nil, bulk.Refuse(http.StatusUnprocessableEntity, "its host has only an old copy of the disk")
	}
	return d, nil
}

func (s *Service) describe(x *exchange, request bulk.DiskRequest) error {
	d, err := s.find(request)
	if err != nil {
		return err
	}
	base, err := os.Stat(d.Path(store.BaseFile))
	return x.answer(description{Standalone: d.Standalone(), Image: d.Image(), BaseVerified: err == nil && images.Verified(base), BaseLost: errors.Is(err, os.ErrNotExist), Rescue: s.describeRescue(d)})
}

func (s *Service) sendBase(x *exchange, request bulk.DiskRequest) error {
	return s.sendFile(x, request, store.BaseFile)
}

func (s *Service) sendLayer(x *exchange, request bulk.DiskRequest) error {
	return s.sendFile(x, request, store.LayerFile)
}

func (s *Service) sendFile(x *exchange, request bulk.DiskRequest, name string) error {
	if err := s.sends.tryTake(); err != nil {
		return err
	}
	defer s.sends.release()
	have, err := readSums(x)
	if err != nil {
		return err
	}
	d, err := s.find(request)
	if err != nil {
		return err
	}
	path := d.Path(name)
	if request.Rescue {
		path = d.RescuePath(name)
	}
	file, err := openStill(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The order may end at any time, as when its Reader is revoked.
	ordered := func() error {
		if !s.isReader(*x.request.TLS, request) {
			return errors.New("the order to copy the disk has ended")
		}
		return nil
	}
	return send(x.ctx, checkedWriter{x, ordered}, file.File, have, file.confirm)
}

func readSums(from io.Reader) ([]uint64, error) {
	const sumBytes = 8
	encoded, err := io.ReadAll(io.LimitReader(from, diskfile.MaxLength(diskfile.MaxSize)/chunkBytes*sumBytes))
	if err != nil {
		return nil, err
	}
	sums := make([]uint64, len(encoded)/sumBytes)
	_, err = binary.Decode(encoded, order, sums)
	return sums, err
}

// checkedWriter passes on only what has been read while its check held.
type checkedWriter struct {
	to    io.Writer
	check func() error
}

func (w checkedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

// export breaks off if the guest is started, so a file that arrives whole is of one instant.
func (s *Service) export(x *exchange, request bulk.DiskRequest) error {
	release, err := s.takeFor(s.spec(request.Disk).Tenant, s.exports)
	if err != nil {
		return err
	}
	defer release()
	d, err := s.find(request)
	if err != nil {
		return err
	}
	disk, err := openStillDisk(d)
	if err != nil {
		return err
	}
	defer disk.close()
	if request.Salvage {
		const mostNamed = 100
		var lostBytes int64
		var lostAt []int64
		disk.Salvage(func(at, length int64) {
			if lostBytes += length; len(lostAt) < mostNamed {
				lostAt = append(lostAt, at)
			}
		})
		defer func() {
			s.Log.Warn("a disk has been salvaged", "disk", request.Disk, "unreadable_bytes", lostBytes, "first_offsets", lostAt)
		}()
	}
	flat, err := disk.Flatten(request.SizeMiB)
	if err != nil {
		return refuseFor(http.StatusUnprocessableEntity, err)
	}
	x.response.Header().Set("Content-Length", strconv.FormatInt(flat.Length(), 10))
	if _, err := flat.WriteTo(checkedWriter{x, disk.layer.confirm}); err != nil {
		x.response.Header().Del("Content-Length")
		s.Log.Warn("an export broke off", "disk", request.Disk, "err", err) // A stream that has begun cannot say why.
		return fmt.Errorf("exporting the disk: %w", err)
	}
	return nil
}
