package rtr

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// RenewalProtocol is the ALPN identifier of a connection that carries no RTR: the router sends the JSON of one
// identity.RenewalRequest, and the cache that of an api.RenewalAnswer. The router presents no certificate, since its own may have expired.
const RenewalProtocol = "pathseal-renewal/1"

// SendRenewalRequest exchanges request with the cache at the other end of socket, which it closes.
func SendRenewalRequest(
	ctx context.Context, socket net.Conn, credentials *identity.Credentials, request identity.RenewalRequest,
) (answer api.RenewalAnswer, err error) {
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	tlsConfig := credentials.NewClientConfig(func(server identity.Identity) bool { return server.Role == identity.RoleCache })
	tlsConfig.NextProtos, tlsConfig.GetClientCertificate = []string{RenewalProtocol}, nil
	connection := tls.Client(socket, tlsConfig)
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return answer, err
	}
	err = json.NewDecoder(io.LimitReader(connection, identity.MaxRenewalBytes)).Decode(&answer)
	return answer, err
}

// acceptRenewals makes tlsConfig negotiate RenewalProtocol, without a client certificate.
func (s *Server) acceptRenewals(tlsConfig *tls.Config) {
	renewalConfig := s.options.Credentials.NewServerConfig(false)
	renewalConfig.NextProtos, renewalConfig.ClientAuth = []string{RenewalProtocol}, tls.NoClientCert
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if s.options.ForwardRenewal != nil && slices.Contains(hello.SupportedProtos, RenewalProtocol) {
			return renewalConfig, nil
		}
		return nil, nil
	}
}

// relayRenewal serves a connection of RenewalProtocol.
func (s *Server) relayRenewal(ctx context.Context, connection net.Conn) error {
	if err := connection.SetDeadline(time.Now().Add(computeTimeout(s.options.Cycle))); err != nil {
		return err
	}
	var request identity.RenewalRequest
	if err := json.NewDecoder(io.LimitReader(connection, identity.MaxRenewalBytes)).Decode(&request); err != nil {
		return err
	}
	var answer api.RenewalAnswer
	_, err := s.options.Credentials.VerifyRenewalRequest(request)
	if err == nil {
		answer, err = s.options.ForwardRenewal(ctx, request)
	}
	if err != nil {
		answer.Error = err.Error()
	}
	return errors.Join(err, json.NewEncoder(connection).Encode(answer))
}

// A session outlives the certificates of its handshake: each side sends its renewed chain, in PEM, before its next PDU.

// addRenewedChain requires writeMutex.
func (s *stream) addRenewedChain(pdus []byte) []byte {
	if !s.hasLatestExtensions() || s.credentials == nil {
		return pdus
	}
	chainPEM := s.credentials.GetChainPEM()
	if bytes.Equal(chainPEM, s.sentChainPEM) || len(chainPEM) > identity.MaxRenewalBytes {
		return pdus
	}
	s.sentChainPEM = chainPEM
	output := encoder{version: pdus[0]}
	start := output.beginPDU(typeRenewedChain, 0)
	output.addBytes(chainPEM...)
	output.endPDU(start)
	return append(output.buffer, pdus...)
}

// readPDU is pduReader.readPDU, except that it applies the peer's renewed chains. One that is invalid,
// or for a new key, leaves the session with the chain that it had.
func (s *stream) readPDU() (pdu, error) {
	for {
		message, err := s.pduReader.readPDU()
		if err != nil || message.getType() != typeRenewedChain || s.credentials == nil {
			return message, err
		}
		if chain, err := s.credentials.VerifyPeerRenewal(s.getPeerChain(), message[headerLength:]); err == nil {
			s.renewedPeerChain.Store(&chain)
		}
	}
}
