package state

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// Each kind of stored record says here which values the trail shows of it. A test fails for a field that alters
// none of them, unless it lists the field as bookkeeping.

// Value is how one value of an object changed. The empty text stands for none, no and zero.
type Value struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	From, To string
}

// values are those of one object, by name. A nil map stands for no object.
type values map[string]string

func (v values) number(name string, n int) {
	if n != 0 {
		v[name] = strconv.Itoa(n)
	}
}

func (v values) flag(name string, is bool) {
	if is {
		v[name] = "yes"
	}
}

func (v values) date(name string, d Date) {
	if d != 0 {
		v[name] = d.String()
	}
}

// key shows the start of a public key's fingerprint, which is enough to tell it from its predecessor.
func (v values) key(name string, fingerprint [32]byte) {
	if fingerprint != [32]byte{} {
		v[name] = hex.EncodeToString(fingerprint[:8])
	}
}

func joined[T any](list []T) string {
	texts := make([]string, len(list))
	for i, item := range list {
		texts[i] = fmt.Sprint(item)
	}
	return strings.Join(texts, " ")
}

// changedValues lists those that differ, by name.
func changedValues(was, now values) (changed []Value) {
	names := make([]string, 0, 32)
	for _, side := range [...]values{was, now} {
		for name := range side {
			if was[name] != now[name] {
				names = append(names, name)
			}
		}
	}
	names = sortedSet(names)
	changed = slices.Grow(changed, len(names))
	for _, name := range names {
		changed = append(changed, Value{Name: name, From: was[name], To: now[name]})
	}
	return changed
}

// The names of a VM's values that the API treats apart.
const (
	// ValueHost, ValueTarget and ValuePinned are shown to operators only.
	ValueTarget = "moving_to"
	ValueHost   = "host"
	ValuePinned = "pinned"
	// ValueLabel comes before a label's key. The value has "=" before it, since a label can be empty.
	ValueLabel = "label "
	// ValueForce and ValueCrash say how a VM was stopped or rebooted.
	ValueForce = "force"
	ValueCrash = "crash"
	// ValueDisk is the disk that comes with a new VM, or is erased with a deleted one.
	ValueDisk = "disk"
)

// vmValues leaves out what VMFacts has. User data may hold secrets, so only its length is shown.
func (s *State) vmValues(v *VM) values {
	out := values{"image": v.Image, "zone": v.Zone, "spread_group": v.Spread.Group, "spread_over": v.Spread.Over()}
	if h := s.hosts.Get(v.Host); h != nil {
		out[ValueHost] = h.Name
	}
	if h := s.hosts.Get(v.Transfer.To); h != nil {
		out[ValueTarget] = h.Name
	}
	if v.Snapshot != 0 {
		out["from_snapshot"] = v.Snapshot.String()
	}
	out["disk_transfer"] = v.Transfer.String()
	v.Rescue.addValues(out)
	out.limits(v.Limits)
	out["limits_mark"] = v.LimitsMark
	out.flag(ValuePinned, v.Pinned)
	out.flag("suspended", v.Suspended)
	out.number("cpus", v.Size.CPUs)
	out.number("memory_mib", v.Size.MemoryMiB)
	out.number("user_data_bytes", len(v.UserData))
	for key, value := range v.Labels {
		out[ValueLabel+key] = "=" + value
	}
	return out
}

// wholeVMValues is for a VM that is created or deleted. The keys of one that stays never change, and a DiskChange has what befalls its disk.
func (s *State) wholeVMValues(v *VM) values {
	if v == nil {
		return nil
	}
	out := s.vmValues(v)
	out["ssh_keys"] = joined(fingerprints(v.SSHKeys))
	out.number("disk_mib", v.DiskMiB)
	if v.Disk != 0 {
		out[ValueDisk] = v.Disk.String()
	}
	return out
}

// changedVMValues also says how a VM that stays came to be stopped or restarted.
func (s *State) changedVMValues(was, now *VM) []Value {
	if was == nil || now == nil {
		return changedValues(s.wholeVMValues(was), s.wholeVMValues(now))
	}
	if onlyGroupsDiffer(*was, now) { // as in most changes of a VM, which would be dear to word only to find nothing
		return nil
	}
	values := s.vmValues(now)
	values.flag(ValueForce, now.Force && now.Boot != was.Boot)
	if now.Stopped && !was.Stopped && s.offByCrash(now) {
		values[ValueCrash] = strings.TrimSuffix("it crashed: "+now.Reason, ": ")
	}
	return changedValues(s.vmValues(was), values)
}

