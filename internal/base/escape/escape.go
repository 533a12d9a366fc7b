// Package escape owns the escaping of untrusted text for terminals and logs. It escapes every
// character that is not graphic: controls, line separators and bidirectional overrides.
package escape

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// FormatText writes the non-graphic characters of text that are not in allowed as Go escapes.
func FormatText(text, allowed string) string {
	if IsPrintableASCII([]byte(text)) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) || strings.ContainsRune(allowed, character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// IsPrintableASCII is a fast test for text that needs no escapes.
func IsPrintableASCII(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(text) >= 8; text = text[8:] {
		// A byte below 0x20 gets its high bit from the subtraction, and 0x7f from the addition.
		if word := binary.LittleEndian.Uint64(text); (word|(word-0x20*ones)|(word+ones))&highBits != 0 {
			return false
		}
	}
	return !slices.ContainsFunc(text, func(character byte) bool { return character < ' ' || character > '~' })
}

// JSONWriter escapes the non-graphic characters that JSON encoders leave in strings. The decoded
// values do not change. Each Write must hold whole characters.
type JSONWriter struct{ Output io.Writer }

func needsJSONEscape(character rune) bool {
	return character >= unicode.MaxASCII && !unicode.IsGraphic(character)
}

func (w JSONWriter) Write(data []byte) (int, error) {
	if IsPrintableASCII(data) || !bytes.ContainsFunc(data, needsJSONEscape) {
		return w.Output.Write(data)
	}
	var escaped bytes.Buffer
	for _, character := range string(data) {
		if !needsJSONEscape(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	if _, err := escaped.WriteTo(w.Output); err != nil {
		return 0, err
	}
	return len(data), nil
}
