package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/palisade-cloud/palisade/internal/core/maximum"
	"github.com/palisade-cloud/palisade/internal/core/seed"
)

// Limits that no quota lifts. They bound the time that one command holds up all others.
const (
	MaxEdits          = 5000 // in one change
	MaxVMsPerChange   = 1000 // created by one change
	MaxRulesPerChange = 50_000
	MaxRulesPerGroup  = 1000 // each way
	MaxGroupsPerVM    = 16   // the kernel filter has no room for more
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
	return newer + fmt.Sprintf("%d VMs, %d CPUs, %d MiB, %d groups, %d rules, %d rules a group, %d groups a VM, %d members a group, %d floating addresses and %d MiB of text",
		q.VMs, q.CPUs, q.MemoryMiB, q.Groups, q.Rules, q.RulesPerGroup, q.GroupsPerVM, q.MembersPerGroup, q.FloatingLimit(), q.TextLimit())
}

// DefaultSize is that of a VM that is given no other.
func DefaultSize() Size { return Size{CPUs: 1, MemoryMiB: 512} }

func (q Quotas) check() *Error {
	switch {
	case min(q.VMs, q.CPUs, q.MemoryMiB, q.Groups, q.Rules, q.RulesPerGroup, q.GroupsPerVM, q.MembersPerGroup, q.FloatingLimit(), q.TextLimit(), q.DiskLimit(), q.SnapshotLimit(), q.SnapshotMiBLimit(), q.BlockLimit()) < 0:
		return refuse(CodeInvalid, "quotas", "a quota cannot be negative")
	case q.RulesPerGroup > MaxRulesPerGroup:
		return refuse(CodeInvalid, "quotas.rules_per_group", "a group can have at most %d rules each way", MaxRulesPerGroup)
	case q.BlockLimit() > MaxBlocks:
		return refuse(CodeInvalid, "quotas.blocks", "a tenant can have at most %d blocks", MaxBlocks)
	case q.GroupsPerVM > MaxGroupsPerVM:
		return refuse(CodeInvalid, "quotas.groups_per_vm", "a VM can be in at most %d groups", MaxGroupsPerVM)
	}
	return nil
}

func (a Size) check() *Error {
	switch {
	case a.CPUs < 1 || a.CPUs > maxCPUs:
		return refuse(CodeInvalid, "cpus", "the number of CPUs must be from 1 to %d", maxCPUs)
	case a.MemoryMiB < 1 || a.MemoryMiB > maxMemoryMiB:
		return refuse(CodeInvalid, "memory_mib", "memory must be from 1 to %d MiB", maxMemoryMiB)
	}
	return nil
}

// cleanWord trims a name and checks that it is safe in a path, a host name and a terminal.
func cleanWord(field, word string) (string, *Error) {
	word = strings.TrimSpace(word)
	if word == "" || len(word) > MaxNameLength {
		return "", refuse(CodeInvalid, field, "a name must have 1 to %d characters", MaxNameLength)
	}
	for i, c := range word {
		plain := c < utf8.RuneSelf && (unicode.IsLetter(c) || unicode.IsDigit(c))
		if !plain && (i == 0 || !strings.ContainsRune("-_.", c)) {
			return "", refuse(CodeInvalid, field,
				"%q cannot have %q there: a name starts with a letter or digit, and goes on with those, '-', '_' and '.'", word, c)
		}
	}
	return word, nil
}

// cleanName is cleanWord for objects that can also be named by id.
func cleanName[ID any](name string, parseID func(string) (ID, bool)) (string, *Error) {
	name, err := cleanWord("name", name)
	if _, isID := parseID(name); isID {
		return "", refuse(CodeInvalid, "name", "%q would be taken for an id; choose another name", name)
	}
	return name, err
}

// cleanEndName is cleanName for groups and VMs, in whose place a rule or a flow can give an address.
func cleanEndName[ID any](name string, parseID func(string) (ID, bool)) (string, *Error) {
	name, err := cleanName(name, parseID)
	if err == nil && strings.Count(name, ".") == 3 && strings.Trim(name, "0123456789.") == "" {
		return "", refuse(CodeInvalid, "name", "%q would be taken for an address; choose another name", name)
	}
	return name, err
}

// cleanText trims one line of free text.
func cleanText(field, text string, limit int) (string, *Error) {
	switch text = strings.TrimSpace(text); {
	case len(text) > limit:
		return "", refuse(CodeInvalid, field, "%s is %d bytes long; the limit is %d", field, len(text), limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return "", refuse(CodeInvalid, field, "%s must be one line of UTF-8 text, with no control characters", field)
	}
	return text, nil
}

func cleanLabels(labels map[string]string) (map[string]string, *Error) {
	if len(labels) == 0 {
		return nil, nil
	}
	if len(labels) > MaxLabels {
		return nil, refuse(CodeInvalid, "labels", "a VM can have at most %d labels", MaxLabels)
	}
	clean := make(map[string]string, len(labels))
	for _, given := range slices.Sorted(maps.Keys(labels)) {
		key, err := cleanWord("labels", given)
		if err == nil {
			clean[key], err = cleanText("labels."+key, labels[given], MaxTextLength)
		}
		if err != nil {
			return nil, err
		}
	}
	return clean, nil
}

func cleanSSHKeys(keys []string) ([]string, *Error) {
	if len(keys) > MaxSSHKeys {
		return nil, refuse(CodeInvalid, "ssh_keys", "a VM can have at most %d SSH keys", MaxSSHKeys)
	}
	var clean []string
	for _, given := range keys {
		if strings.Contains(given, "PRIVATE KEY") {
			return nil, refuse(CodeInvalid, "ssh_keys", "that is a private key; give the public one, from the .pub file")
		}
		key, err := cleanText("ssh_keys", strings.TrimPrefix(given, "\ufeff"), MaxSSHKeyLength)
		if err != nil {
			return nil, err
		}
		if key != "" {
			clean = append(clean, key)
		}
	}
	return clean, nil
}

// shown cuts input that was never validated down to what a message can quote.
func shown(text string) string { return cut(strings.TrimSpace(text), MaxNameLength) }

func cut(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}
