package revision

const (
	// ReplacementsSpareOthers keeps a replaced rule's end and description from a rule that the group has already.
	ReplacementsSpareOthers = Rule(Release050)
	// EndedRulesUnlisted has a list's entry whose time has passed name no peer, and describe no rule.
	EndedRulesUnlisted = Rule(Release050)
)
