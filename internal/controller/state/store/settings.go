package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Clock returns the cluster's. Callers only read it.
func (s *View) Clock() *model.Clock { return &s.StoredClock }

// Calendar dates the state's times, and those of the history and of usage.
func (s *View) Calendar() model.Calendar { return s.StoredClock.Calendar }

// CheckClock refuses what needs the time while the clock is stopped.
func (s *View) CheckClock() *model.Error {
	if s.StoredClock.Stopped == 0 {
		return nil
	}
	return model.Refuse(model.CodeNotReady, "", "%s", model.NoTime)
}

// APICertificate returns nil if the operator has set none. A new one has a new pointer.
func (s *View) APICertificate() *model.APICertificate { return s.StoredCertificate }

// Image returns an image by name, or nil.
func (s *View) Image(name string) *model.Image {
	image := s.StoredImages.Get(fold.Text(name))
	return image
}

// Images lists the images.
func (s *View) Images(cursor string, limit int) model.Page[*model.Image] {
	return page(&s.StoredImages, cursor, limit, fold.Text, func(_ string, image *model.Image) (*model.Image, bool) { return image, true })
}

// BuiltInLimits leave a VM's neighbours half of a gigabit uplink, and most of a SATA SSD.
var BuiltInLimits = vm.Limits{Bandwidth: 500, DiskIOPS: 3000, DiskMiB: 125}

// DefaultLimits returns those of a VM that has none of its own.
func (s *View) DefaultLimits() vm.Limits { return s.StoredLimits.Or(BuiltInLimits) }

// LimitsOf returns those that hold for a VM.
func (s *View) LimitsOf(v *model.VM) vm.Limits { return v.Limits.Or(s.DefaultLimits()) }
