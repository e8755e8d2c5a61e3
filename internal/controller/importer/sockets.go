package importer

// sockets drops the address at which controllers called an absent host. Such a host now asks its peers.
var sockets = conversion{replaces: []string{"LedgerHost.Socket"}}
