package api

import (
	"encoding/json"
	"strings"
)

// maxBlockingRouterReasonBytes exceeds every BlockingRouter.Reason that the repository generates.
const maxBlockingRouterReasonBytes = 512

// UnmarshalJSON truncates Reason. In earlier releases another member could make it larger than the record of the CA that stores it.
func (h *BlockingRouter) UnmarshalJSON(data []byte) error {
	type fields BlockingRouter
	err := json.Unmarshal(data, (*fields)(h))
	if len(h.Reason) > maxBlockingRouterReasonBytes {
		h.Reason = strings.ToValidUTF8(strings.Clone(h.Reason[:maxBlockingRouterReasonBytes]), "")
	}
	return err
}
