package repo

import (
	"crypto/sha256"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// logState is the log of a network's latest enrolment that has one.
type logState struct {
	Enrolment model.SKI
	Chain     authority.Chain
	// CommitEpoch is the epoch of the last commit that was not merged.
	CommitEpoch uint64
	// StagedPieces are the first pieces of the content with StagedHash.
	StagedHash   authority.Hash
	StagedPieces [][]byte
}

// logCommand changes a log, together with the command's Publication, Record and Roster.
type logCommand struct {
	Enrolment model.SKI
	// Head and ForkedCount are those of the chain for which Merge was planned.
	Head        authority.Hash
	ForkedCount int
	Merge       authority.Merge
	// IsPush means that a holder has pushed the commits.
	IsPush bool

	// StagedHash, unless it is zero, identifies the concatenated contents of Merge. They pass through the Raft log in pieces, so that
	// no other member's revocation waits behind them. The command then has either one Piece, or Merge with only StagedLengths.
	StagedHash    authority.Hash
	Piece         []byte
	PieceIndex    int
	StagedLengths []int
}

func (s *state) getLog(id authority.ID) logState {
	log := s.getPublisher(id.ASN).Log
	if log.Enrolment != id.Enrolment {
		return logState{Enrolment: id.Enrolment, StagedHash: log.StagedHash, StagedPieces: log.StagedPieces}
	}
	return log
}

func (l logState) newCommand(merge authority.Merge) *logCommand {
	return &logCommand{Enrolment: l.Enrolment, Head: l.Chain.GetHash(), ForkedCount: len(l.Chain.Forked), Merge: merge}
}

// listContents returns a pointer to the content of each link of the merge.
func (c *logCommand) listContents() (contents []*[]byte) {
	for index := range c.Merge.Appended {
		contents = append(contents, &c.Merge.Appended[index].Content)
	}
	for index := range c.Merge.Forked {
		contents = append(contents, &c.Merge.Forked[index].Content)
	}
	return contents
}

// stageContents returns c if it is small. Otherwise it returns the command for the next piece that stored lacks or, if there is none,
// c without its contents.
func (c *logCommand) stageContents(stored logState) *logCommand {
	byteCount := 0
	for _, content := range c.listContents() {
		byteCount += len(*content)
	}
	if byteCount <= publication.UploadBatchBytes {
		return c
	}
	staged := *c
	staged.Merge = authority.Merge{Appended: slices.Clone(c.Merge.Appended), Forked: slices.Clone(c.Merge.Forked)}
	var contents [][]byte
	digest := sha256.New()
	for _, link := range slices.Concat(c.Merge.Appended, listLinks(c.Merge.Forked)) {
		digest.Write(link.Hash[:])
	}
	for _, content := range staged.listContents() {
		contents, staged.StagedLengths = append(contents, *content), append(staged.StagedLengths, len(*content))
		*content = nil
	}
	staged.StagedHash = authority.Hash(digest.Sum(nil))
	index := 0
	if stored.StagedHash == staged.StagedHash {
		index = len(stored.StagedPieces)
	}
	if offset := index * publication.UploadBatchBytes; offset < byteCount {
		piece := slices.Concat(contents...)[offset:min(byteCount, offset+publication.UploadBatchBytes)]
		return &logCommand{StagedHash: staged.StagedHash, Piece: piece, PieceIndex: index}
	}
	return &staged
}

func listLinks(forked []authority.ForkedLink) (links []authority.Link) {
	for _, element := range forked {
		links = append(links, element.Link)
	}
	return links
}

// applyTo returns the log of network asn after c, and false if a precondition does not hold.
func (c *logCommand) applyTo(s *state, asn uint32) (logState, bool) {
	if len(c.Piece) > 0 {
		log := s.getPublisher(asn).Log
		if log.StagedHash != c.StagedHash {
			log.StagedHash, log.StagedPieces = c.StagedHash, nil
		}
		isNext := c.PieceIndex == len(log.StagedPieces)
		log.StagedPieces = append(slices.Clip(log.StagedPieces), c.Piece)
		return log, isNext
	}
	log := s.getLog(authority.ID{ASN: asn, Enrolment: c.Enrolment})
	if log.Chain.GetHash() != c.Head || len(log.Chain.Forked) != c.ForkedCount {
		return log, false
	}
	if !c.StagedHash.IsZero() {
		rest := slices.Concat(log.StagedPieces...)
		for index, content := range c.listContents() {
			length := c.StagedLengths[index]
			if log.StagedHash != c.StagedHash || len(rest) < length {
				return log, false
			}
			*content, rest = rest[:length:length], rest[length:]
		}
		log.StagedHash, log.StagedPieces = authority.Hash{}, nil
	}
	if !c.IsPush && !c.Merge.IsEmpty() {
		log.CommitEpoch = s.Position.Epoch
	}
	log.Chain = log.Chain.ApplyMerge(c.Merge)
	return log, true
}

// applyLogCommand is applyChange for a command with a Log. Its parts apply together or not at all.
func (s *state) applyLogCommand(whole *command) *state {
	owner := s.getPublisher(whole.ASN)
	log, isApplicable := whole.Log.applyTo(s, whole.ASN)
	if !isApplicable || owner.Membership == membershipRevoked || whole.Lease != owner.Lease.ID {
		return s
	}
	next := *s
	owner.Log = log
	if len(whole.Log.Merge.Appended) > 0 {
		next.markArchiveChange(&owner)
	}
	next.Publishers = copyMap(s.Publishers)
	next.Publishers[whole.ASN] = &owner
	result := &next
	reuseCopy := func(publishers map[uint32]*publisher) map[uint32]*publisher { return publishers }
	for _, part := range []command{{Record: whole.Record}, {Roster: whole.Roster}, {Publication: whole.Publication}} {
		if part.Record == nil && part.Roster == nil && part.Publication == nil {
			continue
		}
		part.ASN, part.Lease = whole.ASN, whole.Lease
		previous := result
		if result = previous.applyChange(&part, reuseCopy); result == previous {
			return s
		}
	}
	return result
}
