package bgpsec

import (
	"encoding/binary"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// The extension messages of bgp.FeatureCompactResign.
const (
	// SubtypeResign carries routes that differ from the sender's previous ones only in the keys and
	// signatures of their most recent hops. Its body is flags (1) and a sequence of groups:
	//
	//	family (1), hop count (1), changed hop count (1), route count (2), SKI (20) per changed hop
	//	per route: NLRI, BaseTag (4), r || s (64) per changed hop, and with flagHints a p256.Hint (32) for each
	SubtypeResign = bgp.SubtypeCompactResign
	// SubtypeUpdateRequest asks for full UPDATEs in place of re-signs that matched no stored route.
	// Its body is a sequence of family (1) and NLRI.
	SubtypeUpdateRequest = bgp.SubtypeCompactResign + 1
)

const (
	resignHeaderLength = 5
	signatureLength    = len(p256.Signature{})
	maxNLRILength      = 17
	hintLength         = len(p256.Hint{})

	flagHints = 1 << 0
	// flagContinued means that the next message follows at once and has more routes of the same batch.
	flagContinued = 1 << 1
)

var errMalformedResign = &bgp.Notification{
	Code: bgp.CodeUpdate, Reason: "a compact re-sign message is truncated or has an invalid flag, family, prefix or hop count",
}

// BaseTag identifies the unchanged hops of a re-signed route. It is the start of the most recent
// unchanged signature, which covers all older hops, or zero if every hop changed.
type BaseTag [4]byte

// GetBaseTag returns the tag of the unchanged signatures, the most recent first.
func GetBaseTag(unchanged []p256.Signature) BaseTag {
	if len(unchanged) == 0 {
		return BaseTag{}
	}
	return BaseTag(unchanged[0][:])
}

// ResignEncoder appends re-signs to a buffer of messages. The zero value has no message open.
type ResignEncoder struct {
	// SendsHints adds a hint to every changed signature. It requires extended messages.
	SendsHints bool
	// These are offsets in the buffer. groupStart is zero while no message is open.
	messageStart, bodyStart, groupStart int
	routeCount                          uint16
}

// AppendRoute appends a route whose changedCount most recent hops are new. continuesGroup means that
// its family, hops and changedCount are those of the previous route. Until Finish, the caller
// appends nothing else to dst. hints may have any length.
func (e *ResignEncoder) AppendRoute(
	dst []byte, encoding bgp.Encoding, prefix bgp.Prefix, path Path, hints []p256.Hint, changedCount int, continuesGroup bool,
) []byte {
	maxLength := resignHeaderLength + maxNLRILength + len(BaseTag{}) + changedCount*(skiLength+signatureLength)
	var flags byte
	if e.SendsHints {
		flags = flagHints
		maxLength += changedCount * hintLength
	}
	if e.groupStart != 0 && len(dst)-e.messageStart+maxLength > encoding.GetMaxMessageLength() {
		dst[e.bodyStart] |= flagContinued
		dst = e.Finish(dst)
	}
	if e.groupStart == 0 {
		e.messageStart = len(dst)
		continuesGroup = false
		dst = append(bgp.BeginExtension(dst, SubtypeResign), flags)
		e.bodyStart = len(dst) - 1
	}
	if !continuesGroup {
		e.groupStart = len(dst)
		e.routeCount = 0
		dst = append(dst, byte(prefix.Family), byte(len(path.Hops)), byte(changedCount), 0, 0)
		for index := range changedCount {
			dst = append(dst, path.Hops[index].SKI[:]...)
		}
	}
	e.routeCount++
	binary.BigEndian.PutUint16(dst[e.groupStart+3:], e.routeCount)
	tag := GetBaseTag(path.Signatures[changedCount:])
	dst = append(prefix.AppendNLRI(dst), tag[:]...)
	for index := range changedCount {
		dst = append(dst, path.Signatures[index][:]...)
	}
	for index := 0; e.SendsHints && index < changedCount; index++ {
		hint := &p256.Hint{}
		if index < len(hints) {
			hint = &hints[index]
		}
		dst = append(dst, hint[:]...)
	}
	return dst
}

// Finish completes the open message, if there is one.
func (e *ResignEncoder) Finish(dst []byte) []byte {
	if e.groupStart == 0 {
		return dst
	}
	e.groupStart = 0
	return bgp.FinishExtension(dst, e.messageStart)
}

// Resign is one route of a SubtypeResign message. It aliases the message.
type Resign struct {
	Prefix bgp.Prefix
	// StartsGroup is false if HopCount, ChangedCount and the SKIs are those of the previous route.
	StartsGroup             bool
	HopCount, ChangedCount  int
	BaseTag                 BaseTag
	skis, signatures, hints []byte
}

// GetSKI returns the SKI of a changed hop.
func (r *Resign) GetSKI(hop int) [skiLength]byte { return [skiLength]byte(r.skis[hop*skiLength:]) }

// GetSignature returns the signature of a changed hop.
func (r *Resign) GetSignature(hop int) *p256.Signature {
	return (*p256.Signature)(r.signatures[hop*signatureLength:])
}

// GetHint returns the hint of a changed hop, or nil if the message has none.
func (r *Resign) GetHint(hop int) *p256.Hint {
	if len(r.hints) == 0 {
		return nil
	}
	return (*p256.Hint)(r.hints[hop*hintLength:])
}

// IsContinued reports whether more routes of the same batch follow the SubtypeResign message with this body.
func IsContinued(body []byte) bool { return len(body) > 0 && body[0]&flagContinued != 0 }

// ParseResigns calls visit for each route in the body of a SubtypeResign message.
// An error, which may follow some calls, is a *bgp.Notification.
func ParseResigns(body []byte, visit func(*Resign)) error {
	if len(body) == 0 || body[0]&^(flagHints|flagContinued) != 0 {
		return errMalformedResign
	}
	var route Resign
	hopLength := signatureLength + int(body[0]&flagHints)*hintLength
	for body = body[1:]; len(body) > 0; {
		if len(body) < resignHeaderLength {
			return errMalformedResign
		}
		family := bgp.Family(body[0])
		routeCount := binary.BigEndian.Uint16(body[3:])
		route.HopCount = int(body[1])
		route.ChangedCount = int(body[2])
		route.StartsGroup = true
		body = body[resignHeaderLength:]
		if routeCount == 0 || route.ChangedCount == 0 || route.ChangedCount > route.HopCount || route.HopCount > MaxHops ||
			len(body) < route.ChangedCount*skiLength {
			return errMalformedResign
		}
		route.skis, body = body[:route.ChangedCount*skiLength], body[route.ChangedCount*skiLength:]
		for length := len(BaseTag{}) + route.ChangedCount*hopLength; routeCount > 0; routeCount-- {
			var isValid bool
			body, isValid = bgp.ParsePrefix(body, family, &route.Prefix)
			if !isValid || len(body) < length {
				return errMalformedResign
			}
			route.BaseTag = BaseTag(body)
			route.signatures = body[len(BaseTag{}):length]
			body = body[length:]
			route.hints = route.signatures[route.ChangedCount*signatureLength:]
			visit(&route)
			route.StartsGroup = false
		}
	}
	return nil
}

// AppendUpdateRequests appends SubtypeUpdateRequest messages for prefixes.
func AppendUpdateRequests(dst []byte, prefixes []bgp.Prefix) []byte {
	for chunk := range slices.Chunk(prefixes, bgp.Encoding{}.GetMaxExtensionLength()/(1+maxNLRILength)) {
		start := len(dst)
		dst = bgp.BeginExtension(dst, SubtypeUpdateRequest)
		for _, prefix := range chunk {
			dst = prefix.AppendNLRI(append(dst, byte(prefix.Family)))
		}
		dst = bgp.FinishExtension(dst, start)
	}
	return dst
}

// ParseUpdateRequest returns the prefixes in the body of a SubtypeUpdateRequest message.
func ParseUpdateRequest(body []byte) (prefixes []bgp.Prefix, err error) {
	for len(body) > 0 {
		var prefix bgp.Prefix
		var isValid bool
		body, isValid = bgp.ParsePrefix(body[1:], bgp.Family(body[0]), &prefix)
		if !isValid {
			return nil, errMalformedResign
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}
