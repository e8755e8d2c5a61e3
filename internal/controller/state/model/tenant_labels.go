package model

import (
	"maps"
	"slices"
	"strings"
)

// TenantLabels has a NUL before each key and each value, in the order of the keys. So it can follow a name, as it does in usage's files.
type TenantLabels string

// MaxTenantLabelBytes is small, since each row of usage repeats them.
const MaxTenantLabelBytes = 512

const labelMark = "\x00"

// TenantLabelsOf takes labels that are clean.
func TenantLabelsOf(labels map[string]string) (l TenantLabels) {
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		l += TenantLabels(labelMark + key + labelMark + labels[key])
	}
	return l
}

// Map is nil if there are none.
func (l TenantLabels) Map() map[string]string {
	if l == "" {
		return nil
	}
	labels := map[string]string{}
	for rest := strings.TrimPrefix(string(l), labelMark); rest != ""; {
		key, after, _ := strings.Cut(rest, labelMark)
		labels[key], rest, _ = strings.Cut(after, labelMark)
	}
	return labels
}

// CutLabels parts a tenant's name from the labels that follow it.
func CutLabels(both string) (name string, _ TenantLabels) {
	name, _, _ = strings.Cut(both, labelMark)
	return name, TenantLabels(both[len(name):])
}
