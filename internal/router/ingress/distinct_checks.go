package ingress

import "pathseal.example/pathseal/internal/crypto/p256"

// distinctChecks verifies a signature once if a batch repeats it. The announcements of one set and path repeat
// the attestation of every hop that has merged them.
type distinctChecks struct {
	// count is the number of signatures that the last batch verified.
	count int
	// positions holds, for each item, its position among those.
	positions []int32
}

// verifyBatch has the result of p256.VerifyBatch.
func (d *distinctChecks) verifyBatch(items []p256.VerifyItem) (aggregateFailed bool) {
	// recent is direct-mapped by digest. A collision costs only a verification.
	var recent [256]int32
	d.count = 0
	d.positions = d.positions[:0]
	for index := range items {
		item := &items[index]
		position := &recent[item.Digest[0]]
		if index == 0 || !isSameCheck(&items[*position], item) {
			*position = int32(d.count)
			if d.count < index {
				items[d.count] = *item
			}
			d.count++
		}
		d.positions = append(d.positions, *position)
	}
	aggregateFailed = p256.VerifyBatch(items[:d.count])
	for index := len(items) - 1; index >= 0 && int(d.positions[index]) < index; index-- {
		items[index] = items[d.positions[index]]
	}
	return aggregateFailed
}

func isSameCheck(left, right *p256.VerifyItem) bool {
	return left.Digest == right.Digest && left.Key == right.Key && left.Signature == right.Signature
}
