package repo

import (
	"encoding/base64"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/rpki"
)

// newSLURMHandler tells standard validators which router keys are revoked although their certificates may be published.
func (s *rrdpServer) newSLURMHandler(skiEncoding *base64.Encoding) errorHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		view, err := s.replica.readServable(request)
		if err != nil {
			return err
		}
		notices := s.notices.getNotices(view.state)
		keys := slices.Clone(notices.Withheld)
		for _, revocation := range notices.Revoked {
			keys = append(keys, revocation.KeyID)
		}
		content, err := rpki.EncodeSLURM(keys, skiEncoding)
		if err == nil {
			writer.Header().Set("Cache-Control", "no-store")
			writeContent(writer, "application/json", content)
		}
		return err
	}
}
