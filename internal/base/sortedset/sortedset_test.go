package sortedset

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestApplyInvertsDiff(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		items := rapid.SliceOf(rapid.IntRange(0, 30))
		before, after := New(items.Draw(t, "before"), cmp.Compare), New(items.Draw(t, "after"), cmp.Compare)
		actual, err := Apply(before, slices.Collect(Diff(before, after, cmp.Compare)), cmp.Compare)
		if err != nil || !slices.Equal(actual, after) {
			t.Fatalf("Apply returned %v, %v; expected %v", actual, err, after)
		}
		union := Union(before, after, cmp.Compare)
		if actual, expected := union, New(slices.Concat(before, after), cmp.Compare); !slices.Equal(actual, expected) {
			t.Fatalf("Union returned %v, expected %v", actual, expected)
		}
	})
}

func TestApplyOrReuseReturnsOnlyAnEqualCandidateAndNeverModifiesIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		items := rapid.SliceOf(rapid.IntRange(0, 4))
		set, candidate := New(items.Draw(t, "set"), cmp.Compare), New(items.Draw(t, "candidate"), cmp.Compare)
		var changes []Change[int]
		for _, item := range items.Draw(t, "changes") {
			changes = append(changes, Change[int]{item, slices.Contains(set, item) != (rapid.IntRange(0, 9).Draw(t, "error") == 9)})
		}
		original := slices.Clone(candidate)
		expected, expectedErr := Apply(set, slices.Clone(changes), cmp.Compare)
		actual, err := ApplyOrReuse(set, changes, cmp.Compare, candidate)
		if !errors.Is(err, expectedErr) || !slices.Equal(actual, expected) || !slices.Equal(candidate, original) {
			t.Fatalf("ApplyOrReuse returned %v, %v and left candidate %v; expected %v, %v", actual, err, candidate, expected, expectedErr)
		}
		if err == nil && !slices.Equal(actual, set) && slices.Equal(actual, candidate) && !IsSame(actual, candidate) {
			t.Fatalf("ApplyOrReuse copied candidate %v", candidate)
		}
	})
}

func TestApplyRefusesInconsistentChanges(t *testing.T) {
	for _, test := range []struct {
		changes  []Change[int]
		expected error
	}{
		{[]Change[int]{{1, false}}, ErrDuplicateAnnouncement},
		{[]Change[int]{{2, false}, {2, false}}, ErrDuplicateAnnouncement},
		{[]Change[int]{{2, true}}, ErrUnknownWithdrawal},
		{[]Change[int]{{1, true}, {1, true}}, ErrUnknownWithdrawal},
		{[]Change[int]{{1, false}, {3, false}, {1, true}}, ErrDuplicateAnnouncement},
		{[]Change[int]{{2, true}, {2, false}}, ErrUnknownWithdrawal},
		{[]Change[int]{{2, false}, {2, false}, {2, true}}, ErrDuplicateAnnouncement},
		{[]Change[int]{{1, true}, {1, false}, {2, false}, {2, true}}, nil},
	} {
		if _, err := Apply([]int{1}, test.changes, cmp.Compare); !errors.Is(err, test.expected) {
			t.Errorf("Apply(%v) returned %v, expected %v", test.changes, err, test.expected)
		}
	}
}
