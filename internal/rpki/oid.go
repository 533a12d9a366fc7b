package rpki

import (
	"encoding/asn1"

	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"
)

type (
	objectID  = asn1.ObjectIdentifier
	bitString = asn1.BitString
)

// Context-specific tags.
const (
	tagConstructed0 cryptobyteasn1.Tag = 0xa0
	tagConstructed1 cryptobyteasn1.Tag = 0xa1
	tagSignerSKI    cryptobyteasn1.Tag = 0x80
	tagURI          cryptobyteasn1.Tag = 0x86
)

var (
	oidIPResources         = objectID{1, 3, 6, 1, 5, 5, 7, 1, 7}
	oidASResources         = objectID{1, 3, 6, 1, 5, 5, 7, 1, 8}
	oidSubjectInfoAccess   = objectID{1, 3, 6, 1, 5, 5, 7, 1, 11}
	oidCertificatePolicies = objectID{2, 5, 29, 32}
	oidResourcePolicy      = objectID{1, 3, 6, 1, 5, 5, 7, 14, 2}
	oidBGPsecRouter        = objectID{1, 3, 6, 1, 5, 5, 7, 3, 30}

	oidAccessRepository   = objectID{1, 3, 6, 1, 5, 5, 7, 48, 5}
	oidAccessManifest     = objectID{1, 3, 6, 1, 5, 5, 7, 48, 10}
	oidAccessSignedObject = objectID{1, 3, 6, 1, 5, 5, 7, 48, 11}
	oidAccessNotification = objectID{1, 3, 6, 1, 5, 5, 7, 48, 13}

	oidSignedData      = objectID{1, 2, 840, 113549, 1, 7, 2}
	oidContentType     = objectID{1, 2, 840, 113549, 1, 9, 3}
	oidMessageDigest   = objectID{1, 2, 840, 113549, 1, 9, 4}
	oidSigningTime     = objectID{1, 2, 840, 113549, 1, 9, 5}
	oidBinarySigning   = objectID{1, 2, 840, 113549, 1, 9, 16, 2, 46}
	oidContentROA      = objectID{1, 2, 840, 113549, 1, 9, 16, 1, 24}
	oidContentManifest = objectID{1, 2, 840, 113549, 1, 9, 16, 1, 26}
	oidContentASPA     = objectID{1, 2, 840, 113549, 1, 9, 16, 1, 49}
	oidContentXML      = objectID{1, 2, 840, 113549, 1, 9, 16, 1, 28}

	oidSHA256          = objectID{2, 16, 840, 1, 101, 3, 4, 2, 1}
	oidRSA             = objectID{1, 2, 840, 113549, 1, 1, 1}
	oidSHA256WithRSA   = objectID{1, 2, 840, 113549, 1, 1, 11}
	oidECDSAWithSHA256 = objectID{1, 2, 840, 10045, 4, 3, 2}
)
