package policy

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"sync"
	"sync/atomic"
)

// The input symbols of a pathAutomaton. The symbols 0 to 9 are the digits.
const (
	symbolSpace = 10 + iota
	symbolEnd
	symbolCount
)

// noRune is the character before the start of a text and after its end.
const noRune = -1

var symbolRunes = [symbolCount]rune{'0', '1', '2', '3', '4', '5', '6', '7', '8', '9', symbolSpace: ' ', symbolEnd: noRune}

// maxStateCount bounds the memory of a pathAutomaton, which starts again when it has this many states.
const maxStateCount = 20_000

// pathAutomaton matches up to 64 regular expressions against an AS path in one pass. It is a DFA
// whose states are built when a path first needs them. It is safe for concurrent use.
type pathAutomaton struct {
	// programs holds one expression, or nil, for each bit of a result.
	programs []*syntax.Prog
	start    atomic.Pointer[pathState]

	mutex  sync.Mutex
	states map[string]*pathState
}

// pathState is immutable apart from the transitions that are added to next.
type pathState struct {
	// matched has the bits of the expressions with a match that ends before the last symbol.
	matched uint64
	next    [symbolCount]atomic.Pointer[pathState]
	// threads are the sorted instructions that follow the last symbol, and previous is a character of its class.
	threads  []thread
	previous rune
}

// thread is the index of a program in the high half, and that of one of its instructions in the low half.
type thread uint64

func newThread(programIndex int, instructionIndex uint32) thread {
	return thread(programIndex)<<32 | thread(instructionIndex)
}

func newPathAutomaton(programs []*syntax.Prog) *pathAutomaton {
	a := &pathAutomaton{programs: programs}
	a.discardStates()
	return a
}

// discardStates lets a match in progress finish on the states that it can still reach.
func (a *pathAutomaton) discardStates() {
	a.states = map[string]*pathState{}
	a.start.Store(&pathState{previous: noRune})
}

// matchPath returns the bits of the expressions that match asns, written in decimal with spaces between.
func (a *pathAutomaton) matchPath(asns []uint32) (matched uint64) {
	state := a.start.Load()
	var symbols [11]uint8
	for index, asn := range asns {
		first := len(symbols) - 1
		for ; asn >= 10; asn /= 10 {
			symbols[first] = uint8(asn % 10)
			first--
		}
		symbols[first] = uint8(asn)
		if index > 0 {
			first--
			symbols[first] = symbolSpace
		}
		for _, symbol := range symbols[first:] {
			state = a.followTransition(state, symbol)
			matched |= state.matched
		}
	}
	return matched | a.followTransition(state, symbolEnd).matched
}

func (a *pathAutomaton) followTransition(state *pathState, symbol uint8) *pathState {
	if next := state.next[symbol].Load(); next != nil {
		return next
	}
	return a.addTransition(state, symbol)
}

func (a *pathAutomaton) addTransition(state *pathState, symbol uint8) *pathState {
	next := a.computeNextState(state, symbolRunes[symbol])
	key := binary.AppendUvarint([]byte{byte(next.previous)}, next.matched)
	for _, t := range next.threads {
		key = binary.AppendUvarint(key, uint64(t))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if known := a.states[string(key)]; known != nil {
		next = known
	} else if len(a.states) == maxStateCount {
		a.discardStates()
	}
	a.states[string(key)] = next
	state.next[symbol].Store(next)
	return next
}

// computeNextState runs the threads of state, and a new one for each program, over one character.
func (a *pathAutomaton) computeNextState(state *pathState, character rune) *pathState {
	next := &pathState{previous: min(character, '0')}
	context := syntax.EmptyOpContext(state.previous, character)
	pending := slices.Clone(state.threads)
	for index, program := range a.programs {
		if program != nil {
			pending = append(pending, newThread(index, uint32(program.Start)))
		}
	}
	isVisited := map[thread]bool{}
	for position := 0; position < len(pending); position++ {
		current := pending[position]
		if isVisited[current] {
			continue
		}
		isVisited[current] = true
		index := int(current >> 32)
		instruction := &a.programs[index].Inst[uint32(current)]
		following := newThread(index, instruction.Out)
		switch instruction.Op {
		case syntax.InstMatch:
			next.matched |= 1 << index
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, following, newThread(index, instruction.Arg))
		case syntax.InstCapture, syntax.InstNop:
			pending = append(pending, following)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^context == 0 {
				pending = append(pending, following)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if character != noRune && instruction.MatchRune(character) {
				next.threads = append(next.threads, following)
			}
		case syntax.InstFail:
		}
	}
	slices.Sort(next.threads)
	next.threads = slices.Compact(next.threads)
	return next
}
