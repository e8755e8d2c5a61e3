package explain

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
)

// noteLimits gives each side that names one of the tenant's VMs its bandwidth.
func (q *question) noteLimits(out *client.Explanation) {
	for _, side := range []*client.Side{&out.Egress, &out.Ingress} {
		if v := q.st.VM(q.tenant, view.VMRef(side.VM)); side.VM != "" && v != nil {
			side.BandwidthMbit = int(q.st.LimitsOf(v).Bandwidth)
		}
	}
}
