package aspa

// State is the result of the verification of a path.
type State uint8

// The states.
const (
	Unknown State = iota
	Valid
	Invalid
	// StateCount is above every State.
	StateCount
)

// String returns the name that commands and policies use.
func (s State) String() string { return [...]string{"unknown", "valid", "invalid"}[s] }

// Direction selects the verification algorithm.
type Direction uint8

const (
	// Upstream is for a route from a customer, a lateral peer, a route server or its client. Each hop must lead to a provider.
	Upstream Direction = iota
	// Downstream is for a route from a provider: hops to providers, at most one lateral hop, and hops to customers.
	Downstream
)

// SetHop stands for a whole AS_SET in a path. It has no record and is nobody's provider.
const SetHop = 0

// VerifyPath returns the state of a path, which lists the neighbour first and has no consecutive duplicates.
func (t *Table) VerifyPath(path []uint32, direction Direction) State {
	if len(path) == 0 {
		return Invalid
	}
	minLength, maxLength := t.measureRamp(path, len(path)-1, -1)
	if direction == Downstream && minLength < len(path) {
		minDownLength, maxDownLength := t.measureRamp(path, 0, 1)
		minLength, maxLength = minLength+minDownLength, maxLength+maxDownLength
	}
	switch {
	case maxLength < len(path):
		return Invalid
	case minLength < len(path):
		return Unknown
	}
	return Valid
}

// measureRamp returns the bounds of the number of ASes, from path[index] on by step, of which each is a provider of the one before.
func (t *Table) measureRamp(path []uint32, index, step int) (minLength, maxLength int) {
	for minLength, maxLength = 1, 1; maxLength < len(path); maxLength, index = maxLength+1, index+step {
		record, isFound := t.FindRecord(path[index])
		if isFound && !record.HasProvider(path[index+step]) {
			break
		}
		if isFound && minLength == maxLength {
			minLength++
		}
	}
	return minLength, maxLength
}
