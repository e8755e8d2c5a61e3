package revision

// Rule is a change in what the state machine does with a command. Its value is the revision from which it holds.
type Rule Number

// The rules that came with release 0.3.1.
const (
	// AskedVersions has a VM remember the versions that started and stopped it.
	AskedVersions = Rule(Release031)
	// CheckedControllers refuses a controller at another's address, and lets a removal be repeated.
	CheckedControllers = Rule(Release031)
	// DatedAttachments records when a floating address was taken and attached.
	DatedAttachments = Rule(Release031)
	// DatedBarriers records when each change began to wait for hosts.
	DatedBarriers = Rule(Release031)
	// DrainsWait makes a drain wait for everything that has left the host.
	DrainsWait = Rule(Release031)
	// EditsCountedAsSent counts a group's new rules and new name as the one edit that the API received.
	EditsCountedAsSent = Rule(Release031)
	// FencedClones refuses both machines that claim one host, until the host is revoked.
	FencedClones = Rule(Release031)
	// FollowersWait confirms a change that restates an earlier one only after that one.
	FollowersWait = Rule(Release031)
	// GroupsVersion dates a tenant's groups apart from its members.
	GroupsVersion = Rule(Release031)
	// LoggedExpiry deletes expired tokens by a command of their own, and counts a token's life from the log's time.
	LoggedExpiry = Rule(Release031)
	// NamedDisks gives each placement of a guest a disk, which only a logged order deletes.
	NamedDisks = Rule(Release031)
	// OrderedReports ignores a host's report or note that arrives after a later one.
	OrderedReports = Rule(Release031)
	// PoolsAvoidMachines keeps the addresses of hosts and controllers out of pools, and records them in the history.
	PoolsAvoidMachines = Rule(Release031)
	// ReceiptsByToken keeps the answers to keyed requests with their tenant and query, and shares the room for them.
	ReceiptsByToken = Rule(Release031)
	// RestoresReopen has a restore wait for the backup's witnesses, and roll every tenant out again.
	RestoresReopen = Rule(Release031)
	// RetiredTokens remembers a revoked token whose children were kept.
	RetiredTokens = Rule(Release031)
	// SeatsGivenUp lets a revoked witness resign, and a panel change during a hold.
	SeatsGivenUp = Rule(Release031)
	// TenantsPerHost keeps placement within the number of tenants that a filter holds.
	TenantsPerHost = Rule(Release031)
	// WindowTurns bounds the cost of a verdict, and lets a full window take a narrowing.
	WindowTurns = Rule(Release031)
)

// The rules that came with release 0.4.0.
const (
	// DatedDetachments records when a floating address was taken from a VM.
	DatedDetachments = Rule(Release040)
	// CrashesStop makes a VM whose crash is logged wanted off.
	CrashesStop = Rule(Release040)
	// RenamesReachHosts confirms a new name of a VM or a group only once no host answers to the old one.
	RenamesReachHosts = Rule(Release040)
	// ResizesRestart lets a VM that is to run be resized, and restarts it.
	ResizesRestart = Rule(Release040)
	// StoredOperations keeps what each write still asks of VMs, in place of AskedVersions.
	StoredOperations = Rule(Release040)
	// ControllersPassBarrier has every host acknowledge a controller's new address.
	ControllersPassBarrier = Rule(Release040)
	// UndatedKeysKept keeps the answer to an idempotency key with no date for a day, or refuses the request.
	UndatedKeysKept = Rule(Release040)
	// KeysLastMinutes keeps an idempotency key for three minutes, also if more than 400,000 follow it.
	KeysLastMinutes = Rule(Release040)
	// ValuesInTrail records every altered value of an object, and when a revoked host has gone dark.
	ValuesInTrail = Rule(Release040)
	// ClosedNetworks closes the private networks to VMs, and ends the reports of hosts' other addresses.
	ClosedNetworks = Rule(Release040)
	// FloatingAddressesRest keeps a released floating address from other tenants for a while.
	FloatingAddressesRest = Rule(Release040)
	// FloatingIsPublic lets VMs call the floating pools, and has every host acknowledge a new NAT address first.
	FloatingIsPublic = Rule(Release040)
	// HostsStayOutOfPools refuses the join of a host that has moved to an address in a pool.
	HostsStayOutOfPools = Rule(Release040)
	// TunnelSecrets replaces the tunnel's secret when a host is revoked or removed, and at a restore.
	TunnelSecrets = Rule(Release040)
	// DiskRecords keeps disks and stores as records, and has placement count their room, QEMU's memory and the kinds of hosts.
	DiskRecords = Rule(Release040)
	// ImagesChangeURL lets an image be registered again with the same checksum and another URL, and tells hosts of one that is removed.
	ImagesChangeURL = Rule(Release040)
	// MovesKeepDisks has a move or a drain copy a disk that it is not told to discard.
	MovesKeepDisks = Rule(Release040)
	// TenantsDeletedInSteps cuts a large tenant off at once, and leaves most of its VMs to later commands.
	TenantsDeletedInSteps = Rule(Release040)
	// UpgradeHolds ends every session when the revision rises, since hosts of two releases cannot talk to each other.
	UpgradeHolds = Rule(Release040)
)

