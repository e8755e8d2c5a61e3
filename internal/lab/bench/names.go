package bench

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// An object's number in the record, which is also in its name in the cluster,
// is its index in the world plus one. That turns workload.None into zero.

func hostNumber(h workload.HostIx) record.Host       { return record.Host(h + 1) }
func tenantNumber(t workload.TenantIx) record.Tenant { return record.Tenant(t + 1) }
func groupNumber(g workload.GroupIx) record.Group    { return record.Group(g + 1) }
func vmNumber(v workload.VMIx) record.VM             { return record.VM(v + 1) }

func hostName(h workload.HostIx) string   { return fmt.Sprint("host-", hostNumber(h)) }
func groupName(g workload.GroupIx) string { return fmt.Sprint("group-", groupNumber(g)) }

// defaultGroup is the one that every tenant is born with. The load leaves it empty.
const defaultGroup = "default"

// vmMemoryMiB is the size of every VM, which has one CPU.
const vmMemoryMiB = 512

// names links the world's objects to the cluster's. Only vms changes after the load.
type names struct {
	tenants []*client.TenantClient // each with its own token
	// asOperator also sees where VMs are.
	asOperator []*client.TenantClient
	readers    []tenantReader
	access     []TenantAccess
	groups     []client.GroupID
	vms        []client.VMID

	vmSum, groupSum summer

	groupOf map[client.GroupID]workload.GroupIx
	hostOf  map[client.HostID]workload.HostIx
}

var protocols = map[uint8]client.Protocol{workload.Any: client.Any, workload.TCP: client.TCP, workload.UDP: client.UDP}

var protocolNumbers = map[client.Protocol]uint8{client.Any: workload.Any, client.TCP: workload.TCP, client.UDP: workload.UDP}

func prefix(addr uint32, bits int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, addr))), bits)
}

func (n *names) apiRule(r workload.Rule) client.Rule {
	rule := client.Rule{Direction: client.Ingress, Protocol: protocols[r.Proto]}
	if r.Egress {
		rule.Direction = client.Egress
	}
	if r.Proto != workload.Any {
		rule.Ports = client.Ports(strconv.Itoa(int(r.Lo)) + "-" + strconv.Itoa(int(r.Hi)))
	}
	if r.Peer != workload.None {
		rule.PeerGroup = n.groups[r.Peer]
	} else {
		rule.CIDR = prefix(r.Net, int(r.Bits)).String()
	}
	return rule
}

func (n *names) apiEdit(e workload.Edit) client.Edit {
	switch e.Kind {
	case workload.RuleAdd:
		rule := n.apiRule(e.Rule)
		rule.Term = apiTerm(e.TTL)
		return client.Edit{AddRule: &client.AddRule{Group: n.groups[e.Group], Rule: rule}}
	case workload.BlockAdd:
		return client.Edit{AddBlocks: &client.AddBlocks{BlockList: n.apiBlock(e)}}
	case workload.BlockRemove:
		return client.Edit{RemoveBlocks: &client.RemoveBlocks{BlockList: n.apiBlock(e)}}
	case workload.RuleRemove:
		return client.Edit{RemoveRule: &client.RemoveRule{Group: n.groups[e.Group], Rule: new(n.apiRule(e.Rule))}}
	case workload.MemberAdd:
		return client.Edit{AddMember: &client.Member{Group: n.groups[e.Group], VM: n.vms[e.VM]}}
	case workload.MemberRemove:
		return client.Edit{RemoveMember: &client.Member{Group: n.groups[e.Group], VM: n.vms[e.VM]}}
	case workload.VMDelete:
		return client.Edit{DeleteVM: n.vms[e.VM]}
	default:
		spec := &client.VMSpec{Name: fleet.VMName(vmNumber(e.VM)), CPUs: 1, MemoryMiB: vmMemoryMiB, Groups: []client.GroupID{}}
		for _, g := range e.Groups {
			spec.Groups = append(spec.Groups, n.groups[g])
		}
		return client.Edit{CreateVM: spec}
	}
}

func recordRule(r workload.Rule) record.Rule {
	return record.Rule{
		Egress: r.Egress, Proto: record.Proto(r.Proto), Low: r.Lo, High: r.Hi,
		CIDR: record.Prefix{Addr: record.Addr(r.Net), Bits: r.Bits}, PeerGroup: groupNumber(r.Peer),
	}
}

var recordOps = map[workload.Kind]record.Op{
	workload.RuleAdd: record.AddRule, workload.RuleRemove: record.RemoveRule,
	workload.BlockAdd: record.AddRule, workload.BlockRemove: record.RemoveRule,
	workload.MemberAdd: record.AddMember, workload.MemberRemove: record.RemoveMember,
}

