package router

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
)

// readMessages passes the session's messages to their handlers until it ends.
func (l *link) readMessages() error {
	for {
		messages, err := l.session.ReadMessages()
		messages = l.takeRelayMessages(messages)
		for err == nil && len(messages) > 0 {
			count := 1
			for count < len(messages) && messages[count].Type == messages[0].Type && messages[count].Subtype == messages[0].Subtype {
				count++
			}
			messages, err = messages[count:], l.dispatchMessages(messages[:count])
		}
		if err != nil {
			return err
		}
	}
}

// dispatchMessages handles messages of one type and subtype. An error ends the session.
func (l *link) dispatchMessages(messages []bgp.Message) (err error) {
	switch first := &messages[0]; {
	case first.Type == bgp.TypeUpdate:
		return l.peer.receiver.ProcessUpdates(messages)
	case l.isNegotiated(first, bgp.FeatureCompactResign, bgpsec.SubtypeResign):
		return l.peer.receiver.ProcessResigns(messages, l.sender.RequestUpdates)
	case l.isNegotiated(first, bgp.FeaturePacked, packed.SubtypeRoutes):
		return l.peer.receiver.ProcessPacked(messages, l.sender.RequestMembers)
	}
	for index := 0; index < len(messages) && err == nil; index++ {
		err = l.dispatchRequest(&messages[index])
	}
	return err
}

func (l *link) dispatchRequest(message *bgp.Message) error {
	switch {
	case l.isNegotiated(message, bgp.FeatureCompactResign, bgpsec.SubtypeUpdateRequest):
		prefixes, err := bgpsec.ParseUpdateRequest(message.Body)
		l.sender.QueueUpdates(prefixes)
		return err
	case l.isNegotiated(message, bgp.FeaturePacked, packed.SubtypeRequest):
		members, err := packed.ParseRequests(message.Body)
		l.sender.QueueMembers(members)
		return err
	case l.isNegotiated(message, bgp.FeatureReplacementQuery, bgp.SubtypeReplacementQuery):
		query, err := bgp.ParseReplacementQuery(message.Body)
		l.sender.AnswerQuery(query)
		return err
	case l.isNegotiated(message, bgp.FeatureReplacementQuery, bgp.SubtypeReplacementAnswer):
		answer, err := bgp.ParseReplacementQuery(message.Body)
		l.sender.WithdrawReplacedRoutes(answer.Prefixes)
		return err
	case l.isNegotiated(message, bgp.FeatureRestartRounds, bgp.SubtypeRestartRound):
		return l.receiveRound(message.Body)
	default:
		return l.handleMessage(*message)
	}
}

// isNegotiated reports whether message is an extension of a subtype, whose feature the session has.
func (l *link) isNegotiated(message *bgp.Message, feature bgp.Features, subtype bgp.ExtensionSubtype) bool {
	return message.Type == bgp.TypeExtension && message.Subtype == subtype && l.session.Features.Has(feature)
}
