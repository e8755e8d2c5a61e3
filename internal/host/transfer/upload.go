package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// An upload becomes a disk before the log hears of it, since nobody can tell a packed disk's size until it is unpacked.
// It takes only spare room meanwhile. The log then stages a disk of that size, whose Fill takes the file.

const (
	// uploadLife is how long a finished upload waits for the log. Only a controller that dies just then leaves one.
	uploadLife = 10 * time.Minute
	// unfinished ends the name of the folder in which an upload is unpacked.
	unfinished = ".unfinished"
)

func (s *Service) uploadPath(u vm.Upload) string {
	return filepath.Join(s.UploadsDir, fmt.Sprintf("%016x", uint64(u)))
}

func (s *Service) upload(x *exchange, request bulk.UploadRequest) error {
	release, err := s.takeFor(request.Tenant, s.uploads)
	if err != nil {
		return err
	}
	defer release()
	defer s.Store.Stay()()
	path := s.uploadPath(request.Upload)
	// The store itself is never made here, since its mount may be missing.
	if err := os.Mkdir(s.UploadsDir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := store.MakeLayersDir(path + unfinished); err != nil {
		return err
	}
	result, disk, err := s.unpack(x, request, path+unfinished)
	if err == nil {
		err = os.Rename(result, path)
	}
	// The rest goes before the answer, since the store is measured as soon as the log stages the disk.
	if err := errors.Join(refusalOf(err), os.RemoveAll(path+unfinished), fsync.Dir(s.UploadsDir)); err != nil {
		return err
	}
	return x.answer(bulk.Uploaded(disk))
}

func refusalOf(err error) error {
	_, tooLarge := errors.AsType[*diskfile.TooLargeError](err)
	_, refused := errors.AsType[diskfile.RefusedError](err)
	switch {
	case tooLarge:
		return bulk.Refuse(http.StatusRequestEntityTooLarge, "%v", err)
	case refused:
		return bulk.Refuse(http.StatusUnprocessableEntity, "%v", err)
	case errors.Is(err, diskfile.ErrNoRoom):
		return bulk.Refuse(http.StatusInsufficientStorage, "%v", err)
	}
	return err
}

// unpack returns the path of a standalone qcow2 file in dir.
func (s *Service) unpack(x *exchange, request bulk.UploadRequest, dir string) (path string, disk diskfile.Ingested, _ error) {
	reserve, release := s.Images.Room().Share()
	defer release()
	options := diskfile.Options{MaxSize: request.MaxSize, Reserve: reserve}
	if request.LayerOn != nil {
		options.LayerOn = request.LayerOn.SHA256
	} else {
		options.SuspectLayer = true
		for _, cached := range s.Images.Paths() {
			if image, err := os.Open(cached); err == nil { // One that no disk uses may just have been dropped.
				defer image.Close()
				options.Images = append(options.Images, image)
			}
		}
	}
	path = filepath.Join(dir, store.LayerFile)
	disk, err := diskfile.Ingest(x.ctx, x, path, options)
	if err != nil || request.LayerOn == nil {
		return path, disk, err
	}
	if _, err := s.Images.Link(x.ctx, *request.LayerOn, filepath.Join(dir, store.BaseFile)); err != nil {
		return "", disk, err
	}
	return filepath.Join(dir, store.IncomingFile), disk, flattenIn(x.ctx, dir, reserve)
}

// flattenIn joins a folder's layer and base into its store.IncomingFile.
func flattenIn(ctx context.Context, dir string, reserve func(int64) error) error {
	layer, err := os.Open(filepath.Join(dir, store.LayerFile))
	if err != nil {
		return err
	}
	defer layer.Close()
	base, err := os.Open(filepath.Join(dir, store.BaseFile))
	if err != nil {
		return err
	}
	defer base.Close()
	flat, err := diskfile.Flatten(layer, base, 0)
	if err != nil {
		return err
	}
	if err := reserve(flat.Length()); err != nil {
		return err
	}
	whole, err := os.OpenFile(filepath.Join(dir, store.IncomingFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer whole.Close()
	if _, err := flat.WriteTo(checkedWriter{whole, ctx.Err}); err != nil {
		return err
	}
	return whole.Sync()
}

func (s *Service) discard(x *exchange, u vm.Upload) error {
	if err := os.RemoveAll(s.uploadPath(u)); err != nil {
		return err
	}
	return x.answer(struct{}{})
}

// takeUpload may find that an earlier call has moved the file already.
func (s *Service) takeUpload(d *store.Disk, u vm.Upload) error {
	if err := d.TakeIncoming(s.uploadPath(u)); errors.Is(err, fs.ErrNotExist) {
		return errors.New("the host no longer has the uploaded file")
	} else if err != nil {
		return err
	}
	if _, err := diskfile.Check(d.Path(store.IncomingFile)); err != nil {
		return err
	}
	return s.Store.Commit(d.Disk, "")
}

// dropUnfinishedUploads clears away what an earlier agent was unpacking.
func (s *Service) dropUnfinishedUploads() {
	s.dropUploads(func(info fs.FileInfo) bool { return strings.HasSuffix(info.Name(), unfinished) })
}

func (s *Service) keepDroppingUploads(ctx context.Context) {
	for pause.For(ctx, time.Minute) == nil {
		s.dropUploads(func(info fs.FileInfo) bool { return !info.IsDir() && time.Since(info.ModTime()).Abs() > uploadLife })
	}
}

func (s *Service) dropUploads(due func(fs.FileInfo) bool) {
	entries, _ := os.ReadDir(s.UploadsDir) // there is no folder until the first upload
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || !due(info) {
			continue
		}
		if err := os.RemoveAll(filepath.Join(s.UploadsDir, entry.Name())); err != nil {
			s.Log.Warn("cannot drop an upload", "err", err)
		}
	}
}
