package revision

// RetriedJoinsAgree refuses to enrol a host again under its key with another zone, rack or capacity.
const RetriedJoinsAgree = Rule(Release050)
