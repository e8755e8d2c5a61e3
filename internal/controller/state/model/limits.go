package model

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/maximum"
	"github.com/palisade-cloud/palisade/internal/core/seed"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (out Values) Limits(l vm.Limits) Values {
	out.Number("bandwidth_mbit", int(l.Bandwidth))
	out.Number("disk_iops", int(l.DiskIOPS))
	out.Number("disk_mib_per_second", int(l.DiskMiB))
	return out
}

// Limits that no quota lifts. They bound the time that one command holds up all others.
const (
	MaxEdits          = 5000 // in one change
	MaxVMsPerChange   = 1000 // created by one change
	MaxRulesPerChange = 50_000
	MaxSteps          = 2_500_000 // of planning one change: its most edits can each search a full group of the default quota
	MaxRulesPerGroup  = 1000      // each way
	MaxGroupsPerVM    = 16        // the kernel filter has no room for more
	MaxNameLength     = 63
	MaxTextLength     = maximum.TextLength
	MaxLabels         = 32
	MaxSSHKeys        = seed.MaxKeys
	MaxSSHKeyLength   = seed.MaxKeyLength
	MaxUserData       = seed.MaxUserData
	MaxTokens         = 1000   // of one tenant
	MaxFleetTokens    = 20_000 // operator and join tokens
	MaxTenants        = 1 << 20
	MaxPools          = 256

	maxCPUs      = 1 << 20 // of a VM or a host
	maxMemoryMiB = 1 << 30
)

// DefaultGroupName is the group that every tenant has, and that VMs join when none is named.
const DefaultGroupName = "default"

// DefaultQuotas are those of a tenant that is given no others. The one on rules bounds
// how long a tenant can hold up the updates of a kernel host that it shares.
func DefaultQuotas() Quotas {
	return Quotas{
		VMs: 100_000, CPUs: 400_000, MemoryMiB: 1 << 30,
		Groups: 10_000, Rules: 20_000, RulesPerGroup: 200, GroupsPerVM: MaxGroupsPerVM, MembersPerGroup: 100_000,
	}
}

// DefaultFloating is the quota of floating addresses that a tenant has unless it is given another.
const DefaultFloating = 5

// FloatingLimit is how many floating addresses the tenant may hold.
func (q Quotas) FloatingLimit() int { return *cmp.Or(q.Floating, new(DefaultFloating)) }

// defaultTextMiB gives each of 24,000 VMs over 2 KiB. The limits on one VM alone would let a tenant hold 10 GiB.
const defaultTextMiB = 64

// TextLimit is the most that the tenant's Usage.TextMiB may be.
func (q Quotas) TextLimit() int { return *cmp.Or(q.TextMiB, new(defaultTextMiB)) }

// DiskLimit is the most that the sizes of the tenant's VMs' disks may add up to.
func (q Quotas) DiskLimit() int { return *cmp.Or(q.DiskMiB, new(defaultDiskMiB)) }

// defaultDiskMiB gives each of the default quota's VMs over 160 GiB.
const defaultDiskMiB = 1 << 34

// BlockLimit is how many blocks of its own the tenant may have.
func (q Quotas) BlockLimit() int { return *cmp.Or(q.Blocks, new(MaxBlocks)) }

func (q Quotas) String() string {
	var newer string
	if q.DiskLimit() != defaultDiskMiB {
		newer = fmt.Sprintf("%d MiB of disks, ", q.DiskLimit())
	}
	if q.SnapshotLimit() != defaultSnapshots || q.SnapshotMiBLimit() != defaultSnapshotMiB {
		newer += fmt.Sprintf("%d snapshots of %d MiB in all, ", q.SnapshotLimit(), q.SnapshotMiBLimit())
	}
	if q.BlockLimit() != MaxBlocks {
		newer += fmt.Sprintf("%d blocks, ", q.BlockLimit())
	}
	if q.ListLimit() != defaultLists || q.EntryLimit() != MaxListEntries {
		newer += fmt.Sprintf("%d address lists of %d entries in all, ", q.ListLimit(), q.EntryLimit())
	}
	if q.DomainLimit() != defaultDomains {
		newer += fmt.Sprintf("%d DNS names, ", q.DomainLimit())
	}
	if q.RangeLimit() != defaultRanges {
		newer += fmt.Sprintf("%d ranges, ", q.RangeLimit())
	}
	return newer + fmt.Sprintf("%d VMs, %d CPUs, %d MiB, %d groups, %d rules, %d rules a group, %d groups a VM, %d members a group, %d floating addresses and %d MiB of text",
		q.VMs, q.CPUs, q.MemoryMiB, q.Groups, q.Rules, q.RulesPerGroup, q.GroupsPerVM, q.MembersPerGroup, q.FloatingLimit(), q.TextLimit())
}

// DefaultSize is that of a VM that is given no other.
func DefaultSize() Size { return Size{CPUs: 1, MemoryMiB: 512} }

func (q Quotas) Check() *Error {
	switch {
	case min(q.VMs, q.CPUs, q.MemoryMiB, q.Groups, q.Rules, q.RulesPerGroup, q.GroupsPerVM, q.MembersPerGroup, q.FloatingLimit(), q.TextLimit(), q.DiskLimit(), q.SnapshotLimit(), q.SnapshotMiBLimit(), q.BlockLimit(), q.ListLimit(), q.EntryLimit(), q.DomainLimit(), q.RangeLimit()) < 0:
		return Refuse(CodeInvalid, "quotas", "a quota cannot be negative")
	case q.RulesPerGroup > MaxRulesPerGroup:
		return Refuse(CodeInvalid, "quotas.rules_per_group", "a group can have at most %d rules each way", MaxRulesPerGroup)
	case q.BlockLimit() > MaxBlocks:
		return Refuse(CodeInvalid, "quotas.blocks", "a tenant can have at most %d blocks", MaxBlocks)
	case q.ListLimit() > MaxLists:
		return Refuse(CodeInvalid, "quotas.address_lists", "a tenant can have at most %d address lists", MaxLists)
	case q.EntryLimit() > MaxListEntries:
		return Refuse(CodeInvalid, "quotas.list_entries", "a tenant's address lists can have at most %d entries together", MaxListEntries)
	case q.DomainLimit() > MaxDomains:
		return Refuse(CodeInvalid, "quotas.dns_names", "a tenant's rules can have at most %d DNS names", MaxDomains)
	case q.RangeLimit() > MaxRanges:
		return Refuse(CodeInvalid, "quotas.ranges", "a tenant can have at most %d ranges", MaxRanges)
	case q.GroupsPerVM > MaxGroupsPerVM:
		return Refuse(CodeInvalid, "quotas.groups_per_vm", "a VM can be in at most %d groups", MaxGroupsPerVM)
	}
	return nil
}

func (a Size) Check() *Error {
	switch {
	case a.CPUs < 1 || a.CPUs > maxCPUs:
		return Refuse(CodeInvalid, "cpus", "the number of CPUs must be from 1 to %d", maxCPUs)
	case a.MemoryMiB < 1 || a.MemoryMiB > maxMemoryMiB:
		return Refuse(CodeInvalid, "memory_mib", "memory must be from 1 to %d MiB", maxMemoryMiB)
	}
	return nil
}

// ExpiredAtOnce is the most groups whose rules one command ends, and the most tenants whose blocks it does.
const ExpiredAtOnce = 100

// Every host is sent all the zones and the kept names.
const (
	MaxDelegatedZones = 32
	MaxKeptNames      = 256
)
