package nftables

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

type feature struct {
	option string
	hook   nft.Hook
	family byte
	rule   nft.Step
}

func features() []feature {
	forward := nft.Hook{Type: "filter", Number: unix.NF_INET_FORWARD}
	return []feature{
		{"NF_TABLES_IPV4", forward, unix.NFPROTO_IPV4, nft.Accept},
		{"NF_TABLES_NETDEV", nft.Hook{Type: "filter", Device: "lo"}, unix.NFPROTO_NETDEV, nft.Accept},
		{"NFT_CT", forward, unix.NFPROTO_IPV4, isTurned},
		{"NF_CONNTRACK_ZONES", forward, unix.NFPROTO_IPV4, replyZone.Is(0, 0)},
		{"NFT_CONNLIMIT", forward, unix.NFPROTO_IPV4, flowCounts.OverLimit(nft.Join(mark, mark), 1)},
		{"NFT_NUMGEN", forward, unix.NFPROTO_IPV4, mark.Becomes(nft.Random(2))},
		{"NFT_MASQ", nft.Hook{Type: "nat", Number: unix.NF_INET_POST_ROUTING}, unix.NFPROTO_IPV4, append(nft.Return, nft.Masquerade...)},
		{"payload writes (recent ones allow them to root alone)", forward, unix.NFPROTO_IPV4, append(nft.Return, dest.Becomes(dest)...)},
	}
}

// explain names what the kernel lacks, after it has refused the tables: its own errors do not say.
// Each feature is tried in a table that the same transaction deletes.
func explain(c *nft.Conn, refusal error) error {
	var missing []string
	for _, f := range features() {
		trial := nft.Table{Family: f.family, Name: "palisade_trial"}
		chain := (&nft.Chain{Name: "trial", Hook: &f.hook}).Rule(f.rule)
		var b nft.Batch
		b.AddTable(trial)
		b.AddSet(trial, flowCounts)
		b.AddChains(trial, chain)
		b.SetRules(trial, chain)
		b.DeleteTable(trial)
		if c.Commit(&b) != nil {
			missing = append(missing, f.option)
		}
	}
	if len(missing) == 0 {
		return fmt.Errorf("the kernel refused the nftables tables: %w", refusal)
	}
	return lacking(strings.Join(missing, ", "), refusal)
}

// lacking blames an error on a missing part of the kernel, unless it is about permission.
func lacking(option string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.EPERM) && !strings.HasPrefix(option, "payload"), errors.Is(err, unix.EACCES):
		return fmt.Errorf("the nftables filter needs root, or CAP_NET_ADMIN: %w", err)
	}
	return fmt.Errorf("the nftables filter needs a kernel with %s: %w", option, err)
}
