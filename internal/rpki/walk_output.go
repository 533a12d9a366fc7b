package rpki

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// walkOutput is what a walk has collected for the tree of one member, or for the trust anchor without the members.
// Later walks reuse a member's while its inputs are unchanged.
type walkOutput struct {
	// The output of a member holds under issuer and chain, from checkedAt until before changesAt, which is zero if time cannot change it.
	issuer               *Certificate
	chain                Validity
	checkedAt, changesAt time.Time
	reads                []directoryRead

	// keys is sorted once the visit has ended.
	keys         []RouterKey
	roas         []*checkedObject
	aspas        []aspa.Record
	problems     []Problem
	degradedASNs []uint32
	fallbackCAs  []*authority

	// walkNumber is that of the last walk that has used the output.
	walkNumber uint64
}

// directoryRead is the version at which a walk has read a directory, which is nil if it was empty.
type directoryRead struct {
	directory *directory
	version   uint64
}

// isCurrent reports whether visiting the member again would yield o, which may be nil.
func (o *walkOutput) isCurrent(issuer *Certificate, chain Validity, now time.Time) bool {
	return o != nil && o.issuer == issuer && o.chain == chain && !now.Before(o.checkedAt) &&
		(o.changesAt.IsZero() || now.Before(o.changesAt)) &&
		!slices.ContainsFunc(o.reads, func(read directoryRead) bool { return read.directory == nil || read.directory.version != read.version })
}

// concatFields returns the concatenation of one field of outputs.
func concatFields[T any](outputs []*walkOutput, getField func(*walkOutput) []T) (items []T) {
	for _, output := range outputs {
		items = append(items, getField(output)...)
	}
	return items
}

func (o *walkOutput) getROAs() []*checkedObject { return o.roas }

func (o *walkOutput) getASPAs() []aspa.Record { return o.aspas }

// mergeOutputs returns the result of walk. Of the keys, ROAs and ASPAs it reads only those of the outputs that have changed.
func (v *Validator) mergeOutputs(walk *treeWalk) *Result {
	result := &Result{TrustAnchorValid: walk.isTrustAnchorValid, ASPAs: v.previous.ASPAs}
	removed := slices.DeleteFunc(v.outputs, func(output *walkOutput) bool { return output.walkNumber == walk.number })
	added := walk.addedOutputs
	v.outputs, v.fallbackCAs = walk.outputs, nil
	for _, output := range walk.outputs {
		lowerDeadline(&result.NextValidationAt, output.changesAt)
		result.Problems = append(result.Problems, output.problems...)
		result.DegradedASNs = append(result.DegradedASNs, output.degradedASNs...)
		v.fallbackCAs = append(v.fallbackCAs, output.fallbackCAs...)
	}
	result.ChangedKeyASNs = v.keys.replaceOutputs(removed, added)
	result.RouterKeys, result.KeysChanged = v.keys.keys, len(result.ChangedKeyASNs) > 0
	if !v.roas.isCurrent || !slices.Equal(concatFields(removed, (*walkOutput).getROAs), concatFields(added, (*walkOutput).getROAs)) {
		result.ROAChanges = v.roas.replaceObjects(concatFields(walk.outputs, (*walkOutput).getROAs))
	}
	result.ROAs, result.ROAsChanged = v.roas.payloads, len(result.ROAChanges) > 0
	if !slices.EqualFunc(concatFields(removed, (*walkOutput).getASPAs), concatFields(added, (*walkOutput).getASPAs), aspa.Record.Equal) {
		if table := aspa.NewTable(concatFields(walk.outputs, (*walkOutput).getASPAs)).LimitSize(aspa.MaxTableSize); !table.Equal(result.ASPAs) {
			result.ASPAs = table
		}
	}
	return result
}
