package api

import (
	"encoding/json"
	"strings"
)

// maxHoldoutReasonBytes exceeds every Holdout.Reason that the repository generates.
const maxHoldoutReasonBytes = 512

// UnmarshalJSON truncates Reason. In earlier releases another member could make it larger than the record of the CA that stores it.
func (h *Holdout) UnmarshalJSON(data []byte) error {
	type fields Holdout
	err := json.Unmarshal(data, (*fields)(h))
	if len(h.Reason) > maxHoldoutReasonBytes {
		h.Reason = strings.ToValidUTF8(strings.Clone(h.Reason[:maxHoldoutReasonBytes]), "")
	}
	return err
}
