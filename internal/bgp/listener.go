package bgp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// zoneCheckInterval separates the lookups of the interface of a link-local listening address.
	zoneCheckInterval = time.Second
)

func openListener(address string) (host.Listener, error) {
	listenConfig := net.ListenConfig{KeepAlive: -1}
	// Multipath TCP, the default for listeners, does not support TCP-MD5.
	listenConfig.SetMultipathTCP(false)
	listener, err := host.ListenWithConfig(context.Background(), &listenConfig, address)
	if err != nil {
		return nil, fmt.Errorf("open BGP listener: %w", err)
	}
	return listener, nil
}

// Addr returns the listening address.
func (s *Speaker) Addr() net.Addr {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listener.Addr()
}

// acceptConnections runs until listener is closed.
func (s *Speaker) acceptConnections(listener host.Listener) {
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.config.Logger.Warn("cannot accept a BGP connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		origin := s.admitConnection(getHostAddress(connection.RemoteAddr()))
		if origin != nil {
			s.goroutines.Go(func() { s.identifyConnection(newHandshake(connection.(host.Conn), true), origin) })
			continue
		}
		s.config.Logger.Debug("refused a BGP connection: unknown source or too many pending connections", "source", connection.RemoteAddr())
		_ = connection.Close()
	}
}

// followListenerZone replaces the listener, which is bound to boundIndex, when its zone names another interface.
func (s *Speaker) followListenerZone(boundIndex uint32) {
	for ticks := time.Tick(zoneCheckInterval); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
		index, err := resolveZone(s.listenAddress.Zone())
		if err != nil || index == boundIndex {
			continue
		}
		err = s.replaceListener(index)
		if err != nil {
			s.config.Logger.Debug("cannot listen on the new interface yet", "error", err)
			continue
		}
		boundIndex = index
	}
}

func (s *Speaker) replaceListener(interfaceIndex uint32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	port := s.listener.Addr().(*net.TCPAddr).AddrPort().Port()
	listener, err := openListener(netip.AddrPortFrom(withInterface(s.listenAddress, interfaceIndex), port).String())
	if err != nil {
		return err
	}
	err = s.ctx.Err()
	for address, origin := range s.sources {
		err = errors.Join(err, protectListener(listener, address, &origin.peers[0].config))
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	_ = s.listener.Close()
	s.listener = listener
	s.goroutines.Go(func() { s.acceptConnections(listener) })
	return nil
}

// protectListener applies the GTSM and TCP-MD5 settings of the peer at address.
func protectListener(listener host.Listener, address netip.Addr, config *PeerConfig) (err error) {
	if config.GTSMHops != 0 {
		err = prepareListenerForGTSM(listener, address)
	}
	if err != nil || config.MD5Password == "" {
		return err
	}
	return setListenerPassword(listener, address, config.MD5Password)
}

func setListenerPassword(listener host.Listener, address netip.Addr, password string) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return setMD5Password(socket, address, password)
}
