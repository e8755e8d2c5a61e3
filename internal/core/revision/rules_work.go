package revision

// DraftsBounded refuses to add or remove a rule of a group that its change has made far larger than a quota allows.
const DraftsBounded = Rule(Release050)
