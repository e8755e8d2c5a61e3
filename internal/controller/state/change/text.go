package change

import (
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// CleanName is CleanWord for objects that can also be named by id.
func CleanName[ID any](name string, parseID func(string) (ID, bool)) (string, *model.Error) {
	name, err := model.CleanWord("name", name)
	if _, isID := parseID(name); isID {
		return "", model.Refuse(model.CodeInvalid, "name", "%q would be taken for an id; choose another name", name)
	}
	return name, err
}

// cleanEndName is CleanName for groups and VMs, in whose place a rule or a flow can give an address.
func cleanEndName[ID any](name string, parseID func(string) (ID, bool)) (string, *model.Error) {
	name, err := CleanName(name, parseID)
	if err == nil && strings.Count(name, ".") == 3 && strings.Trim(name, "0123456789.") == "" {
		return "", model.Refuse(model.CodeInvalid, "name", "%q would be taken for an address; choose another name", name)
	}
	return name, err
}

func cleanLabels(labels map[string]string) (map[string]string, *model.Error) {
	if len(labels) == 0 {
		return nil, nil
	}
	if len(labels) > model.MaxLabels {
		return nil, model.Refuse(model.CodeInvalid, "labels", "a VM or a tenant can have at most %d labels", model.MaxLabels)
	}
	clean := make(map[string]string, len(labels))
	for _, given := range slices.Sorted(maps.Keys(labels)) {
		key, err := model.CleanWord("labels", given)
		if err == nil {
			clean[key], err = model.CleanText("labels."+key, labels[given], model.MaxTextLength)
		}
		if err != nil {
			return nil, err
		}
	}
	return clean, nil
}

func cleanSSHKeys(keys []string) ([]string, *model.Error) {
	if len(keys) > model.MaxSSHKeys {
		return nil, model.Refuse(model.CodeInvalid, "ssh_keys", "a VM can have at most %d SSH keys", model.MaxSSHKeys)
	}
	var clean []string
	for _, given := range keys {
		if strings.Contains(given, "PRIVATE KEY") {
			return nil, model.Refuse(model.CodeInvalid, "ssh_keys", "that is a private key; give the public one, from the .pub file")
		}
		key, err := model.CleanText("ssh_keys", strings.TrimPrefix(given, "\ufeff"), model.MaxSSHKeyLength)
		if err != nil {
			return nil, err
		}
		if key != "" {
			clean = append(clean, key)
		}
	}
	return clean, nil
}

func cleanSpread(s model.Spread) (model.Spread, *model.Error) {
	if s == (model.Spread{}) {
		return s, nil
	}
	name, err := model.CleanWord("spread_group", s.Group)
	return model.Spread{Group: fold.Text(name), OverZones: s.OverZones}, err
}
