package importer

// spent drops the fields that only the rules of releases before 0.4.0 read. The bridge has converted what they held.
var spent = conversion{replaces: []string{
	"Host.Discards", "Host.Kept", "LedgerHost.Others", "VM.Unclaimed", "VM.DiskRestored", "VM.LastCrash", "VM.Asked",
}}
