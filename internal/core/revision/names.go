package revision

// NamesStayKnown dates each tenant's last rename, and tells its hosts of a new VM's dotted name and of the whole tenant's quarantine.
const NamesStayKnown = Rule(Release050)
