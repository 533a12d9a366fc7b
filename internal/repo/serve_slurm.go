package repo

import (
	"encoding/base64"
	"net/http"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// newSLURMHandler tells standard validators which router keys the federation has revoked without their CAs.
func (s *rrdpServer) newSLURMHandler(skiEncoding *base64.Encoding) errorHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		view, err := s.replica.readServable(request)
		if err != nil {
			return err
		}
		var keys []model.KeyID
		for _, revocation := range view.state.Ledger.GetNotices().Revoked {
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
