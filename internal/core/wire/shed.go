package wire

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	shedPrefix = "is too slow for the changes of tenant "
	shedSuffix = ", and denies its traffic and holds up its grants until it has loaded it again: give its agent more CPU or bandwidth"
	// shedNames keeps a request in one packet.
	shedNames  = 4
	shedOthers = "others"
)

// ShedFault is the one of a Request's Faults that names the tenants which the host has shed.
func ShedFault(tenants []id.Tenant) string {
	var names []string
	for _, t := range tenants[:min(len(tenants), shedNames)] {
		names = append(names, t.String())
	}
	if len(tenants) > shedNames {
		names = append(names, shedOthers)
	}
	return shedPrefix + strings.Join(names, " and ") + shedSuffix
}

// MayHaveShed reports whether a host's faults name a tenant as shed, or too many tenants to tell.
func MayHaveShed(faults []string, t id.Tenant) bool {
	return slices.ContainsFunc(faults, func(fault string) bool {
		list, sheds := strings.CutPrefix(strings.TrimSuffix(fault, shedSuffix), shedPrefix)
		names := strings.Split(list, " and ")
		return sheds && (slices.Contains(names, t.String()) || slices.Contains(names, shedOthers))
	})
}
