package cache

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	sessionFileName     = "rtr-session.json"
	sessionFileVersion  = 1
	maxSessionFileBytes = 4096
)

type sessionFile struct {
	Version   int    `json:"version"`
	SessionID uint16 `json:"session_id"`
}

// allocateSessionID returns an RTR session ID that differs from that of the previous start.
// A missing or damaged file gives a random ID, and an unwritable one is no reason to stop: the
// first serial is random too, so a router's old serial is almost surely not retained.
func allocateSessionID(dataDirectory string, logger *slog.Logger) (uint16, error) {
	path := filepath.Join(dataDirectory, sessionFileName)
	var state sessionFile
	if text, err := config.ReadText(path, maxSessionFileBytes); err != nil || json.Unmarshal(text, &state) != nil {
		state = sessionFile{Version: sessionFileVersion, SessionID: uint16(rand.Uint32())}
	} else if state.Version != sessionFileVersion {
		return 0, fmt.Errorf("%s has format version %d, expected %d; the file can be deleted", path, state.Version, sessionFileVersion)
	}
	state.SessionID++
	text, err := json.Marshal(state)
	if err == nil {
		err = durable.WriteFile(path, text, 0o644)
	}
	if err != nil {
		logger.Warn("saving the RTR session ID failed", "error", err)
	}
	return state.SessionID, nil
}
