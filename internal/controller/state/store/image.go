package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Image returns an image by name, or nil.
func (s *View) Image(name string) *model.Image {
	return s.images.Get(fold.Text(name))
}

// Images lists the images.
func (s *View) Images(cursor string, limit int) model.Page[*model.Image] {
	return page(&s.images, cursor, limit, fold.Text, func(_ string, image *model.Image) (*model.Image, bool) { return image, true })
}

// AllImages lists them by name.
func (s *View) AllImages() []*model.Image { return s.images.Values() }

// ImageUses counts the VMs that have an image or are rescued with it.
func (s *View) ImageUses(name string) int { return s.imageUses.Get(name) }

// StoreImage adds an image, or replaces the one of its name.
func (s *Txn) StoreImage(image *model.Image) { s.images.Set(s.gen, fold.Text(image.Name), image) }

// DropImage forgets an image.
func (s *Txn) DropImage(name string) { s.images.Delete(s.gen, fold.Text(name)) }
