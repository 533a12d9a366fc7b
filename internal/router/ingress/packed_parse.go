package ingress

import (
	"errors"
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

// maxBatchSetSize is the number of bytes of prefix sets after which a batch takes no further announcement.
const maxBatchSetSize = 256 << 10

var (
	errTemplateForm    = errors.New("the template of a packed route must announce only the default route, with an empty AS_PATH")
	errPackedFamily    = errors.New("the family of a packed route is not that of its template, or has no BGPsec on this session")
	errSetNotCanonical = errors.New("the prefix set of a packed route is not strictly ascending or has host bits")
)

// messagePath is the result of adding a path of a message to a batch.
type messagePath struct {
	isAdded bool
	// position is that in batch.paths, unless malformed says why the routes are withdrawn.
	position  int32
	family    bgp.Family
	malformed error
}

// packedParser turns one read's packed messages into batches, in order. At most one batch is open.
type packedParser struct {
	receiver      *Receiver
	requestRoutes func([]packed.Request)
	message       packed.Message
	announcements *batch
	resigns       *resignBatch
	// isBulk means that a batch of announcements has been filled. Ordinary updates can follow one of re-signs.
	isBulk bool
	// remainingByteCount is the length of the current and all further messages.
	remainingByteCount int

	// paths is indexed like message.Paths.
	paths []messagePath
	// set is the position in message.Sets of the set that has members, or noPosition.
	set     int
	members []bgp.Prefix
	// batchSet is its position in announcements.sets, or noPosition if it is not canonical.
	batchSet int32
}

var packedParsers pool.Pool[packedParser]

// ProcessPacked applies packed.SubtypeRoutes messages from the last ReadMessages of the session. requestRoutes,
// which must not block, gets the routes that refer to something that the table lacks. An error ends the session.
func (r *Receiver) ProcessPacked(messages []bgp.Message, requestRoutes func([]packed.Request)) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := packedParsers.Get()
	p.receiver = r
	p.requestRoutes = requestRoutes
	p.isBulk = false
	p.remainingByteCount = 0
	for _, message := range messages {
		p.remainingByteCount += len(message.Body)
	}
	for index := 0; index < len(messages) && err == nil; index++ {
		err = p.addMessage(messages[index].Body)
		p.remainingByteCount -= len(messages[index].Body)
	}
	p.flush()
	p.receiver, p.requestRoutes = nil, nil
	packedParsers.Put(p)
	return err
}

