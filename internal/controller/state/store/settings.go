package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Clock returns the cluster's. Callers only read it.
func (s *View) Clock() *model.Clock { return &s.settings.Clock }

// Calendar dates the state's times, and those of the history and of usage.
func (s *View) Calendar() model.Calendar { return s.settings.Clock.Calendar }

// CheckClock refuses what needs the time while the clock is stopped.
func (s *View) CheckClock() *model.Error {
	if s.settings.Clock.Stopped == 0 {
		return nil
	}
	return model.Refuse(model.CodeNotReady, "", "%s", model.NoTime)
}

// APICertificate returns nil if the operator has set none. A new one has a new pointer.
func (s *View) APICertificate() *model.APICertificate { return s.settings.APICertificate }

// BuiltInLimits leave a VM's neighbours half of a gigabit uplink, and most of a SATA SSD.
var BuiltInLimits = vm.Limits{Bandwidth: 500, DiskIOPS: 3000, DiskMiB: 125}

// DefaultLimits returns those of a VM that has none of its own.
func (s *View) DefaultLimits() vm.Limits { return s.settings.DefaultLimits.Or(BuiltInLimits) }

// LimitsOf returns those that hold for a VM.
func (s *View) LimitsOf(v *model.VM) vm.Limits { return v.Limits.Or(s.DefaultLimits()) }

// Issued says how many ids of each kind have been drawn.
func (s *View) Issued() model.Counters { return s.settings.Issued }

// FormerEpochs returns the other epochs that are known to have issued ids, in order.
func (s *View) FormerEpochs() []id.Epoch { return s.settings.FormerEpochs }

// OperatorLimits are those of the DefaultLimits that the operator has set.
func (s *View) OperatorLimits() vm.Limits { return s.settings.DefaultLimits }

// Network returns what the operator has decided about networks, and what hosts have reported of them.
func (s *View) Network() model.Network { return s.settings.Network }

// DefaultQuotas are those that a new tenant gets.
func (s *View) DefaultQuotas() model.Quotas {
	if q := s.settings.DefaultQuotas; q != nil {
		return *q
	}
	return model.DefaultQuotas()
}
