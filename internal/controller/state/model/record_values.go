package model

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// Each kind of stored record says here which values the trail shows of it. A test fails for a field that alters
// none of them, unless it lists the field as bookkeeping.

// Value is how one value of an object changed. The empty text stands for none, no and zero.
type Value struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	From, To string
}

// Values are those of one object, by name. A nil map stands for no object.
type Values map[string]string

func (v Values) Number(name string, n int) {
	if n != 0 {
		v[name] = strconv.Itoa(n)
	}
}

func (v Values) Flag(name string, is bool) {
	if is {
		v[name] = "yes"
	}
}

// Text adds a value, unless it is empty.
func (v Values) Text(name, text string) {
	if text != "" {
		v[name] = text
	}
}

func (v Values) date(name string, d Date) {
	if d != 0 {
		v[name] = d.String()
	}
}

// key shows the start of a public key's fingerprint, which is enough to tell it from its predecessor.
func (v Values) key(name string, fingerprint [32]byte) {
	if fingerprint != [32]byte{} {
		v[name] = hex.EncodeToString(fingerprint[:8])
	}
}

func Joined[T any](list []T) string {
	texts := make([]string, len(list))
	for i, item := range list {
		texts[i] = fmt.Sprint(item)
	}
	return strings.Join(texts, " ")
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

// Fingerprints are those that ssh-keygen -l prints.
func Fingerprints(keys []string) (list []string) {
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

func (h *Host) Values() Values {
	out := Values{"rack": h.Rack, "zone": h.Zone}
	out.Number("cpus", h.Capacity.CPUs)
	out.Number("memory_mib", h.Capacity.MemoryMiB)
	out.Number("disk_mib", h.Store.OfferMiB)
	out.Flag("overcommit", h.Store.Overcommit)
	out.key("key", h.Key)
	out.Flag("cordoned", h.Cordoned)
	out.Flag("maintenance", h.Maintenance)
	out.Flag("slow", h.Slow != Slowness{})
	out.Flag("revoked", h.Revoked)
	out.Flag("suspended", h.Suspended)
	return out
}

// Values shows a quota of zero too, since that allows none.
func (t *Tenant) Values() Values {
	q, out := &t.Quotas, Values{}
	for name, limit := range map[string]int{
		"vms": q.VMs, "cpus": q.CPUs, "memory_mib": q.MemoryMiB, "groups": q.Groups, "rules": q.Rules, "rules_per_group": q.RulesPerGroup,
		"groups_per_vm": q.GroupsPerVM, "members_per_group": q.MembersPerGroup, "floating_addresses": q.FloatingLimit(), "text_mib": q.TextLimit(),
		"disk_mib": q.DiskLimit(), "snapshots": q.SnapshotLimit(), "snapshot_mib": q.SnapshotMiBLimit(), "blocks": q.BlockLimit(),
		"address_lists": q.ListLimit(), "list_entries": q.EntryLimit(), "dns_names": q.DomainLimit(), "ranges": q.RangeLimit(),
	} {
		out["quota "+name] = strconv.Itoa(limit)
	}
	for key, value := range t.Labels.Map() {
		out[ValueLabel+key] = "=" + value
	}
	return out
}

// manyUses is more than a join token is ever given, unless it is meant to have no limit.
const manyUses = 1 << 30

func (t *Token) Values(cal Calendar) Values {
	var sessions []string
	for _, s := range t.Sessions {
		sessions = append(sessions, s.describe(cal))
	}
	out := Values{"role": string(t.Role), "groups": Joined(t.Groups), "sessions": Joined(sessions)}
	out.Flag("read_only", t.ReadOnly)
	out.Text("allow", t.Tasks.String())
	t.SignIn.AddValues(out)
	out.Flag("independent", t.Independent)
	out.Flag("suspended", t.Suspended)
	out.Flag("shut_out", t.ShutOut)
	out.Flag("maker_unknown", t.MakerUnknown)
	out.date("expires", cal.Until(t.Expires))
	if t.Uses < manyUses {
		out.Number("uses", t.Uses)
	}
	if t.Parent != 0 {
		out["parent"] = t.Parent.String()
	}
	return out
}

func (i *Image) Values() Values {
	return Values{ValueURL: Origin(i.URL), "sha256": hex.EncodeToString(i.SHA256[:])}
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

func (c *Controller) Values() Values {
	out := Values{"api": c.APIAddr, "hosts": c.HostsAddr, "peers": c.PeerAddr, "bound": Joined(c.Bound), "zone": c.Zone}
	out.Flag("joining", c.Key != [32]byte{})
	return out
}

func (n *OutsideNetwork) Values() Values {
	out := Values{"access": "closed"}
	if n.Open {
		out["access"] = "open"
	}
	out.Flag("suspended", n.Suspended)
	return out
}