func (p *packedParser) addMessage(body []byte) error {
	if err := p.message.Parse(body); err != nil {
		return err
	}
	if len(p.message.Trees) > 0 && !p.receiver.session.Features.Has(bgp.FeatureBatchSignatures) {
		return packed.ErrMalformed
	}
	p.forgetBatchPositions()
	for index := range p.message.Items {
		item := &p.message.Items[index]
		if item.IsResign {
			p.addResign(item)
		} else if err := p.addAnnouncement(item); err != nil {
			return err
		}
		if p.isBatchFull() {
			p.isBulk = p.isBulk || p.announcements != nil
			p.flush()
			if err := p.receiver.session.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *packedParser) isBatchFull() bool {
	if b := p.announcements; b != nil {
		return len(b.entries) >= maxBatchSize || len(b.items) >= maxBatchSize || b.setByteCount >= maxBatchSetSize
	}
	return p.resigns != nil && p.resigns.isFull()
}

func (p *packedParser) forgetBatchPositions() {
	p.set = noPosition
	p.paths = append(p.paths[:0], make([]messagePath, len(p.message.Paths))...)
}

// flush ends the open batch.
func (p *packedParser) flush() {
	if p.announcements != nil {
		p.announcements.processUpdates()
	} else if p.resigns != nil {
		p.resigns.processUpdates()
	}
	p.announcements, p.resigns = nil, nil
	p.forgetBatchPositions()
}

func (p *packedParser) addResign(item *packed.Item) {
	if p.resigns == nil {
		p.flush()
		p.resigns = p.receiver.newResignBatch(p.requestRoutes)
		p.resigns.reserveCapacity(&p.message, p.remainingByteCount)
	}
	path := &p.paths[item.Path]
	if !path.isAdded {
		path.isAdded = true
		path.position = p.resigns.addPath(p.message.Paths[item.Path].Hops)
	}
	p.resigns.addItem(path.position, &p.message.Sets[item.Set].Hash, &item.Members, p.message.GetAttestations(item))
}

func (p *packedParser) openAnnouncements(item *packed.Item) {
	if p.announcements != nil {
		return
	}
	p.flush()
	r := p.receiver
	p.announcements = r.newUpdateBatch(p.isBulk || item.Members.Count()*len(p.message.Items) >= minBulkSize)
	p.announcements.isBulk = p.isBulk || p.announcements.startTime-r.sessionStartTime < sessionStartDuration
}

func (p *packedParser) addAnnouncement(item *packed.Item) error {
	isKnown, err := p.selectSet(item)
	if err == nil && !isKnown && !p.receiver.deferred.isEmpty() {
		// The definition may be in a batch that is not committed yet.
		p.flush()
		p.receiver.deferred.wait()
		isKnown, err = p.selectSet(item)
	}
	if err != nil {
		return err
	}
	if !isKnown {
		p.requestRoutes([]packed.Request{{Set: p.message.Sets[item.Set].Hash, Members: item.Members}})
		return nil
	}
	b := p.announcements
	path := &p.paths[item.Path]
	if !path.isAdded {
		if err := b.addPackedPath(&p.message.Paths[item.Path], path); err != nil {
			return err
		}
	}
	b.messageCount++
	malformed := p.checkAnnouncement(path)
	pathPosition, itemPosition := int32(pathMalformed), int32(noPosition)
	if malformed == nil {
		offset := len(b.attestations)
		b.attestations = append(b.attestations, p.message.GetAttestations(item)...)
		pathPosition = path.position
		itemPosition = b.addItem(path.position, p.batchSet, offset)
	} else {
		b.logMalformed(malformed, item.Members.Count())
	}
	for position := range item.Members.Positions(len(p.members)) {
		added := b.addEntry(p.members[position], pathPosition, b.startTime)
		added.item, added.position = itemPosition, position
	}
	return nil
}

// checkAnnouncement returns the cause of a treat-as-withdraw, or nil.
func (p *packedParser) checkAnnouncement(path *messagePath) error {
	family := p.members[0].Family
	switch {
	case path.malformed != nil:
		return path.malformed
	case family != path.family || !p.receiver.session.Encoding.BGPsec[family]:
		return errPackedFamily
	case p.batchSet == noPosition:
		return errSetNotCanonical
	default:
		return nil
	}
}

// selectSet opens a batch of announcements and adds the item's set to it. It reports false for a reference to a set
// that neither the batch nor the table has.
func (p *packedParser) selectSet(item *packed.Item) (isKnown bool, err error) {
	p.openAnnouncements(item)
	if p.set == item.Set {
		return true, nil
	}
	b := p.announcements
	set := &p.message.Sets[item.Set]
	if set.Encoding == nil {
		position := b.findSet(&set.Hash)
		if position == noPosition {
			return false, nil
		}
		p.members, _ = packed.AppendMembers(p.members[:0], b.sets[position].Encoding) // It was valid when it was defined.
		p.set, p.batchSet = item.Set, position
		return true, nil
	}
	p.members, isKnown = packed.AppendMembers(p.members[:0], set.Encoding)
	if !isKnown {
		return false, packed.ErrMalformed
	}
	p.set, p.batchSet = item.Set, noPosition
	if packed.IsCanonical(set.Encoding, p.members) {
		added := pool.ExtendSlice(&b.sets)
		*added = packedSet{Set: packed.Set{Hash: set.Hash, Encoding: append(added.Encoding[:0], set.Encoding...)}, size: len(p.members)}
		b.setByteCount += len(set.Encoding)
		p.batchSet = int32(len(b.sets) - 1)
	}
	return true, nil
}

// findSet returns the position of a set that the batch has or can copy from the table, or noPosition.
func (b *batch) findSet(hash *packed.SetHash) int32 {
	position := int32(slices.IndexFunc(b.sets, func(set packedSet) bool { return set.Hash == *hash }))
	if position == noPosition {
		b.receiver.table.Read(func(tx *rib.ReadTx) {
			if id := tx.FindSet(hash); id != 0 {
				position = b.addStoredSet(tx, id)
			}
		})
	}
	return position
}

// addPackedPath parses the template of a path. An error ends the session.
func (b *batch) addPackedPath(path *packed.Path, result *messagePath) error {
	update := &b.update
	if err := bgp.ParseUpdate(path.Template, b.session.Encoding, update); err != nil {
		return err
	}
	*result = messagePath{isAdded: true, malformed: update.Malformed}
	if len(update.Announced[bgp.IPv6]) > 0 {
		result.family = bgp.IPv6
	}
	announced := update.Announced[result.family]
	switch {
	case result.malformed != nil:
	case len(update.Withdrawn)+len(update.Announced[bgp.IPv4])+len(update.Announced[bgp.IPv6]) != 1, len(announced) != 1,
		announced[0].Bits != 0, len(update.Attributes.ASPath) > 0, update.Attributes.BGPsecPath != nil:
		result.malformed = errTemplateForm
	default:
		result.malformed = checkHops(path.Hops)
	}
	if result.malformed == nil {
		attributes := &pool.ExtendSlice(&b.paths).Attributes
		b.copyAttributes(attributes, result.family)
		attributes.Hops = append(attributes.Hops, path.Hops...)
		attributes.DerivePathFields(b.receiver.pipeline.options.ASN)
		result.position = b.finishPath()
	}
	return nil
}
