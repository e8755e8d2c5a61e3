package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func TestStatusNamesAHostsCertificateBeforeAndAfterItExpires(t *testing.T) {
	c := apitest.Start(t)
	var h model.Host
	c.Peek(func(st *store.View) { h, _ = st.HostNamed("host-2") })
	for days, want := range map[int]string{335: "", 30: "expire soon", -1: "certificates have expired"} {
		must(c.Submit(t.Context(), &apply.Command{Note: &model.HostNote{Host: h.ID, CertificateEnds: model.DateOf(time.Now().AddDate(0, 0, days))}}))
		status := must(c.Operator.Status(t.Context()))
		if said := strings.Join(status.Problems, "\n"); status.Healthy != (want == "") || !strings.Contains(said, want) || want != "" && !strings.Contains(said, "host-2") {
			t.Errorf("with %d days left, the problems are %q", days, said)
		}
	}
}
