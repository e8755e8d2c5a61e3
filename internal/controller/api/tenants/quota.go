package tenants

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func (s routes) defaultQuotaRoutes() {
	frame.Route(s.Server, frame.Op("get-default-quota", "GET /v1/default-quota", frame.Operators, "Read the quota that new tenants get"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Quota], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.Quota, error) {
				return describeQuota(st.DefaultQuotas()), nil
			})
		})
	frame.Route(s.Server, frame.Op("set-default-quota", "PATCH /v1/default-quota", frame.Operators, "Alter that quota; existing tenants keep theirs"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			Body client.Quota
		}) (*frame.Reply[client.Quota], error) {
			if _, err := s.Submit(ctx, &apply.Command{DefaultQuotas: patchOf(in.Body)}); err != nil {
				return nil, err
			}
			out := new(frame.Reply[client.Quota])
			s.Backend.Peek(func(st *store.View) { out.Body = describeQuota(st.DefaultQuotas()) })
			return out, nil
		})
}

func patchOf(q client.Quota) *apply.SetQuotas {
	patch := &apply.QuotaPatch{
		VMs: q.VMs, CPUs: q.CPUs, MemoryMiB: q.MemoryMiB, Groups: q.Groups, Rules: q.Rules, RulesPerGroup: q.RulesPerGroup,
		GroupsPerVM: q.GroupsPerVM, MembersPerGroup: q.MembersPerGroup, Floating: q.Floating, TextMiB: q.TextMiB,
	}
	return &apply.SetQuotas{
		Patch: patch, PatchDiskMiB: q.DiskMiB,
		PatchSnapshots: q.Snapshots, PatchSnapshotMiB: q.SnapshotMiB, PatchBlocks: q.Blocks,
		PatchLists: q.AddressLists, PatchListEntries: q.ListEntries, PatchDomains: q.DNSNames, PatchRanges: q.Ranges,
	}
}

func describeQuota(q model.Quotas) client.Quota {
	return client.Quota{
		VMs: &q.VMs, CPUs: &q.CPUs, MemoryMiB: &q.MemoryMiB, Groups: &q.Groups, Rules: &q.Rules,
		RulesPerGroup: &q.RulesPerGroup, GroupsPerVM: &q.GroupsPerVM, MembersPerGroup: &q.MembersPerGroup,
		Floating: new(q.FloatingLimit()), TextMiB: new(q.TextLimit()), DiskMiB: new(q.DiskLimit()),
		Snapshots: new(q.SnapshotLimit()), SnapshotMiB: new(q.SnapshotMiBLimit()), Blocks: new(q.BlockLimit()),
		AddressLists: new(q.ListLimit()), ListEntries: new(q.EntryLimit()), DNSNames: new(q.DomainLimit()), Ranges: new(q.RangeLimit()),
	}
}
