package router

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

// readMessages passes the session's messages to their handlers until it ends.
func (l *link) readMessages() error {
	for {
		messages, err := l.session.ReadMessages()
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
	isCompact := messages[0].Type == bgp.TypeExtension && l.session.Features.Has(bgp.FeatureCompactResign)
	switch {
	case messages[0].Type == bgp.TypeUpdate:
		return l.peer.receiver.ProcessUpdates(messages)
	case isCompact && messages[0].Subtype == bgpsec.SubtypeResign:
		return l.peer.receiver.ProcessResigns(messages, l.sender.RequestUpdates)
	}
	for index := 0; index < len(messages) && err == nil; index++ {
		if message := messages[index]; isCompact && message.Subtype == bgpsec.SubtypeUpdateRequest {
			var prefixes []bgp.Prefix
			prefixes, err = bgpsec.ParseUpdateRequest(message.Body)
			l.sender.QueueUpdates(prefixes)
		} else {
			err = l.handleMessage(message)
		}
	}
	return err
}
