// Package enrolment owns the offline procedures of a deployment: founding a
// federation, admitting and revoking members, issuing node credentials, and
// backing up a CA.
//
// Each procedure works on an authority directory, which holds one network's RPKI
// key and TLS authority. Only two public documents travel between networks: a
// member's request and the federation's response.
package enrolment

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	documentVersion  = 1
	maxDocumentBytes = 2 * ca.MaxPEMBytes
	requestType      = "pathseal member request"
	responseType     = "pathseal federation response"
)

// document is a request or a response.
type document struct {
	Type    string `json:"type"`
	Version int    `json:"version"`
	ASN     uint32 `json:"asn"`
	// RPKI and TLS are PEM: certificate requests in a request, certificates in a response.
	RPKI string `json:"rpki"`
	TLS  string `json:"tls"`
	// TLSRoot and TAL are set in a response.
	TLSRoot string `json:"tls_root,omitempty"`
	TAL     string `json:"tal,omitempty"`
}

func readDocument(path, expectedType string, expectedASN uint32) (document, error) {
	text, err := config.ReadText(path, maxDocumentBytes)
	if err != nil {
		return document{}, err
	}
	content, err := parseDocument(text, expectedType, expectedASN)
	if err != nil {
		return document{}, config.NewFileError(path, err)
	}
	return content, nil
}

func parseDocument(text []byte, expectedType string, expectedASN uint32) (content document, err error) {
	err = json.Unmarshal(text, &content)
	switch {
	case err != nil:
		err = fmt.Errorf("expected a %s: %w", expectedType, err)
	case content.Type != expectedType:
		err = fmt.Errorf("type is %.64q, expected %q", content.Type, expectedType)
	case content.Version != documentVersion:
		err = fmt.Errorf("unsupported format version %d: expected %d", content.Version, documentVersion)
	case content.ASN != expectedASN:
		err = fmt.Errorf("file is for AS%d, expected AS%d", content.ASN, expectedASN)
	}
	return content, err
}

// checkOutputPath runs before a procedure changes anything. It lets a document
// replace only an earlier one of the same type and network.
func checkOutputPath(path, documentType string, asn uint32) error {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return config.NewFileError(filepath.Dir(path), err)
	}
	if _, err := readDocument(path, documentType, asn); err != nil && !errors.Is(err, os.ErrNotExist) {
		return config.InputErrorf("%s exists and is not a %s of AS%d", path, documentType, asn)
	}
	return nil
}

func writeDocument(path string, content document) error {
	content.Version = documentVersion
	text, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}
