package apply

import (
	"net/url"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const maxURLLength = 2048

// addImage never changes what a name stands for, since VMs' disks are built on it.
func (w *write) addImage(image model.Image) *model.Error {
	var err *model.Error
	if image.Name, err = model.CleanWord("name", image.Name); err != nil {
		return err
	}
	if image.URL, err = model.CleanText("url", image.URL, maxURLLength); err != nil {
		return err
	}
	if u, err := url.Parse(image.URL); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
		return model.Refuse(model.CodeInvalid, "url", "the image's URL must start with http:// or https://, and name a server")
	}
	if image.SHA256 == ([32]byte{}) {
		return model.Refuse(model.CodeInvalid, "sha256", "the image needs its SHA-256 checksum")
	}
	old := w.Image(image.Name)
	if old != nil && old.SHA256 == image.SHA256 && old.URL != image.URL {
		w.changeImageURL(*old, image.URL)
		return nil
	}
	if old != nil && (old.Name != image.Name || old.URL != image.URL || old.SHA256 != image.SHA256) {
		return model.Refuse(model.CodeNameTaken, "name", "there is another image called %s already", old.Name)
	} else if old != nil {
		return nil
	}
	w.StoreImage(&image)
	w.noteImageUse(image.SHA256)
	w.record(id.Fleet, "add image "+image.Name)
	return nil
}

func (w *write) removeImage(name string) *model.Error {
	image := w.Image(name)
	if image == nil {
		return change.NoImage(name)
	}
	if n := w.ImageUses(image.Name); n > 0 {
		return model.Refuse(model.CodeInUse, "image", "%d VMs use image %s; delete them first", n, image.Name)
	}
	w.DropImage(name)
	w.noteImageUse(image.SHA256)
	w.record(id.Fleet, "remove image "+image.Name)
	return nil
}

// changeImageURL leaves the URL out of the trail, since it may hold a credential.
func (w *write) changeImageURL(image model.Image, url string) {
	image.URL = url
	w.StoreImage(&image)
	w.reassignGuestHosts(w.reassignAll)
	w.record(id.Fleet, "give image "+image.Name+" a new URL")
}

// removalsKept is how many removed images hosts are told of. A host drops any other once it has been unused for long, or takes room.
const removalsKept = 8

// noteImageUse tells hosts whether to drop their copies of an image, which another name may still stand for.
func (w *write) noteImageUse(sum [32]byte) {
	removed := slices.DeleteFunc(slices.Clone(w.Settings().RemovedImages), func(other [32]byte) bool { return other == sum })
	if !slices.ContainsFunc(w.AllImages(), func(i *model.Image) bool { return i.SHA256 == sum }) {
		removed = append(removed[max(0, len(removed)+1-removalsKept):], sum)
	}
	if !slices.Equal(removed, w.Settings().RemovedImages) {
		w.Settings().RemovedImages = removed
		w.reassignGuestHosts(w.reassign)
	}
}

func (w *write) reassignGuestHosts(reassign func(*store.HostEntry)) {
	for _, h := range w.HostsByName() {
		if w.HostEntry(h).Kind == vm.Guests {
			reassign(w.EditHost(h))
		}
	}
}
