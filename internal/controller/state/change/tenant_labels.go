package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// TenantLabelsPatch leaves a tenant's other labels alone. Keys match in any letter case.
type TenantLabelsPatch struct {
	Set    map[string]string `cbor:"1,keyasint,omitempty"`
	Remove []string          `cbor:"2,keyasint,omitempty"`
}

// Check needs no state.
func (p *TenantLabelsPatch) Check() *model.Error {
	if len(p.Remove) > model.MaxLabels {
		return model.Refuse(model.CodeInvalid, "remove_labels", "a tenant has at most %d labels", model.MaxLabels)
	}
	return (&UpdateVM{SetLabels: p.Set, RemoveLabels: p.Remove}).checkRelabel()
}

// Over returns the labels after the patch.
func (p *TenantLabelsPatch) Over(old model.TenantLabels) (model.TenantLabels, *model.Error) {
	merged, err := (&UpdateVM{SetLabels: p.Set, RemoveLabels: p.Remove}).relabel(old.Map())
	labels := model.TenantLabelsOf(merged)
	if err == nil && len(labels) > model.MaxTenantLabelBytes {
		err = model.Refuse(model.CodeInvalid, "labels", "a tenant's labels can take at most %d bytes in all, and these would take %d", model.MaxTenantLabelBytes, len(labels))
	}
	return labels, err
}
