"""A standard RTR cache whose router keys a script can filter and roll back."""
from known_lab import *

ROUTER_KEY_PDU_TYPE = 9


def read_pdu(stream):
    header = stream.read(8)
    return header + stream.read(int.from_bytes(header[4:], 'big') - 8) if len(header) == 8 else b''


class StandardValidator:
    """Serves the router keys of a Pathseal cache's standard listener over RTR version 1, in one RTR session.

    It omits the keys of hidden_skis, and also serves the PDUs of extra_keys."""

    def __init__(self, host, source_port):
        self.source, self.hidden_skis, self.extra_keys, self.history = (host, source_port), set(), set(), [set()]
        self.listener = socket.create_server((host, 0))
        self.port = self.listener.getsockname()[1]
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            start_thread(self.serve_connection, self.listener.accept()[0])

    def fetch_keys(self):
        keys = set()
        with socket.create_connection(self.source, 5) as connection, connection.makefile('rb') as stream:
            connection.sendall(struct.pack('>BBHI', 1, 2, 0, 8))
            while (pdu := read_pdu(stream))[1:2] != b'\7':
                if pdu[1:2] in (b'', b'\x0a'):
                    raise OSError('the source has no data')
                if pdu[1] == ROUTER_KEY_PDU_TYPE:
                    keys.add(pdu)
        return keys

    def find_key(self, ski):
        return next(pdu for pdu in self.history[-1] if pdu[8:28].hex() == ski)

    def serve_connection(self, connection):
        try:
            with connection, connection.makefile('rb') as stream:
                while query := read_pdu(stream):
                    keys = {pdu for pdu in self.fetch_keys() if pdu[8:28].hex() not in self.hidden_skis} | self.extra_keys
                    known = self.history[int.from_bytes(query[8:12], 'big')]
                    self.history.append(keys)
                    changes = [pdu[:2] + b'\0' + pdu[3:] for pdu in known - keys] + list(keys - known)
                    connection.sendall(struct.pack('>BBHI', 1, 3, 7, 8) + b''.join(changes)
                                       + struct.pack('>BBHIIIII', 1, 7, 7, 24, len(self.history) - 1, 1, 1, 7200))
        except OSError:
            pass
