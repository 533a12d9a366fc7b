package identity

// FormatServerName returns the TLS server name with which a client asks for the CA of network asn.
// A process that hosts many members' CAs selects its certificate by it.
func FormatServerName(asn uint32) string { return formatHost(asn) + ".invalid" }
