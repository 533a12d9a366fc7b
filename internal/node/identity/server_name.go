package identity

import "strings"

// FormatServerName returns the TLS server name with which a client asks for the CA of network asn.
// A process that hosts many members' CAs selects its certificate by it.
func FormatServerName(asn uint32) string { return formatHost(asn) + ".invalid" }

// ParseServerName returns the network that a result of FormatServerName names, or FederationASN for any other name.
func ParseServerName(name string) uint32 {
	host, hasSuffix := strings.CutSuffix(name, ".invalid")
	if asn, err := parseHost(host); hasSuffix && err == nil {
		return asn
	}
	return FederationASN
}
