package state

import (
	"encoding/hex"
	"net/url"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Image is a disk image that hosts fetch and verify.
type Image struct {
	Name   string   `cbor:"1,keyasint"`
	URL    string   `cbor:"2,keyasint"`
	SHA256 [32]byte `cbor:"3,keyasint"`
	// DiskMiB is the size of the disk in it, and FileMiB the room that it takes in a store. Both are zero until a host has fetched it.
	DiskMiB int `cbor:"4,keyasint,omitempty"`
	FileMiB int `cbor:"5,keyasint,omitempty"`
}

// Image returns an image by name, or nil.
func (s *fleet) Image(name string) *Image {
	image := s.images.Get(fold.Text(name))
	return image
}

// Images lists the images.
func (s *fleet) Images(cursor string, limit int) Page[*Image] {
	return page(&s.images, cursor, limit, fold.Text, func(_ string, image *Image) (*Image, bool) { return image, true })
}

const maxURLLength = 2048

func noImage(name string) *Error {
	return refuse(CodeNotFound, "image", "there is no image called %q", shown(name))
}

// addImage never changes what a name stands for, since VMs' disks are built on it.
func (w *write) addImage(image Image) *Error {
	var err *Error
	if image.Name, err = cleanWord("name", image.Name); err != nil {
		return err
	}
	if image.URL, err = cleanText("url", image.URL, maxURLLength); err != nil {
		return err
	}
	if u, err := url.Parse(image.URL); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
		return refuse(CodeInvalid, "url", "the image's URL must start with http:// or https://, and name a server")
	}
	if image.SHA256 == ([32]byte{}) {
		return refuse(CodeInvalid, "sha256", "the image needs its SHA-256 checksum")
	}
	old := w.Image(image.Name)
	if old != nil && old.SHA256 == image.SHA256 && old.URL != image.URL {
		w.changeImageURL(*old, image.URL)
		return nil
	}
	if old != nil && (old.Name != image.Name || old.URL != image.URL || old.SHA256 != image.SHA256) {
		return refuse(CodeNameTaken, "name", "there is another image called %s already", old.Name)
	} else if old != nil {
		return nil
	}
	w.images.Set(w.gen, fold.Text(image.Name), &image)
	w.noteImageUse(image.SHA256)
	w.record(id.Fleet, "add image "+image.Name)
	return nil
}

func (w *write) removeImage(name string) *Error {
	image := w.Image(name)
	if image == nil {
		return noImage(name)
	}
	if n := w.imageUses.Get(image.Name); n > 0 {
		return refuse(CodeInUse, "image", "%d VMs use image %s; delete them first", n, image.Name)
	}
	w.images.Delete(w.gen, fold.Text(name))
	w.noteImageUse(image.SHA256)
	w.record(id.Fleet, "remove image "+image.Name)
	return nil
}

// ForHosts is the image as a host is told of it.
func (i *Image) ForHosts() *vm.Image {
	return &vm.Image{URL: i.URL, SHA256: hex.EncodeToString(i.SHA256[:])}
}

// changeImageURL leaves the URL out of the trail, since it may hold a credential.
func (w *write) changeImageURL(image Image, url string) {
	image.URL = url
	w.images.Set(w.gen, fold.Text(image.Name), &image)
	w.reassignGuestHosts()
	w.record(id.Fleet, "give image "+image.Name+" a new URL")
}

// removalsKept is how many removed images hosts are told of. A host drops any other once it has been unused for long, or takes room.
const removalsKept = 8

// noteImageUse tells hosts whether to drop their copies of an image, which another name may still stand for.
func (w *write) noteImageUse(sum [32]byte) {
	removed := slices.DeleteFunc(slices.Clone(w.removedImages), func(other [32]byte) bool { return other == sum })
	if !slices.ContainsFunc(w.images.Values(), func(i *Image) bool { return i.SHA256 == sum }) {
		removed = append(removed[max(0, len(removed)+1-removalsKept):], sum)
	}
	if !slices.Equal(removed, w.removedImages) {
		w.removedImages = removed
		w.reassignGuestHosts()
	}
}

func (w *write) reassignGuestHosts() {
	for _, h := range w.hostNames.Values() {
		if w.hosts.Get(h).Kind == vm.Guests {
			w.reassign(w.editHost(h))
		}
	}
}
