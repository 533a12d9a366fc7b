// Package rrdp owns the RPKI Repository Delta Protocol (RFC 8182): its documents, the extension
// that adds quorum-confirmed positions and long-polls, and the client that mirrors a repository.
package rrdp

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/rpki/publication"
)

// Size limits of a snapshot or delta.
const (
	MaxDocumentBytes = 2 << 30
	MaxElementBytes  = 8 << 20
	MaxElementCount  = 4_000_000
)

const namespace = "http://www.ripe.net/rpki/rrdp"

// Document is a snapshot or a delta.
type Document struct {
	IsSnapshot bool
	SessionID  string
	Serial     uint64
	Changes    []publication.Change
}

// FileReference names a snapshot or delta file in a notification.
type FileReference struct {
	Serial uint64 `xml:"serial,attr,omitempty"`
	URI    string `xml:"uri,attr"`
	Hash   string `xml:"hash,attr"`
}

// Notification is the notification file, in the form that encoding/xml reads and writes.
type Notification struct {
	XMLName   xml.Name        `xml:"http://www.ripe.net/rpki/rrdp notification"`
	Version   int             `xml:"version,attr"`
	SessionID string          `xml:"session_id,attr"`
	Serial    uint64          `xml:"serial,attr"`
	Snapshot  FileReference   `xml:"snapshot"`
	Deltas    []FileReference `xml:"delta"`
}

// Encode streams the document. Its bytes must not change between releases, because replicas
// publish hashes of files that other replicas serve.
func (d *Document) Encode(destination io.Writer) error {
	root := "delta"
	if d.IsSnapshot {
		root = "snapshot"
	}
	return writeDocument(destination, root, d.SessionID, d.Serial, func(writer *bufio.Writer) error {
		for _, change := range d.Changes {
			if err := writeElement(writer, change); err != nil {
				return err
			}
		}
		return nil
	})
}

// EstimateCost returns the size of the objects, each of which counts as at least minObjectBytes.
func (d *Document) EstimateCost(minObjectBytes int) (byteCount int) {
	for _, change := range d.Changes {
		byteCount += max(len(change.Content), minObjectBytes)
	}
	return byteCount
}

func writeDocument(destination io.Writer, root, sessionID string, serial uint64, writeElements func(*bufio.Writer) error) error {
	// A bufio.Writer retains its first error until Flush.
	writer := bufio.NewWriterSize(destination, 32<<10)
	_, _ = fmt.Fprintf(writer, "<%s xmlns=\"%s\" version=\"1\"", root, namespace)
	writeAttribute(writer, "session_id", sessionID)
	_, _ = fmt.Fprintf(writer, " serial=\"%d\">\n", serial)
	if err := writeElements(writer); err != nil {
		return err
	}
	_, _ = writer.WriteString("</" + root + ">\n")
	return writer.Flush()
}

func getElementName(change publication.Change) string {
	if len(change.Content) == 0 {
		return "withdraw"
	}
	return "publish"
}

func writeElement(writer *bufio.Writer, change publication.Change) error {
	_, _ = writer.WriteString("<" + getElementName(change))
	writeAttribute(writer, "uri", change.URI)
	if change.OldHash != "" {
		writeAttribute(writer, "hash", change.OldHash)
	}
	_ = writer.WriteByte('>')
	encoder := base64.NewEncoder(base64.StdEncoding, writer)
	_, _ = encoder.Write(change.Content)
	_ = encoder.Close()
	_, err := writer.WriteString("</" + getElementName(change) + ">\n")
	return err
}

func writeAttribute(writer *bufio.Writer, name, value string) {
	_, _ = writer.WriteString(" " + name + `="`)
	_ = xml.EscapeText(writer, []byte(value))
	_ = writer.WriteByte('"')
}

// DecodeDocument reads one complete snapshot or delta.
func DecodeDocument(source io.Reader) (*Document, error) {
	limited := &io.LimitedReader{R: http.MaxBytesReader(nil, io.NopCloser(source), MaxDocumentBytes), N: MaxElementBytes}
	buffered := bufio.NewReader(limited)
	decoder := xml.NewDecoder(buffered)
	var document *Document
	for {
		token, err := decoder.Token()
		switch element := token.(type) {
		case xml.EndElement:
			return document, nil
		case xml.StartElement:
			limited.N = MaxElementBytes
			if document == nil {
				document, err = decodeRoot(element)
			} else {
				err = document.decodeChange(decoder, buffered, element)
			}
		}
		if err != nil && limited.N == 0 {
			return nil, fmt.Errorf("RRDP element exceeds the limit of %d bytes", MaxElementBytes)
		} else if err != nil {
			return nil, fmt.Errorf("decode RRDP document: %w", err)
		}
	}
}

func getAttribute(element xml.StartElement, name string) string {
	for _, attribute := range element.Attr {
		if attribute.Name == (xml.Name{Local: name}) {
			return attribute.Value
		}
	}
	return ""
}

func decodeRoot(root xml.StartElement) (*Document, error) {
	isSnapshot := root.Name.Local == "snapshot"
	if root.Name.Space != namespace || !isSnapshot && root.Name.Local != "delta" || getAttribute(root, "version") != "1" {
		return nil, errors.New("root element is not a snapshot or delta of version 1")
	}
	serial, err := strconv.ParseUint(getAttribute(root, "serial"), 10, 64)
	return &Document{IsSnapshot: isSnapshot, SessionID: getAttribute(root, "session_id"), Serial: serial}, err
}

func (d *Document) decodeChange(decoder *xml.Decoder, source *bufio.Reader, element xml.StartElement) (err error) {
	if len(d.Changes) == MaxElementCount {
		return fmt.Errorf("document exceeds the limit of %d elements", MaxElementCount)
	}
	var text []byte
	plainText := readPlainText(source)
	offset := decoder.InputOffset()
	if err := decoder.DecodeElement(&text, &element); err != nil {
		return err
	}
	if isSelfClosing := decoder.InputOffset() == offset; !isSelfClosing {
		text = append(plainText, text...)
	}
	change := publication.Change{URI: getAttribute(element, "uri"), OldHash: strings.ToLower(getAttribute(element, "hash"))}
	if element.Name.Local == "publish" {
		change.Content, err = publication.DecodeContent(text)
	} else if element.Name.Local != "withdraw" || d.IsSnapshot || change.OldHash == "" {
		err = fmt.Errorf("unexpected element %.40q for URI %.200q", element.Name.Local, change.URI)
	}
	d.Changes = append(d.Changes, change)
	return err
}

// readPlainText consumes character data up to the next markup or entity. Almost all of a document
// is base64, which an xml.Decoder would read byte by byte; it adds no buffer to an io.ByteReader.
func readPlainText(source *bufio.Reader) (text []byte) {
	for {
		_, _ = source.Peek(1) // This fills the buffer. The decoder's next read reports an error.
		chunk, _ := source.Peek(source.Buffered())
		chunk, _, _ = bytes.Cut(chunk, []byte("<"))
		chunk, _, _ = bytes.Cut(chunk, []byte("&"))
		if len(chunk) == 0 {
			return text
		}
		text = append(text, chunk...)
		_, _ = source.Discard(len(chunk))
	}
}
