package federation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// register is one boolean of an authority's state, with the writes of its commands in order. It is false at the start.
type register struct {
	// rule is that of a finding, and subject describes the boolean.
	rule, subject string
	// asn is the authority. The register is not judged once that or the network memberASN may be revoked.
	asn, memberASN uint32
	kind           writeKind
	// readValue asks the authority's active CA.
	readValue func(ca *node) (bool, error)
	// isClearedOnlyIfSet means that a command which clears the register commits nothing while the CA sees it as false.
	isClearedOnlyIfSet bool

	// mutex serializes the commands that choose their value from the previous one.
	mutex        sync.Mutex
	writes       []*registerWrite
	pendingCount int
}

type registerWrite struct {
	write
	value bool
	// isUncertain means that the command has failed or overlapped another, so that either value is right.
	isUncertain bool
	// isConcurrent means that the repository may have lacked an earlier write. If it loses this one too, the first to return wins.
	isConcurrent bool
}

// getRegister returns the register of template's subject, and adds template if there is none.
func (f *federation) getRegister(template *register) *register {
	if index := slices.IndexFunc(f.model.registers, func(r *register) bool { return r.subject == template.subject }); index >= 0 {
		return f.model.registers[index]
	}
	f.model.registers = append(f.model.registers, template)
	return template
}

func (f *federation) getFreezeRegister(asn uint32) *register {
	return f.getRegister(&register{rule: "freeze_lost", subject: fmt.Sprintf("AS%d is frozen", asn), asn: asn,
		readValue: func(ca *node) (bool, error) {
			var statuses []api.RolloverStatus
			err := f.fetchJSON(ca, api.PathRollovers, &statuses)
			if slices.ContainsFunc(statuses, func(status api.RolloverStatus) bool { return status.Frozen != statuses[0].Frozen }) {
				err = errors.New("only some of its routers are frozen")
			}
			return len(statuses) > 0 && statuses[0].Frozen, err
		}})
}

func (f *federation) getQuarantineRegister(router *node) *register {
	return f.getRegister(&register{rule: "quarantine_lost", subject: router.Name + " is quarantined", asn: router.ASN,
		isClearedOnlyIfSet: true,
		readValue: func(ca *node) (bool, error) {
			var statuses []api.RolloverStatus
			err := f.fetchJSON(ca, api.PathRollovers, &statuses)
			index := slices.IndexFunc(statuses, func(status api.RolloverStatus) bool { return status.Router == router.Name && status.Quarantined })
			if index >= 0 && statuses[index].Current != nil {
				err = errors.New("a rollover that ends the quarantine may be queued")
			}
			return index >= 0, err
		}})
}

func (f *federation) getROARegister() *register {
	return f.getRegister(&register{rule: "roa_change_lost", subject: "the extra ROA exists", asn: f.getFirstASN(),
		readValue: func(ca *node) (bool, error) {
			var roas []api.ROA
			err := f.fetchJSON(ca, api.PathROAs, &roas)
			return slices.ContainsFunc(roas, func(roa api.ROA) bool { return roa.ASN == extraOriginASN }), err
		}})
}

// getMembersRegister returns the federation's register whose value isSet computes from the certificates that the trust anchor lists.
func (f *federation) getMembersRegister(subject string, isSet func([]api.Member) bool) *register {
	return f.getRegister(&register{rule: "membership_change_lost", subject: subject, asn: identity.FederationASN,
		readValue: func(anchor *node) (bool, error) {
			var members []api.Member
			err := f.fetchJSON(anchor, api.PathMembers, &members)
			if err == nil && len(members) == 0 {
				err = errors.New("the trust anchor has not published since it became active")
			}
			return isSet(members), err
		}})
}

// getLastWrite returns a certain write of false if there is none.
func (r *register) getLastWrite() *registerWrite {
	if len(r.writes) == 0 {
		return &registerWrite{}
	}
	return r.writes[len(r.writes)-1]
}

// beginRegisterWrite adds a write of value to r. The caller passes the outcome of its command to endWrite.
// outboxHost, if set, is the CA that has acknowledged the write from its own disk, instead of the repository.
func (f *federation) beginRegisterWrite(r *register, value bool) (endWrite func(isAcknowledged bool, outboxHost *node)) {
	w := &registerWrite{write: write{kind: r.kind, asn: r.asn}, value: value, isUncertain: r.pendingCount > 0}
	w.isConcurrent = slices.ContainsFunc(r.writes, func(earlier *registerWrite) bool { return !f.model.stored.hasWrite(&earlier.write) })
	w.isUncertain = w.isUncertain || w.isConcurrent && r.isClearedOnlyIfSet && !value
	r.writes, r.pendingCount = append(r.writes, w), r.pendingCount+1
	acknowledgeWrite := f.beginWrite()
	return func(isAcknowledged bool, outboxHost *node) {
		r.pendingCount--
		w.isUncertain = w.isUncertain || !isAcknowledged
		if isAcknowledged && outboxHost != nil {
			outboxHost.writes.addWrite(&w.write)
		} else if isAcknowledged {
			acknowledgeWrite(&w.write)
		}
	}
}

// getExpectedValue reports false as isCertain if either value is right.
func (f *federation) getExpectedValue(r *register) (value, isCertain bool) {
	last := r.getLastWrite()
	isCertain = r.pendingCount == 0 && !last.isUncertain && !f.model.revokedMembers[r.asn] && !f.model.revokedMembers[r.memberASN]
	if f.tracksHolders() && len(r.writes) > 0 {
		isCertain = isCertain && f.isRequired(&last.write) && (!last.isConcurrent || !last.wasLost)
	}
	return last.value, isCertain
}

// checkRegisters compares each register with every active CA that has had time to read the repository. If isFinal, one must answer.
func (f *federation) checkRegisters(isFinal bool) {
	for _, r := range f.model.registers {
		var lastErr error
		isAnswered := false
		for _, ca := range f.listNodes(identity.RoleCA) {
			last, startedAt := r.getLastWrite(), time.Now()
			expected, isCertain := f.getExpectedValue(r)
			if !isCertain || ca.ASN != r.asn || !isFinal && (!ca.isSettled() || !f.isRepositorySettled()) {
				continue
			}
			value, err := r.readValue(ca)
			lastErr, isAnswered = err, isAnswered || err == nil
			_, isCertain = f.getExpectedValue(r)
			isUnchanged := isCertain && ca.isStableSince(startedAt) && (len(r.writes) == 0 || r.getLastWrite() == last)
			if err == nil && value != expected && isUnchanged {
				f.addFinding(r.rule, "%s says that %q is %t, expected %t", ca.ID, r.subject, value, expected)
			}
		}
		if isFinal && !isAnswered && lastErr != nil {
			f.addFinding(r.rule, "no CA says whether %s: %v", r.subject, lastErr)
		}
	}
}
