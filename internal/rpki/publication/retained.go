package publication

// RetainedPrefixFormat, with a member's ASN, starts the file name of the trust anchor's copy of one of that member's ROAs.
const RetainedPrefixFormat = "member%d-"
