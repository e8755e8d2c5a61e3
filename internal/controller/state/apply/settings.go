package apply

import (
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// SetAPICertificate replaces that certificate, or removes it if it gives none.
type SetAPICertificate struct {
	Certificate *model.APICertificate `cbor:"1,keyasint,omitzero"`
}

func (w *write) setAPICertificate(c *SetAPICertificate) *model.Error {
	switch {
	case c.Certificate != nil:
		w.record(id.Fleet, "serve the API with a certificate for "+strings.Join(c.Certificate.Names, ", "))
	case w.Settings().APICertificate == nil:
		return model.NoAPICertificate()
	default:
		w.record(id.Fleet, "remove the API's certificate")
	}
	w.Settings().APICertificate = c.Certificate
	return nil
}

func (o *objects) shownAPICertificate() shownObject {
	if o.APICertificate() == nil {
		return shownObject{}
	}
	return shownObject{"", "api", o.APICertificate().Values(), []id.Tenant{id.Fleet}}
}

func (o *objects) shownLimits() shownObject {
	return shownObject{"", "default", model.Values{}.Limits(o.OperatorLimits()), []id.Tenant{id.Fleet}}
}

func (o *objects) shownQuotas() shownObject {
	return shownObject{"", "default", (&model.Tenant{Quotas: o.DefaultQuotas()}).Values(), []id.Tenant{id.Fleet}}
}

func (w *write) setDefaultLimits(p *change.LimitsPatch) *model.Error {
	if err := p.Check(); err != nil {
		return err
	}
	was := w.DefaultLimits()
	p.ApplyTo(&w.Settings().DefaultLimits)
	w.record(id.Fleet, "set the default limits of VMs")
	if w.DefaultLimits() != was {
		for _, h := range w.AllHosts() {
			w.reassignAll(w.EditHost(h.ID))
		}
	}
	return nil
}
