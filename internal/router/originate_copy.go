package router

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
)

// This file keeps a copy of originate_file in the data directory, for a start at which the file is blank.

// alarmOriginateFileBlank (warning) means that `originate_file` was blank at the start. Its last loaded prefixes stay advertised, unless
// the data directory is lost too. Action: Restore the file and reload.
const alarmOriginateFileBlank = "originate_file_blank"

func (r *router) getOriginateCopyPath() string {
	return filepath.Join(r.config.DataDirectory.String(), "originate-file.v1")
}

// storeOriginateFile only logs a failure, because a full or hung disk must not keep the router from routing.
func (r *router) storeOriginateFile(loaded *loadedConfig) {
	r.daemon.Alarms.Clear(alarmOriginateFileBlank)
	var data []byte
	for _, origination := range loaded.originations[len(loaded.Originate):] {
		data = append(origination.Prefix.AppendTo(data), ' ')
		data = append(strconv.AppendUint(data, uint64(origination.PrependCount), 10), '\n')
	}
	path := r.getOriginateCopyPath()
	err := r.originateWriter.RunWrite(path, func() error {
		if stored, _ := os.ReadFile(path); bytes.Equal(stored, data) { // A missing copy equals an empty one.
			return nil
		}
		return durable.WriteFile(path, data, 0o600)
	})
	if err != nil {
		r.logger.Error("the copy of originate_file is not updated", "error", err)
	}
}

// restoreOriginateFile gives loaded, whose originate_file is blank, the prefixes of the copy.
func (r *router) restoreOriginateFile(loaded *loadedConfig) {
	originations, err := loadOriginations(&Config{Originate: loaded.Originate, OriginateFile: config.Path(r.getOriginateCopyPath())})
	if err != nil {
		r.logger.Error("originate_file gives no prefix", "error", loaded.blankFileError, "copy_error", err)
		r.daemon.Alarms.Raise(alarmOriginateFileBlank, daemon.SeverityWarning,
			"originate_file is blank and the router has no copy with a prefix, so it originates none from it; restore the file and reload")
		return
	}
	loaded.originations = originations
	r.daemon.Alarms.Raise(alarmOriginateFileBlank, daemon.SeverityWarning,
		"originate_file is blank, so the router originates the prefixes that it last loaded; restore the file and reload")
}
