package client

// Mark tells a tenant, a holding of a floating address or a quarantine from another that has taken its place. It is opaque.
// It never changes, as a date does when the cluster's time of day is corrected.
type Mark string
