package record

// A Shedding is a moment at which a host began or ceased to deny a tenant because it could not keep up with its changes.
type Shedding struct {
	Host   Host
	Tenant Tenant
	At     Time
	Ends   bool
}
