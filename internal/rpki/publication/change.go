package publication

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Change publishes or withdraws one object.
type Change struct {
	URI string
	// OldHash is HashObject of the object to replace or withdraw, or empty for a new object.
	OldHash string
	// Content is empty for a withdrawal.
	Content []byte
	// Tag is an optional label that a RefusalError repeats.
	Tag string
}

// PublishesROA reports whether c adds or replaces a ROA.
func (c Change) PublishesROA() bool { return IsROA(c.URI) && len(c.Content) > 0 }

// HashObject returns the SHA-256 hash of content in lower-case hexadecimal.
func HashObject(content []byte) string {
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:])
}

// DiffObjects returns, sorted by URI, the changes that turn previous into next. Both are keyed by URI.
func DiffObjects(previous, next map[string][]byte) []Change {
	var changes []Change
	for uri, content := range previous {
		if !bytes.Equal(content, next[uri]) {
			changes = append(changes, Change{URI: uri, OldHash: HashObject(content), Content: next[uri]})
		}
	}
	for uri, content := range next {
		if _, exists := previous[uri]; !exists {
			changes = append(changes, Change{URI: uri, Content: content})
		}
	}
	slices.SortFunc(changes, func(left, right Change) int { return strings.Compare(left.URI, right.URI) })
	return changes
}

// ApplyChanges applies changes to objects, keyed by URI, without checking their old hashes.
func ApplyChanges(objects map[string][]byte, changes []Change) {
	for _, change := range changes {
		if len(change.Content) == 0 {
			delete(objects, change.URI)
		} else {
			objects[change.URI] = change.Content
		}
	}
}

// CheckOldHash returns a *RefusalError unless c applies to current, which is nil for an absent object.
func (c Change) CheckOldHash(current []byte) error {
	var code string
	switch {
	case current == nil && c.OldHash != "":
		code = CodeNoObjectPresent
	case current != nil && c.OldHash == "":
		code = CodeObjectAlreadyPresent
	case current != nil && c.OldHash != HashObject(current):
		code = CodeNoObjectMatchingHash
	default:
		return nil
	}
	return &RefusalError{Code: code, Tag: c.Tag, Text: fmt.Sprintf("hash %.64q does not match the state of %s", c.OldHash, c.URI)}
}
