// Package publication owns the publication protocol (RFC 8181): its messages, the URI layout of
// the repository, and the client that CAs use.
package publication

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatPointURI returns the rsync URI of the only directory that network asn may write.
// ASN 0 is the trust anchor.
func FormatPointURI(host string, asn uint32) string {
	if asn == 0 {
		return "rsync://" + host + "/repo/ta/"
	}
	return fmt.Sprintf("rsync://%s/repo/as%d/", host, asn)
}

// FormatTrustAnchorURI returns the rsync URI by which certificates name the trust anchor certificate.
func FormatTrustAnchorURI(host string) string { return "rsync://" + host + "/repo/ta.cer" }

// ParsePointURI is the inverse of FormatPointURI.
func ParsePointURI(uri string) (host string, asn uint32, err error) {
	host, directory, _ := strings.Cut(strings.TrimPrefix(uri, "rsync://"), "/")
	number, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(directory, "repo/as"), "/"), 10, 32)
	if host == "" || FormatPointURI(host, uint32(number)) != uri {
		return "", 0, fmt.Errorf("publication point %q is neither rsync://HOST/repo/ta/ nor rsync://HOST/repo/asNUMBER/", uri)
	}
	return host, uint32(number), nil
}
