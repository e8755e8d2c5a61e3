// Package filtertest is the conformance suite that every filter passes. It
// drives filters through filter.Filter, as an agent would, and judges them by
// real packets alone.
package filtertest

import (
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// The addresses that the suite uses.
var (
	// Pool holds the VMs' addresses.
	Pool = policy.PrefixFrom(netip.MustParsePrefix("10.64.0.0/16"))
	// Outside holds the addresses beyond the fleet, and a controller's. Every host has a route to it.
	Outside = policy.PrefixFrom(netip.MustParsePrefix("203.0.113.0/24"))
)

// Deliver takes an IPv4 packet, or any other frame's payload. It may be called
// from any goroutine, and does not keep the bytes.
type Deliver func(packet []byte)

// NewNetwork makes an empty network that lasts as long as the test. It gives
// outside every packet that a host sends on to Outside or FloatingPool and, if it can, every packet
// that a VM gets through to a host itself. One for which MayAnswerNAT holds goes to that host's filter instead.
type NewNetwork func(t *testing.T, outside Deliver) Network

// Network joins hosts.
type Network interface {
	// AddHost starts a host whose filter has no policy and no lease.
	AddHost(id.Host) Host
	// Settle returns once the packets sent so far have been judged at both ends, and they and their resets delivered.
	Settle()
	// Now reads the hosts' clock.
	Now() time.Time
	// Sleep moves the hosts' clocks on by at least d, which may be days.
	Sleep(d time.Duration)
}

// Host is a filter and the machine around it.
type Host interface {
	filter.Filter
	filter.Flows
	filter.Meter
	filter.Mover
	filter.Names
	filter.Counter
	// Tunnel is where other hosts reach this one. Its address is the host's NAT address too.
	Tunnel() policy.Endpoint
	// Plug connects a VM, with room for flow.MinRoom records. The policy may not know it yet, or ever.
	Plug(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver Deliver) Port
	// FromOutside has an IPv4 packet arrive untunnelled, as if routed to the host.
	FromOutside(packet []byte)
	// FromHost has the host itself send an IPv4 packet to Outside.
	FromHost(packet []byte)
	// Wipe takes the filter's tables and records away without telling it. Ports stay plugged.
	Wipe()
}

// Tamperer is a Host whose filter other programs can reach.
type Tamperer interface {
	// Tamper does what a reload of another firewall might, such as detaching the filter.
	Tamper()
}

// Router is a Host that routes its VMs' addresses to itself, and so must be told of those that lie in ranges.
type Router interface {
	PlugRanged(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver Deliver) Port
}

// Port is a VM's end of its connection to the filter.
type Port interface {
	// Send sends an IP packet as it is, of either version, as the VM would to its gateway.
	Send(packet []byte)
	Close()
}

// LinkPort is a Port with a link layer, which a VM could try to forge.
type LinkPort interface {
	Port
	// SendFrame sends to the gateway's MAC address, or to all for ARP, from any address.
	SendFrame(from [6]byte, etherType uint16, payload []byte)
}

// Run runs the suite, each case on a network of its own.
func Run(t *testing.T, newNetwork NewNetwork) {
	for _, c := range []struct {
		name string
		run  func(*world)
	}{
		{"AllowedFlowsPassBothWays", allowedFlowsPassBothWays},
		{"BothEndsNeedARule", bothEndsNeedARule},
		{"RepliesNeedTheirFlow", repliesNeedTheirFlow},
		{"RevocationCutsOpenFlows", revocationCutsOpenFlows},
		{"ResponderJudgesTheWholeFlow", responderJudgesTheWholeFlow},
		{"ResponderSeesTheInitiatorsGroups", responderSeesTheInitiatorsGroups},
		{"RefusedFlowHasNoReplies", refusedFlowHasNoReplies},
		{"TheInitiatorsHostReadsNoRule", theInitiatorsHostReadsNoRule},
		{"RelatedICMP", relatedICMP},
		{"OnlyAFlowsEndsReportErrors", onlyAFlowsEndsReportErrors},
		{"Fragments", fragments},

		{"AConnectionLivesByItsSYN", aConnectionLivesByItsSYN},
		{"ADatagramPassesByEitherDirection", aDatagramPassesByEitherDirection},
		{"PeersFindEachOtherAgain", peersFindEachOtherAgain},
		{"TheInitiatorsHostNeedsNoRecord", theInitiatorsHostNeedsNoRecord},
		{"ALostRecordEndsItsConnection", aLostRecordEndsItsConnection},
		{"RecordsOutliveARepair", recordsOutliveARepair},
		{"StraySegmentsOpenNothing", straySegmentsOpenNothing},
		{"ASYNCarriesNoDataUntilItIsAnswered", aSYNCarriesNoDataUntilItIsAnswered},
		{"ABareSYNEndsItsOwnConnection", aBareSYNEndsItsOwnConnection},
		{"PortsCanBeUsedTheOtherWayRound", portsCanBeUsedTheOtherWayRound},
		{"ALateSYNOrAForgedEndCostsNothing", aLateSYNOrAForgedEndCostsNothing},
		{"OnlyAnEchoReplyAnswersAnEcho", onlyAnEchoReplyAnswersAnEcho},
		{"OtherProtocolsAreDatagrams", otherProtocolsAreDatagrams},
		{"IdleRecordsEnd", idleRecordsEnd},
		{"TheOutsideHasRecordsToo", theOutsideHasRecordsToo},

		{"NothingIsEvictedWhileThereIsRoom", nothingIsEvictedWhileThereIsRoom},
		{"FloodsEvictNoConnectionAndRefuseNoFlow", floodsEvictNoConnectionAndRefuseNoFlow},
		{"AFullVMRefusesAndSparesItsNeighbours", aFullVMRefusesAndSparesItsNeighbours},
		{"DropsAreCountedByReason", dropsAreCountedByReason},
		{"EachDirectionIsHeldToItsBandwidth", eachDirectionIsHeldToItsBandwidth},
		{"DeniedPacketsSpendNoAllowance", deniedPacketsSpendNoAllowance},
		{"ANewBandwidthHoldsAtOnce", aNewBandwidthHoldsAtOnce},
		{"OnlyBytesThatPassAreCounted", onlyBytesThatPassAreCounted},

		{"LiveFlowsAreListed", liveFlowsAreListed},
		{"HalfClosedConnectionsAreListed", halfClosedConnectionsAreListed},
		{"StoppedAnswersGetTheirReason", stoppedAnswersGetTheirReason},
		{"RefusalsAreLogged", refusalsAreLogged},
		{"AFloodOfRefusalsStaysInItsLane", aFloodOfRefusalsStaysInItsLane},
		{"MasqueradedFlowsAreNoted", masqueradedFlowsAreNoted},
		{"AFloodOfFlowsCostsOnlyItsOwnNotes", aFloodOfFlowsCostsOnlyItsOwnNotes},

		{"ABlockBeatsEveryRule", aBlockBeatsEveryRule},
		{"ABlockedAddressReportsOnNoFlow", aBlockedAddressReportsOnNoFlow},
		{"ABlocksDirectionIsWhoOpened", aBlocksDirectionIsWhoOpened},
		{"ABlockHoldsBetweenVMs", aBlockHoldsBetweenVMs},
		{"ABlockHoldsOnTheWayToAFloatingAddress", aBlockHoldsOnTheWayToAFloatingAddress},
		{"BlocksOfEverySizeHold", blocksOfEverySizeHold},
		{"ALiftWaitsForTheFloor", aLiftWaitsForTheFloor},
		{"ABlockFollowsALiveMove", aBlockFollowsALiveMove},
		{"ASwapOfAListCutsOnlyWhatLeaves", aSwapOfAListCutsOnlyWhatLeaves},
		{"ALongSwapOfAListKeepsAllElse", aLongSwapKeepsAllElse},
		{"EntriesOfEverySizeHold", entriesOfEverySizeHold},
		{"AListHoldsOnlyTheOutside", aListHoldsOnlyTheOutside},
		{"AListAdmitsNoMasqueradedCaller", aListAdmitsNoMasqueradedCaller},
		{"AnAddressInTheMostListsIsInEach", anAddressInTheMostListsIsInEach},
		{"AnAddressThatIsHandedBetweenListsLosesNothing", anAddressThatIsHandedBetweenListsLosesNothing},
		{"AListedEndIsBilledAndLimitedAsTheOutside", aListedEndIsBilledAndLimitedAsTheOutside},
		{"AListFollowsALiveMove", aListFollowsALiveMove},
		{"RandomListsMeanTheirEntries", randomListsMeanTheirEntries},
		{"AHostEndsAnExpiredRuleByItself", aHostEndsAnExpiredRuleByItself},
		{"GrantWaitsForTheFloor", grantWaitsForTheFloor},
		{"RegrantWaitsForTheFloor", regrantWaitsForTheFloor},
		{"ALoadCarriesLaterChanges", aLoadCarriesLaterChanges},
		{"MoveWaitsForTheFloor", moveWaitsForTheFloor},
		{"SwapsUnderTraffic", swapsUnderTraffic},
		{"ClearingEndsIngressAlone", clearingEndsIngressAlone},
		{"NeighbourChurnDropsNothing", neighbourChurnDropsNothing},
		{"RandomWindows", randomWindows},
		{"LongWindowsDropNothingAllowed", longWindowsDropNothingAllowed},
		{"AFlowThatIsHandedBetweenGroupsLosesNothing", aFlowThatIsHandedBetweenGroupsLosesNothing},

		{"NothingPassesWithoutALease", nothingPassesWithoutALease},
		{"LeaseEndsAtItsDeadline", leaseEndsAtItsDeadline},
		{"EndLeaseStopsAllAtOnce", endLeaseStopsAllAtOnce},
		{"ExtendNeverShortens", extendNeverShortens},
		{"WipeStartsANewLife", wipeStartsANewLife},
		{"ResetKeepsLeaseAndFlows", resetKeepsLeaseAndFlows},
		{"UpdatesOutOfOrderAreRefused", updatesOutOfOrderAreRefused},
		{"ATenantCatchesUpBehindTheHead", aTenantCatchesUpBehindTheHead},

		{"TheWall", theWall},
		{"StaleHostCannotReachTheNextOwner", staleHostCannotReachTheNextOwner},
		{"NextOwnerInheritsNoFlow", nextOwnerInheritsNoFlow},
		{"UnknownVMIsClosed", unknownVMIsClosed},
		{"Spoofing", spoofing},
		{"HostsAreOutOfReach", hostsAreOutOfReach},
		{"OutsideAddresses", outsideAddresses},
		{"PrivateNetworksAreClosedUntilOpened", privateNetworksAreClosedUntilOpened},
		{"ClosingANetworkCutsItsFlows", closingANetworkCutsItsFlows},
		{"AnExpectedHostIsOutOfReach", anExpectedHostIsOutOfReach},
		{"AHostsFurtherAddressIsOutOfReach", aHostsFurtherAddressIsOutOfReach},
		{"AResolverIsOpenOnlyForQueries", aResolverIsOpenOnlyForQueries},
		{"EveryBitOfTheTunnelsSecretCounts", everyBitOfTheTunnelsSecretCounts},
		{"TheSecretChangesWithNoLoss", theSecretChangesWithNoLoss},

		{"AFloatingAddressStandsForItsVM", aFloatingAddressStandsForItsVM},
		{"ErrorsAndFragmentsAreTranslated", errorsAndFragmentsAreTranslated},
		{"AFlowKeepsItsAddress", aFlowKeepsItsAddress},
		{"ADetachedAddressComesBackWithNoFlows", aDetachedAddressComesBackWithNoFlows},
		{"AMissedDetachmentEndsItsFlows", aMissedDetachmentEndsItsFlows},
		{"ADetachmentDuringALoadEndsItsFlows", aDetachmentDuringALoadEndsItsFlows},
		{"AFloatingAddressMovesWithTheFloor", aFloatingAddressMovesWithTheFloor},
		{"TheWallHoldsThroughFloatingAddresses", theWallHoldsThroughFloatingAddresses},

		{"VMsCallFloatingAddresses", vmsCallFloatingAddresses},
		{"OnlyAHostCanSendFromAFloatingAddress", onlyAHostCanSendFromAFloatingAddress},
		{"ARoutersErrorIsAboutThePacketWithin", aRoutersErrorIsAboutThePacketWithin},
		{"AShortQuoteStillTellsThePathsMTU", aShortQuoteStillTellsThePathsMTU},
		{"EachFlightIsJudgedAtItsOwnEnd", eachFlightIsJudgedAtItsOwnEnd},
		{"OnlyARuleForAnyoneAdmitsAMasqueradedCaller", onlyARuleForAnyoneAdmitsAMasqueradedCaller},
		{"AStrangersFlowEndsWhenAHostTakesItsAddress", aStrangersFlowEndsWhenAHostTakesItsAddress},
		{"AnAddressThatItsHostIsLeavingIsNoStrangersYet", anAddressThatItsHostIsLeavingIsNoStrangersYet},
		{"OnlyMasqueradingPortsAreAnswered", onlyMasqueradingPortsAreAnswered},
		{"ANewNATAddressCallsNoPoolUntilItIsKnown", aNewNATAddressCallsNoPoolUntilItIsKnown},
		{"ErrorsAndLargeDatagramsMakeBothFlights", errorsAndLargeDatagramsMakeBothFlights},
		{"ACallFollowsAnAddressThatLeavesItsHost", aCallFollowsAnAddressThatLeavesItsHost},

		{"TheDirectoryIsTheHeadUnderALease", theDirectoryIsTheHeadUnderALease},
		{"AQueryIsJudgedAsTheVMsOwnPacket", aQueryIsJudgedAsTheVMsOwnPacket},
		{"AnAnswerOpensOnlyWhatARuleNames", anAnswerOpensOnlyWhatARuleNames},
		{"ARuleForANameLetsItBeLookedUp", aRuleForANameLetsItBeLookedUp},
		{"ARevocationCutsAFlowByName", aRevocationCutsAFlowByName},
		{"ASwapOfNamesLosesNothing", aSwapOfNamesLosesNothing},
		{"AFlowOutlivesItsAnswer", aFlowOutlivesItsAnswer},
		{"ANamedEndIsBilledAndLimitedAsTheOutside", aNamedEndIsBilledAndLimitedAsTheOutside},
		{"AnOldAnswerKeepsNoLaterFlow", anOldAnswerKeepsNoLaterFlow},
		{"ABusyVMKeepsTheAnswersOfItsFlows", aBusyVMKeepsTheAnswersOfItsFlows},
		{"AnAnswerCoversAFlowFromBeforeNames", anAnswerCoversAFlowFromBeforeNames},
		{"AnAnswerOpensNothingThatIsBarred", anAnswerOpensNothingThatIsBarred},
		{"AWildcardOpensNoPrivateAddress", aWildcardOpensNoPrivateAddress},
		{"TheNextVMInheritsNoAnswer", theNextVMInheritsNoAnswer},
		{"QueriesStopWithTheFlows", queriesStopWithTheFlows},
		{"AnAddressInTheMostListsHasAnyNumberOfNames", anAddressInTheMostListsHasAnyNumberOfNames},
		{"AnswersFollowALiveMove", answersFollowALiveMove},
		{"AFullVMKeepsWhatItsRulesNeed", aFullVMKeepsWhatItsRulesNeed},
		{"RandomNamesMeanTheirAnswers", randomNamesMeanTheirAnswers},

		{"TwinsInARangeTalkOnlyWithinTheirTenants", twinsInARangeTalkOnlyWithinTheirTenants},
		{"APacketToItsSendersAddressReachesNoTwin", aPacketToItsSendersAddressReachesNoTwin},
		{"TwinsInARangeKeepTheirOwnAnswers", twinsInARangeKeepTheirOwnAnswers},
		{"TwinsInARangeHaveTheirOwnFloatingAddresses", twinsInARangeHaveTheirOwnFloatingAddresses},
		{"AFreeAddressOfARangeIsNotTheOutside", aFreeAddressOfARangeIsNotTheOutside},
		{"ARangeCutsAtOnceAndEndsWithTheFloor", aRangeCutsAtOnceAndEndsWithTheFloor},
		{"TheOutsideCannotUseARange", theOutsideCannotUseARange},
		{"AHostStillReachesTheAddressesOfARange", aHostStillReachesTheAddressesOfARange},
		{"ARangeOverAPoolTakesNothingFromItsHolders", aRangeOverAPoolTakesNothingFromItsHolders},
		{"ARangeMayHoldHostsAndFloatingAddresses", aRangeMayHoldHostsAndFloatingAddresses},
		{"ARangeHidesNoResolver", aRangeHidesNoResolver},
		{"NoNameOrListOpensARange", noNameOrListOpensARange},
		{"OneChangeGivesAnAddressOfARangeToAnotherVM", oneChangeGivesAnAddressOfARangeToAnotherVM},
		{"TwinsInARangeSurviveALiveMove", twinsInARangeSurviveALiveMove},

		{"NeighboursCallAFloatingAddressThroughALiveMove", neighboursCallAFloatingAddressThroughALiveMove},
		{"AStaleRelayGainsNothing", aStaleRelayGainsNothing},
		{"FlowsSurviveALiveMove", flowsSurviveALiveMove},
		{"CarriedFlowsAreJudgedAfresh", carriedFlowsAreJudgedAfresh},
		{"CarriedFlowsKeepTheirAge", carriedFlowsKeepTheirAge},
		{"AMoveThatIsCalledOffLosesNothing", aMoveThatIsCalledOffLosesNothing},
		{"FloatingFlowsMoveAndMasqueradedOnesEnd", floatingFlowsMoveAndMasqueradedOnesEnd},
		{"ADetachmentDuringAMoveEndsItsFlows", aDetachmentDuringAMoveEndsItsFlows},

		{"TwinFlowsGetPortsOfTheirOwn", twinFlowsGetPortsOfTheirOwn},
		{"TheNATAddressOnlyAnswers", theNATAddressOnlyAnswers},
		{"ErrorsAreMasqueraded", errorsAreMasqueraded},
		{"OtherProtocolsNeedAFloatingAddress", otherProtocolsNeedAFloatingAddress},
		{"WhatCrossesTheUplinkWholeGetsThrough", whatCrossesTheUplinkWholeGetsThrough},
		{"FragmentsNeedAFloatingAddress", fragmentsNeedAFloatingAddress},
		{"MasqueradingPortsAreNeverTheHosts", masqueradingPortsAreNeverTheHosts},
		{"NoVMCallsANATAddress", noVMCallsANATAddress},
		{"AllRoutesReplaceTheOld", allRoutesReplaceTheOld},
		{"AnEndedFlowsPortRests", anEndedFlowsPortRests},
		{"APeersFragmentsKeepItsPort", aPeersFragmentsKeepItsPort},
		{"AnAddressesNextVMInheritsNoRefusal", anAddressesNextVMInheritsNoRefusal},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, newNetwork)
			c.run(w)
			w.checkForbidden()
		})
	}
}