// appendEdit appends e as the record has it.
func appendEdit(to []record.Edit, w *workload.World, e workload.Edit) []record.Edit {
	switch e.Kind {
	case workload.RuleAdd, workload.RuleRemove:
		rule := recordRule(e.Rule)
		rule.Life = e.TTL
		return append(to, record.Edit{Op: recordOps[e.Kind], Group: groupNumber(e.Group), Rule: rule})
	case workload.MemberAdd, workload.MemberRemove:
		return append(to, record.Edit{Op: recordOps[e.Kind], Group: groupNumber(e.Group), VM: vmNumber(e.VM)})
	case workload.BlockAdd, workload.BlockRemove:
		block := recordRule(e.Block.Rule)
		block.Both, block.Life = e.Block.Both, e.TTL
		return append(to, record.Edit{Op: recordOps[e.Kind], Group: record.Blocks, Rule: block})
	case workload.VMDelete:
		return append(to, record.Edit{Op: record.DeleteVM, VM: vmNumber(e.VM)})
	default:
		vm := &w.VMs[e.VM]
		return appendVM(to, vmNumber(e.VM), record.Addr(vm.Addr), vm.Host, e.Groups)
	}
}

func appendVM(to []record.Edit, vm record.VM, addr record.Addr, host workload.HostIx, groups []workload.GroupIx) []record.Edit {
	to = append(to, record.Edit{Op: record.CreateVM, VM: vm, Addr: addr, Host: hostNumber(host)})
	for _, g := range groups {
		to = append(to, record.Edit{Op: record.AddMember, Group: groupNumber(g), VM: vm})
	}
	return to
}

func parseAddr(s string) (record.Addr, error) {
	addr, err := netip.ParseAddr(s)
	if err != nil || !addr.Is4() {
		return 0, fmt.Errorf("the API gave a VM the address %q", s)
	}
	return record.AddrOf(addr), nil
}

func lookUp[ID ~string, Ix any](in map[ID]Ix, key ID) (Ix, error) {
	ix, ok := in[key]
	if !ok {
		return ix, fmt.Errorf("the API names %q, which the bench never made", key)
	}
	return ix, nil
}

// appendReadVM appends the facts of a VM that the API listed. Only an operator is told its host.
func (n *names) appendReadVM(to []record.Edit, vm *client.VM) ([]record.Edit, error) {
	number, err := fleet.ParseVMName(vm.Name)
	if err != nil {
		return nil, err
	}
	addr, err := parseAddr(vm.Address)
	if err != nil {
		return nil, err
	}
	groups := make([]workload.GroupIx, len(vm.Groups))
	for i, g := range vm.Groups {
		if groups[i], err = lookUp(n.groupOf, g); err != nil {
			return nil, err
		}
	}
	host := workload.HostIx(workload.None)
	if vm.Host != "" {
		host, err = lookUp(n.hostOf, vm.Host)
	}
	return appendVM(to, number, addr, host, groups), err
}

// appendReadRules appends the facts of a group that the API listed.
func (n *names) appendReadRules(to []record.Edit, group *client.Group) ([]record.Edit, error) {
	g, err := lookUp(n.groupOf, group.ID)
	if err != nil {
		return nil, err
	}
	for _, r := range group.Rules {
		rule, err := n.readRule(r)
		if err != nil {
			return nil, fmt.Errorf("a rule of %s, %+v: %w", group.Name, r, err)
		}
		to = append(to, record.Edit{Op: record.AddRule, Group: groupNumber(g), Rule: rule})
	}
	return to, nil
}

func (n *names) readRule(r client.Rule) (record.Rule, error) {
	rule := record.Rule{Egress: r.Direction == client.Egress}
	rule.Proto = record.Proto(protocolNumbers[r.Protocol])
	if r.Protocol != client.Any {
		first, last, isRange := strings.Cut(string(r.Ports), "-")
		if !isRange {
			last = first
		}
		low, badLow := strconv.ParseUint(first, 10, 16)
		high, badHigh := strconv.ParseUint(last, 10, 16)
		if err := errors.Join(badLow, badHigh); err != nil {
			return rule, err
		}
		rule.Low, rule.High = uint16(low), uint16(high)
	}
	if rule.PeerGroup = domainOf(r.PeerDNS); rule.PeerGroup != 0 {
		return rule, nil
	}
	if r.PeerList == listName {
		rule.PeerGroup = theList
		return rule, nil
	}
	if r.PeerGroup != "" {
		peer, err := lookUp(n.groupOf, r.PeerGroup)
		rule.PeerGroup = groupNumber(peer)
		return rule, err
	}
	cidr, err := netip.ParsePrefix(r.CIDR)
	if err == nil {
		rule.CIDR = record.PrefixOf(cidr)
	}
	return rule, err
}

// tenantNumbers gives the record's number for each tenant of the cluster.
func (n *names) tenantNumbers() map[client.TenantID]record.Tenant {
	numbers := make(map[client.TenantID]record.Tenant, len(n.access))
	for t, a := range n.access {
		numbers[a.ID] = tenantNumber(workload.TenantIx(t))
	}
	return numbers
}