// onlyGroupsDiffer compares memory, so it may miss that two copies of a text or list are equal.
func onlyGroupsDiffer(was VM, now *VM) bool {
	type memory = [unsafe.Sizeof(was)]byte
	was.Groups, was.Version = now.Groups, now.Version
	return *(*memory)(unsafe.Pointer(&was)) == *(*memory)(unsafe.Pointer(now))
}

// fingerprints are those that ssh-keygen -l prints.
func fingerprints(keys []string) (list []string) {
	for _, key := range keys {
		blob := []byte(key)
		for field := range strings.FieldsSeq(key) {
			if decoded, err := base64.StdEncoding.DecodeString(field); err == nil && strings.HasPrefix(field, "AAAA") {
				blob = decoded
				break
			}
		}
		sum := sha256.Sum256(blob)
		list = append(list, "SHA256:"+base64.RawStdEncoding.EncodeToString(sum[:]))
	}
	return list
}

func (h *Host) values() values {
	out := values{"rack": h.Rack, "zone": h.Zone}
	out.number("cpus", h.Capacity.CPUs)
	out.number("memory_mib", h.Capacity.MemoryMiB)
	out.number("disk_mib", h.Store.OfferMiB)
	out.flag("overcommit", h.Store.Overcommit)
	out.key("key", h.Key)
	out.flag("cordoned", h.Cordoned)
	out.flag("maintenance", h.Maintenance)
	out.flag("slow", h.Slow != Slowness{})
	out.flag("revoked", h.Revoked)
	out.flag("suspended", h.Suspended)
	return out
}

// values shows a quota of zero too, since that allows none.
func (t *Tenant) values() values {
	q, out := &t.Quotas, values{}
	for name, limit := range map[string]int{
		"vms": q.VMs, "cpus": q.CPUs, "memory_mib": q.MemoryMiB, "groups": q.Groups, "rules": q.Rules, "rules_per_group": q.RulesPerGroup,
		"groups_per_vm": q.GroupsPerVM, "members_per_group": q.MembersPerGroup, "floating_addresses": q.FloatingLimit(), "text_mib": q.TextLimit(),
		"disk_mib": q.DiskLimit(), "snapshots": q.SnapshotLimit(), "snapshot_mib": q.SnapshotMiBLimit(), "blocks": q.BlockLimit(),
	} {
		out["quota "+name] = strconv.Itoa(limit)
	}
	return out
}

// manyUses is more than a join token is ever given, unless it is meant to have no limit.
const manyUses = 1 << 30

func (t *Token) values(cal Calendar) values {
	var sessions []string
	for _, s := range t.Sessions {
		sessions = append(sessions, s.describe(cal))
	}
	out := values{"role": string(t.Role), "groups": joined(t.Groups), "sessions": joined(sessions)}
	out.flag("read_only", t.ReadOnly)
	out.flag("independent", t.Independent)
	out.flag("suspended", t.Suspended)
	out.flag("maker_unknown", t.MakerUnknown)
	out.date("expires", cal.Until(t.Expires))
	if t.Uses < manyUses {
		out.number("uses", t.Uses)
	}
	if t.Parent != 0 {
		out["parent"] = t.Parent.String()
	}
	return out
}

func (i *Image) values() values {
	return values{ValueURL: Origin(i.URL), "sha256": hex.EncodeToString(i.SHA256[:])}
}

// ValueURL names the Origin of an image's URL. In a record of release 0.4.0 it is the whole URL.
const ValueURL = "url"

// Origin is a URL's scheme and server. Any other part may hold a credential, even the path.
func Origin(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host}).String()
}

func (c *Controller) values() values {
	out := values{"api": c.APIAddr, "hosts": c.HostsAddr, "peers": c.PeerAddr, "bound": joined(c.Bound), "zone": c.Zone}
	out.flag("joining", c.Key != [32]byte{})
	return out
}

func (n *OutsideNetwork) values() values {
	out := values{"access": "closed"}
	if n.Open {
		out["access"] = "open"
	}
	out.flag("suspended", n.Suspended)
	return out
}
