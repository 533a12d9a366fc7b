package bgp

// Features is a set of extensions between Pathseal routers.
type Features uint32

// The defined features. A session may use those that both sides offer.
const (
	// FeatureExportClass means that the router marks routes for customers only with OTC on iBGP.
	FeatureExportClass Features = 1 << iota
	// FeatureKeyRequests is offered only by release 0.3, which also has a meaning for the unnamed bits.
	FeatureKeyRequests
	// FeatureCompactResign lets a router send only the changed signatures of a route.
	FeatureCompactResign
	// FeatureBGPsecConfigured means that the router offers BGPsec whenever it has a view.
	FeatureBGPsecConfigured
	// FeaturePacked means that the router verifies and extends packed signatures.
	FeaturePacked
	_
	_
	// FeatureMissingKeys lets a router name revoked keys. A peer that has missed the revocation of its key stops signing with it.
	FeatureMissingKeys
	_
	// FeatureRelay lets a router reach its caches through the peer.
	FeatureRelay
	// FeatureAwaitsView asks a relay peer to send no route before the router's first ROUTE-REFRESH.
	FeatureAwaitsView
	// FeatureRestartRounds lets routers that restart together find out when their tables are complete.
	FeatureRestartRounds Features = 0x1000
	// FeaturePathKeys lets an unsigned route name the keys of the signatures that were removed from it.
	FeaturePathKeys Features = 0x2000
	// FeatureRetainsRoutes means that the router retains its peer's routes, and will do so for twice its restart time or until End-of-RIB.
	// It describes the sender alone.
	FeatureRetainsRoutes Features = 0x80000
	// FeatureAwaitsTables means that the router has restarted, and withholds End-of-RIB. It outlasts the Restart State bit.
	FeatureAwaitsTables Features = 0x400000
	// FeatureAnnouncesDeferral means that the router withholds End-of-RIB only with FeatureAwaitsTables or after a restart round.
	FeatureAnnouncesDeferral Features = 0x800000
	// FeatureRetiredKeys means that the router can tell a retired key from a revoked one, and so takes its routes signed.
	FeatureRetiredKeys Features = 0x4000
	// FeatureRelayOnly means that the router signs, and obeys FeatureRequiresBGPsec.
	FeatureRelayOnly Features = 0x8000
	// FeatureBatchSignatures means that the router verifies and forwards packed attestations that share a signature.
	FeatureBatchSignatures Features = 0x10000
	// FeatureRequiresBGPsec means that a relay session on which the router receives no BGPsec carries no route in either direction.
	FeatureRequiresBGPsec Features = 0x20000
	// FeatureAbbreviatedKeys means that the router takes the abbreviated keys of key communities as path keys too.
	FeatureAbbreviatedKeys Features = 0x40000
)

// FeatureReplacementQuery lets a router ask an iBGP peer whether a withdrawal would leave it without a route.
const FeatureReplacementQuery Features = 0x800

// Has reports whether f contains all of features.
func (f Features) Has(features Features) bool { return f&features == features }

// ExtensionSubtype selects the format of an extension message's body.
type ExtensionSubtype uint8

// Each feature has 16 subtypes, which start at these values.
const (
	SubtypeMissingKeys   ExtensionSubtype = 0x13
	SubtypeCompactResign ExtensionSubtype = 0x20
	SubtypePacked        ExtensionSubtype = 0x30
	SubtypeRelay         ExtensionSubtype = 0x40
	SubtypeRestartRound  ExtensionSubtype = 0x60
)

// TypeExtension is the type that Session.ReadMessages gives an extension message. On the wire it
// is a ROUTE-REFRESH with a private-use SAFI, the subtype in the third octet, and the body appended.
const TypeExtension MessageType = 0xff

const extensionPrefixLength = 4

// GetMaxExtensionLength returns the limit on the body of an extension message.
func (e Encoding) GetMaxExtensionLength() int {
	return e.GetMaxMessageLength() - HeaderLength - extensionPrefixLength
}

// AppendExtension appends an extension message. The session must have negotiated the feature of
// subtype, and body must not exceed its Encoding.GetMaxExtensionLength.
func AppendExtension(dst []byte, subtype ExtensionSubtype, body []byte) []byte {
	return FinishExtension(append(BeginExtension(dst, subtype), body...), len(dst))
}

// BeginExtension starts an extension message whose body the caller appends in place.
func BeginExtension(dst []byte, subtype ExtensionSubtype) []byte {
	return append(appendHeader(dst, TypeRouteRefresh), 0, IPv4.AFI(), byte(subtype), safiExtension)
}

// FinishExtension completes the message that BeginExtension started when len(dst) was start.
func FinishExtension(dst []byte, start int) []byte { return finishMessage(dst, start) }

// parseExtension decodes the body of a ROUTE-REFRESH with safiExtension.
func parseExtension(body []byte) Message {
	return Message{Type: TypeExtension, Subtype: ExtensionSubtype(body[2]), Body: body[extensionPrefixLength:]}
}

// IsRelayExtension reports whether a message from SplitMessage or Session.ReadMessages belongs to FeatureRelay.
func (m Message) IsRelayExtension() bool {
	if m.Type == TypeRouteRefresh && m.Body[3] == safiExtension {
		m = parseExtension(m.Body)
	}
	return m.Type == TypeExtension && m.Subtype&^0x0f == SubtypeRelay
}
