package names

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A name that its stem has answered for has no entry, so it is not asked for again, and an outage would fail it.
func TestKnownAnOperatorsNameIsForgottenWhenAVMJoinsItsStem(t *testing.T) {
	h, bucket := newHost(t), Name{Text: "bucket.s3.corp"}
	h.learn(1, bucket.Stem(), Target{})
	h.wants(bucket, Absent)
	h.hear(policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: 10}, Name: Name{Text: "vm.s3.corp"}.Digest()})
	for n := h.Doubted(h.now)[1]; n.Text != ""; n = h.Doubted(h.now)[1] {
		h.learnFact(1, n, Fact{At: h.Head(), HasChildren: n == bucket.Stem()})
	}
	known.Issue(t, h.Resolve(1, bucket, 1, h.Head()).Outcome == Unknown)
}
