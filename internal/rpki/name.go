package rpki

import (
	"fmt"
	"strings"
)

// File name extensions of repository objects (RFC 6481).
const (
	ASPAExtension        = ".asa"
	CertificateExtension = ".cer"
	CRLExtension         = ".crl"
	ManifestExtension    = ".mft"
	ROAExtension         = ".roa"
)

const (
	rsyncScheme       = "rsync://"
	httpsScheme       = "https://"
	maxFileNameLength = 255
)

// FormatFileName returns the conventional name of an object that belongs to the key ski.
func FormatFileName(ski [20]byte, extension string) string {
	return fmt.Sprintf("%X%s", ski, extension)
}

// isFileName reports whether a manifest may list name (RFC 9286 section 4.2.2).
func isFileName(name string) bool {
	const lowercase = "abcdefghijklmnopqrstuvwxyz"
	stem, extension, _ := strings.Cut(name, ".")
	return len(name) <= maxFileNameLength && stem != "" && len(extension) == 3 &&
		strings.TrimLeft(extension, lowercase) == "" &&
		strings.TrimLeft(stem, lowercase+"ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_") == ""
}

// splitURI splits uri after its last slash.
func splitURI(uri string) (directory, name string) {
	index := strings.LastIndexByte(uri, '/') + 1
	return uri[:index], uri[index:]
}

func addTrailingSlash(uri string) string { return strings.TrimSuffix(uri, "/") + "/" }
