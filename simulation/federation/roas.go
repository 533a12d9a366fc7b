package federation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// extraOriginASN is the origin of the ROA that steps add and remove.
const extraOriginASN = 64499

// toggleROA adds the ROA to the file of each of cas, or removes it if the first has it, and reloads them.
func (f *federation) toggleROA(cas []*node) error {
	roa := f.getROARegister()
	roa.mutex.Lock()
	defer roa.mutex.Unlock()
	line := fmt.Sprintf("%s 24 %d\n", getPrefix(roa.asn, 0), extraOriginASN)
	content, err := os.ReadFile(filepath.Join(cas[0].keyDirectory, "roas.txt"))
	isAdded := !strings.Contains(string(content), line)
	// A host submits only a difference from its applied version, and drops it if its copy of the log lacks another change of the ROA.
	isSubmitted := !cas[0].hasUnappliedEdit &&
		!slices.ContainsFunc(roa.writes, func(earlier *registerWrite) bool { return !cas[0].writes.hasWrite(&earlier.write) })
	endWrite, startedAt, isReloaded := f.beginRegisterWrite(roa, isAdded), time.Now(), true
	for _, ca := range cas {
		path := filepath.Join(ca.keyDirectory, "roas.txt")
		content, readErr := os.ReadFile(path)
		text := strings.ReplaceAll(string(content), line, "")
		if isAdded {
			text += line
		}
		err, ca.hasUnappliedEdit = errors.Join(err, readErr, os.WriteFile(path, []byte(text), 0o600)), true
		isReloaded = f.reloadCA(ca) && isReloaded
	}
	if f.tracksHolders() {
		endWrite(isReloaded && isSubmitted && cas[0].isStableSince(startedAt), cas[0])
	} else {
		endWrite(isReloaded && f.waitForROAInView(isAdded), nil)
	}
	return err
}

func (f *federation) reloadCA(ca *node) bool {
	startedAt := time.Now()
	isReloaded := f.sendCommand(nil, "config", "reload", "ca", ca.Name)
	ca.hasUnappliedEdit = ca.hasUnappliedEdit && (!isReloaded || !ca.isStableSince(startedAt))
	return isReloaded
}

// reloadUnchangedFiles must change nothing, however outdated the files are, unless a CA has not applied an earlier edit.
func (f *federation) reloadUnchangedFiles(cas []*node) {
	roa := f.getROARegister()
	roa.mutex.Lock()
	defer roa.mutex.Unlock()
	for _, ca := range cas {
		if ca.hasUnappliedEdit {
			defer f.beginRegisterWrite(roa, false)(false, nil)
		}
		f.reloadCA(ca)
	}
}

// changeROA reverses the last change of the ROA by a command.
func (f *federation) changeROA() {
	roa := f.getROARegister()
	payload := fmt.Sprintf("%s --origin %d", getPrefix(roa.asn, 0), extraOriginASN)
	f.invertRegister(roa, "roa add "+payload, "roa remove "+payload)
}

// waitForROAInView reports whether a view has the change within a cycle.
func (f *federation) waitForROAInView(isAdded bool) bool {
	for deadline := time.Now().Add(f.cycle); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, router := range f.listNodes(identity.RoleRouter) {
			var status api.RouterStatus
			if router.Signing && f.fetchJSON(router, api.PathRouterStatus, &status) == nil && router.showsROA(status, isAdded) {
				return true
			}
		}
	}
	return false
}

func (n *node) showsROA(status api.RouterStatus, isAdded bool) bool {
	return status.View.ROACount-n.initialStatus.View.ROACount == map[bool]int{true: 1}[isAdded]
}
