package revision

// The rules by which machines join and rejoin.
const (
	// RetriedJoinsAgree refuses to enrol a host again under its key with another zone, rack or capacity.
	RetriedJoinsAgree = Rule(Release050)
	// SocketsKept remembers where each host's agent listened, also once its lease is lost.
	SocketsKept = Rule(Release050)
	// RestoresDoubtMore has a restore allow for what its backup lacks: a host that is on again, a NAT address, or a rescue.
	// Nor does its review settle who made a token.
	RestoresDoubtMore = Rule(Release050)
)
