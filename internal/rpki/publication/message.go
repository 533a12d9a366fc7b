package publication

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"strings"
	"time"
)

// ContentType is the media type of queries and replies.
const ContentType = "application/rpki-publication"

// RevocationRetention is how long after its revocation date a CRL entry must stay listed.
// It is the lifetime of a router certificate.
const RevocationRetention = 90 * 24 * time.Hour

// Size limits of a message.
const (
	MaxMessageBytes = 96 << 20
	MaxElementCount = 200_000
)

const (
	namespace       = "http://www.hactrn.net/uris/rpki/publication-spec/"
	protocolVersion = "4"
)

// Error codes of RFC 8181 section 2.5.
const (
	CodeXMLError             = "xml_error"
	CodePermissionFailure    = "permission_failure"
	CodeBadCMSSignature      = "bad_cms_signature"
	CodeObjectAlreadyPresent = "object_already_present"
	CodeNoObjectPresent      = "no_object_present"
	CodeNoObjectMatchingHash = "no_object_matching_hash"
	CodeConsistencyProblem   = "consistency_problem"
	// CodeOtherError reports an exceeded quota.
	CodeOtherError = "other_error"
)

// RefusalError is a report_error reply: the repository has applied no part of the query.
type RefusalError struct {
	Code string
	// Tag is that of the refused change, if the refusal concerns one change.
	Tag  string
	Text string
}

// Error returns the code and the text.
func (e *RefusalError) Error() string {
	return fmt.Sprintf("repository refused the query: %s: %s", e.Code, e.Text)
}

// DecodeContent decodes the base64 text of a publish element, which may contain white space.
func DecodeContent(text []byte) ([]byte, error) {
	content, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		content, err = base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(text), nil))
	}
	if err == nil && len(content) == 0 {
		err = errors.New("object is empty")
	}
	return content, err
}

// Query is either a list request or an atomic set of changes.
type Query struct {
	List    bool
	Changes []Change
}

// Reply answers a Query. The zero Reply is a success.
type Reply struct {
	// Hashes maps each URI to its HashObject. It is non-nil in the reply to a list request.
	Hashes  map[string]string
	Refusal *RefusalError
}

type xmlMessage struct {
	XMLName  xml.Name
	Version  string      `xml:"version,attr"`
	Type     string      `xml:"type,attr"`
	Elements xmlElements `xml:",any"`
}

type xmlElement struct {
	XMLName   xml.Name
	Tag       string `xml:"tag,attr,omitempty"`
	URI       string `xml:"uri,attr,omitempty"`
	Hash      string `xml:"hash,attr,omitempty"`
	ErrorCode string `xml:"error_code,attr,omitempty"`
	ErrorText string `xml:"error_text,omitempty"`
	Text      []byte `xml:",chardata"`
}

type xmlElements []xmlElement

// UnmarshalXML appends one element and enforces MaxElementCount.
func (e *xmlElements) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if len(*e) == MaxElementCount {
		return fmt.Errorf("message exceeds the limit of %d elements", MaxElementCount)
	}
	*e = append(*e, xmlElement{})
	return decoder.DecodeElement(&(*e)[len(*e)-1], &start)
}

func encodeMessage(messageType string, elements []xmlElement) ([]byte, error) {
	return xml.Marshal(xmlMessage{xml.Name{Space: namespace, Local: "msg"}, protocolVersion, messageType, elements})
}

func decodeMessage(messageType string, document []byte) ([]xmlElement, error) {
	if len(document) > MaxMessageBytes {
		return nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", len(document), MaxMessageBytes)
	}
	var message xmlMessage
	if err := xml.Unmarshal(document, &message); err != nil {
		return nil, err
	}
	if message.XMLName != (xml.Name{Space: namespace, Local: "msg"}) || message.Version != protocolVersion || message.Type != messageType {
		return nil, fmt.Errorf("document is not a publication %s of version %s", messageType, protocolVersion)
	}
	return message.Elements, nil
}

// EncodeQuery returns the XML form of query. A change without a tag is tagged with its index.
func EncodeQuery(query Query) ([]byte, error) {
	var elements []xmlElement
	if query.List {
		elements = append(elements, xmlElement{XMLName: xml.Name{Local: "list"}})
	}
	for index, change := range query.Changes {
		element := xmlElement{XMLName: xml.Name{Local: "withdraw"}, Tag: change.Tag, URI: change.URI, Hash: change.OldHash}
		if element.Tag == "" {
			element.Tag = fmt.Sprint(index)
		}
		if len(change.Content) > 0 {
			element.XMLName.Local = "publish"
			element.Text = base64.StdEncoding.AppendEncode(nil, change.Content)
		}
		elements = append(elements, element)
	}
	return encodeMessage("query", elements)
}

// DecodeQuery parses the XML form of a query.
func DecodeQuery(document []byte) (Query, error) {
	elements, err := decodeMessage("query", document)
	if err != nil {
		return Query{}, err
	}
	if len(elements) == 1 && elements[0].XMLName.Local == "list" {
		return Query{List: true}, nil
	}
	var query Query
	for _, element := range elements {
		change := Change{URI: element.URI, OldHash: strings.ToLower(element.Hash), Tag: element.Tag}
		if element.XMLName.Local == "publish" {
			change.Content, err = DecodeContent(element.Text)
			if err != nil {
				return Query{}, fmt.Errorf("publish %.200q: %w", change.URI, err)
			}
		} else if element.XMLName.Local != "withdraw" || change.OldHash == "" {
			return Query{}, fmt.Errorf("element %.40q is neither publish nor withdraw with a hash", element.XMLName.Local)
		}
		query.Changes = append(query.Changes, change)
	}
	return query, nil
}

// EncodeReply returns the XML form of reply.
func EncodeReply(reply Reply) ([]byte, error) {
	var elements []xmlElement
	if refusal := reply.Refusal; refusal != nil {
		elements = []xmlElement{{XMLName: xml.Name{Local: "report_error"}, Tag: refusal.Tag, ErrorCode: refusal.Code,
			ErrorText: refusal.Text}}
	} else if reply.Hashes == nil {
		elements = []xmlElement{{XMLName: xml.Name{Local: "success"}}}
	}
	for uri, hash := range reply.Hashes {
		elements = append(elements, xmlElement{XMLName: xml.Name{Local: "list"}, URI: uri, Hash: hash})
	}
	return encodeMessage("reply", elements)
}

// DecodeReply parses the XML form of a reply.
func DecodeReply(document []byte) (Reply, error) {
	elements, err := decodeMessage("reply", document)
	if err != nil || len(elements) == 1 && elements[0].XMLName.Local == "success" {
		return Reply{}, err
	}
	hashes := map[string]string{}
	for _, element := range elements {
		switch element.XMLName.Local {
		case "list":
			hashes[element.URI] = strings.ToLower(element.Hash)
		case "report_error":
			return Reply{Refusal: &RefusalError{Code: element.ErrorCode, Tag: element.Tag, Text: element.ErrorText}}, nil
		default:
			return Reply{}, fmt.Errorf("unexpected element %.40q in a reply", element.XMLName.Local)
		}
	}
	return Reply{Hashes: hashes}, nil
}
