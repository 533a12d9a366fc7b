// Package escape owns the escaping of untrusted text for terminals and logs. It escapes every
// character that is not graphic: controls, line separators and bidirectional overrides.
package escape

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// FormatText writes the non-graphic characters of text that are not in allowed as Go escapes.
func FormatText(text, allowed string) string {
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

// JSONWriter escapes the non-graphic characters that JSON encoders leave in strings. The decoded
// values do not change. Each Write must hold whole characters.
type JSONWriter struct{ Output io.Writer }

func needsJSONEscape(character rune) bool {
	return character >= unicode.MaxASCII && !unicode.IsGraphic(character)
}

func (w JSONWriter) Write(data []byte) (int, error) {
	if !bytes.ContainsFunc(data, needsJSONEscape) {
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