// The rules that came with release 0.5.0.
const (
	// SnapshotsKeepScope holds a limited token to the groups of the snapshot that a reset or a move reads, and of its VM for as long as it was being taken.
	SnapshotsKeepScope = Rule(Release050)
	// RemovedHostsLeaveNothing hands on a removed host's sweeps and its mark of the repository, and ends the waits for its lease.
	RemovedHostsLeaveNothing = Rule(Release050)
	// RestoresForceNothing has a restore forget which stops and reboots were to cut the power.
	RestoresForceNothing = Rule(Release050)
	// RepositoryHeeded keeps clones from hosts that lack the snapshot repository, dates the damage that is found there, and lets its keys change under a first snapshot.
	RepositoryHeeded = Rule(Release050)
	// LivesFromCommit counts a block's ttl from when its command is known to be committed.
	LivesFromCommit = Rule(Release050)
	// ExtendedBlocks has a block that is added again remember the terms that it had.
	ExtendedBlocks = Rule(Release050)
	// LastWordKept has a VM remember whether its host last said that it is off.
	LastWordKept = Rule(Release050)
	// MaintenanceHolds has a drain wait for the guests that are being handed to its host, and fail if a guest may run on a kept disk there.
	// It also fails a start whose move off a host in maintenance fails.
	MaintenanceHolds = Rule(Release050)
	// LiveMovesStayLive keeps a live move from going on with a cold one whose guest still runs.
	LiveMovesStayLive = Rule(Release050)
	// CrashesOutliveMoves keeps a VM crashed, with the cause, while its disk is moved.
	CrashesOutliveMoves = Rule(Release050)
	// RepeatsWait has a resize, a suspension or a resumption wait for its VMs even if it asks nothing new of them yet.
	RepeatsWait = Rule(Release050)
	// NamesStayKnown dates each tenant's last rename, and tells its hosts of a new VM's dotted name, of a replaced group and of the whole tenant's quarantine.
	NamesStayKnown = Rule(Release050)
	// PastKnowsRollouts has the history record how far a trail's confirmations lag, when a restore's hold ends, and whose NAT address changes.
	PastKnowsRollouts = Rule(Release050)
	// ResultsHashed keeps a running hash of all results, by which replicas check each other.
	ResultsHashed = Rule(Release050)
	// UpgradeReloads has every host load its tables again when the revision rises.
	UpgradeReloads = Rule(Release050)
	// AddressesRest keeps an address from other tenants for a while whatever it was used for, and all floating ones after a restore.
	AddressesRest = Rule(Release050)
	// ReportedAddressesClose closes to VMs the further addresses that hosts report.
	ReportedAddressesClose = Rule(Release050)
	// FormerSizeKept has a VM that is made larger remember the size of the guest that may still run.
	FormerSizeKept = Rule(Release050)
	// ClosuresCoverPools has a closure take back the opening of the floating pools within it.
	ClosuresCoverPools = Rule(Release050)
	// PoolsAvoidEveryAddress keeps pools apart from hosts' further addresses, those that hosts are yet to join from, and those that controllers bind.
	PoolsAvoidEveryAddress = Rule(Release050)
	// DatedTokens notes the version that made each token that expires, so that a steady clock can time it.
	DatedTokens = Rule(Release050)
	// DatedGroups notes the version that last gave one of a group's rules an end, for the same purpose.
	DatedGroups = Rule(Release050)
	// GivenUpDisksStayOff has the operator's acceptance of a store, and no longer a restore, let a disk boot whose guest has left.
	GivenUpDisksStayOff = Rule(Release050)
	// RestoresSeekLaterDisks has a restore remember kept disks, and boot no disk of its backup whose VM may have gone on with another.
	RestoresSeekLaterDisks = Rule(Release050)
	// SignsStored decides by the vm.Signs of reports and records, and no longer by their words.
	SignsStored = Rule(Release050)
	// DiskRefusalsReworded corrects the refusals that speak of a disk which waits for its VM's next start, or of a rescue disk's move.
	DiskRefusalsReworded = Rule(Release050)
	// SnapshotsInVMsTrails has each entry about a snapshot name the VM that it is of, for those who search by that.
	SnapshotsInVMsTrails = Rule(Release050)
	// ReplacementsSpareOthers keeps a replaced rule's end and description from a rule that the group has already.
	ReplacementsSpareOthers = Rule(Release050)
	// EndedRulesUnlisted has a list's entry whose time has passed name no peer, and describe no rule.
	EndedRulesUnlisted = Rule(Release050)
	// RetriedJoinsAgree refuses to enrol a host again under its key with another zone, rack or capacity.
	RetriedJoinsAgree = Rule(Release050)
	// RestoresDoubtMore has a restore allow for what its backup lacks: a host that is on again, a NAT address, a rescue,
	// a removed pool or resolver, or a floating address that has changed hands.
	// Nor does its review settle who made a token.
	RestoresDoubtMore = Rule(Release050)
	// DraftsBounded refuses to add or remove a rule of a group that its change has made far larger than a quota allows.
	DraftsBounded = Rule(Release050)
	// EmptiedZonesUncounted lets the only host of a zone go to a new one though the zones are at their limit.
	EmptiedZonesUncounted = Rule(Release050)
)
