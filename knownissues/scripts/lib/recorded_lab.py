"""A lab with mock BGPsec peers that record every UPDATE."""
# Exit code 1: the fault exists. 0: it is fixed. 2: the setup failed.
# Requires pathseal on PATH, unshare, ip and the Python package cryptography.
import base64
import collections
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

if not os.environ.get('IN_PRIVATE_NAMESPACE'):
    os.environ['IN_PRIVATE_NAMESPACE'] = '1'
    os.execvp('unshare', ['unshare', '-n' if os.geteuid() == 0 else '-rn', sys.executable] + sys.argv)
subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
OBSERVER_ASN = 65000
# Encoded graceful restart capabilities (RFC 4724 section 3), each with a restart time of 120 s.
FULL_GRACEFUL_RESTART = b'\x40\6\0\x78\0\1\1\x80'
GRACEFUL_RESTART_WITHOUT_FORWARDING_STATE = b'\x40\6\0\x78\0\1\1\0'
HELPER_ONLY_GRACEFUL_RESTART = b'\x40\2\0\x78'


def get_format_flags():
    """The mock peers speak standard BGPsec, so select it where the lab offers a choice."""
    usage = subprocess.run(["pathseal", "lab", "init", "--help"], capture_output=True, text=True).stdout
    return ["--signature-format", os.environ.get("SIGNATURE_FORMAT", "bgpsec")] if "--signature-format" in usage else []


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_until(condition, timeout):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if condition():
            return True
        time.sleep(.05)
    return False


def encode_message(message_type, body=b''):
    return b'\xff' * 16 + struct.pack('>HB', 19 + len(body), message_type) + body


def encode_prefix(prefix):
    address, length = prefix.split('/')
    return bytes([int(length)]) + socket.inet_aton(address)[:(int(length) + 7) // 8]


def parse_prefixes(data):
    offset = 0
    while offset < len(data):
        size = (data[offset] + 7) // 8
        yield '%s/%d' % (socket.inet_ntoa(data[offset + 1:offset + 1 + size].ljust(4, b'\0')), data[offset])
        offset += 1 + size


def encode_signed_data(target_asn, hops, prefix):
    """RFC 8205 figure 8. A hop is (pcount, flags, asn, ski, signature); the most recent is first."""
    data = struct.pack('>I', target_asn)
    for index, hop in enumerate(hops):
        if index + 1 < len(hops):
            previous = hops[index + 1]
            data += bytes.fromhex(previous[3]) + struct.pack('>H', len(previous[4])) + previous[4]
        data += struct.pack('>BBI', *hop[:3])
    return data + b'\1\0\1\1' + encode_prefix(prefix)


def sign_path(key, ski, asn, target_asn, hops, prefix, pcount=1):
    data = encode_signed_data(target_asn, [(pcount, 0, asn, ski, b'')] + list(hops), prefix)
    return [(pcount, 0, asn, ski, key.sign(data, ec.ECDSA(hashes.SHA256())))] + list(hops)


class MockPeer:
    """A standard BGPsec speaker. routes maps a prefix to ('signed', hops) or ('unsigned', asns)."""

    extra_capabilities = b''

    def __init__(self, lab, router, asn=OBSERVER_ASN, role='customer', sends_bgpsec=False, receives_bgpsec=True,
                 graceful_restart=FULL_GRACEFUL_RESTART, router_id='10.255.0.1', settings='', on_established=None, reconnect_delay=.1):
        self.reconnect_delay, self.on_update, self.session_count = reconnect_delay, None, 0
        self.lab, self.router, self.asn, self.router_id = lab, router, asn, router_id
        self.sends_bgpsec, self.receives_bgpsec, self.graceful_restart = sends_bgpsec, receives_bgpsec, graceful_restart
        self.routes, self.events, self.is_synchronized, self.connection = {}, [], False, None
        self.on_established, self.may_send_signed, self.lock = on_established, False, threading.Lock()
        lab.edit_config('router:' + router, lambda text: text + f"\n[[peer]]\nname='mock{asn}'\naddress='{lab.host}:1'\n"
                        f"asn={asn}\nrouter_id='{router_id}'\nrole='{role}'\npassive=true\n{settings}\n")
        start_thread(self.run_sessions)
        start_thread(self.send_keepalives)

    def send_bytes(self, data):
        with self.lock:
            self.connection.sendall(data)

    def send_keepalives(self):
        while not self.lab.is_stopping:
            time.sleep(1)
            try:
                if self.connection and self.has_sent_open:
                    self.send_bytes(encode_message(4))
            except OSError:
                pass

    def announce_route(self, prefix, hops):
        reach = b'\0\1\1\4' + socket.inet_aton('192.0.2.9') + b'\0' + encode_prefix(prefix)
        attributes = b'\x40\1\1\0' + struct.pack('>BBH', 0x90, 14, len(reach)) + reach
        if self.may_send_signed:
            path = b''.join(struct.pack('>BBI', *hop[:3]) for hop in hops)
            block = b''.join(bytes.fromhex(hop[3]) + struct.pack('>H', len(hop[4])) + hop[4] for hop in hops)
            value = struct.pack('>H', len(path) + 2) + path + struct.pack('>HB', len(block) + 3, 1) + block
            attributes += struct.pack('>BBH', 0x90, 33, len(value)) + value
        else:
            asns = [hop[2] for hop in hops for _ in range(hop[0])]
            attributes += struct.pack('>BBBBB%dI' % len(asns), 0x40, 2, 2 + 4 * len(asns), 2, len(asns), *asns)
        self.send_bytes(encode_message(2, struct.pack('>HH', 0, len(attributes)) + attributes))

    def run_sessions(self):
        while not self.lab.is_stopping:
            self.has_sent_open = False
            try:
                self.run_session()
            except OSError:
                pass
            if self.is_synchronized or self.routes:
                self.events.append((time.time(), 'down', None))
            self.is_synchronized, self.routes = False, {}
            time.sleep(self.reconnect_delay)

    def run_session(self):
        host, port = self.lab.nodes['router:' + self.router]['protocol_address'].split(':')
        with socket.create_connection((host, int(port)), 2, (self.lab.host, 0)) as connection:
            connection.settimeout(None)
            self.connection, reader = connection, connection.makefile('rb')
            capabilities = (b'\1\4\0\1\0\1\x41\4' + struct.pack('>I', self.asn) + b'\7\3\0\0\1' * self.receives_bgpsec
                            + b'\7\3\x08\0\1' * self.sends_bgpsec + self.graceful_restart + self.extra_capabilities)
            self.send_bytes(encode_message(1, struct.pack('>BHH4sBBB', 4, self.asn, 90, socket.inet_aton(self.router_id),
                                                          len(capabilities) + 2, 2, len(capabilities)) + capabilities))
            while len(header := reader.read(19)) == 19:
                length, message_type = struct.unpack('>HB', header[16:])
                body = reader.read(length - 19)
                if len(body) < length - 19 or message_type == 3:
                    return
                if message_type == 1:
                    self.may_send_signed = self.sends_bgpsec and b'\7\3\0\0\1' in body
                    self.send_bytes(encode_message(4))
                    self.has_sent_open, self.session_count = True, self.session_count + 1
                    if self.on_established:
                        self.on_established(self)
                    self.send_bytes(encode_message(2, b'\0' * 4))
                elif message_type == 2:
                    self.apply_update(body)
                elif message_type == 5:
                    self.handle_route_refresh(body)

    def handle_route_refresh(self, body):
        pass

    def apply_update(self, body):
        received_at = time.time()
        if body == b'\0' * 4:
            self.is_synchronized = True
            self.events.append((received_at, 'up', None))
            return
        size = int.from_bytes(body[:2], 'big')
        end = 4 + size + int.from_bytes(body[2 + size:4 + size], 'big')
        withdrawn, attributes = list(parse_prefixes(body[2:2 + size])), body[4 + size:end]
        announced, route = list(parse_prefixes(body[end:])), None
        while attributes:
            offset = 4 if attributes[0] & 16 else 3
            length = int.from_bytes(attributes[2:offset], 'big')
            code, value, attributes = attributes[1], attributes[offset:offset + length], attributes[offset + length:]
            if code == 14:
                announced += parse_prefixes(value[5 + value[3]:])
            elif code == 15:
                withdrawn += parse_prefixes(value[3:])
            elif code == 2:
                route = ('unsigned', struct.unpack('>%dI' % value[1], value[2:2 + 4 * value[1]]))
            elif code == 33:
                path_size = int.from_bytes(value[:2], 'big')
                block, hops = value[path_size + 3:], []
                for index in range(2, path_size, 6):
                    length = int.from_bytes(block[20:22], 'big')
                    hops.append(struct.unpack('>BBI', value[index:index + 6]) + (block[:20].hex(), block[22:22 + length]))
                    block = block[22 + length:]
                route = ('signed', tuple(hops))
        for prefix in withdrawn:
            self.routes.pop(prefix, None)
            self.events.append((received_at, prefix, None))
        for prefix in announced:
            self.routes[prefix] = route
            self.events.append((received_at, prefix, route))
            if self.on_update:
                self.on_update(prefix, route)

    def list_outages(self, prefixes, since):
        """Returns (prefix, start, end) for each interval after `since` in which a synchronized session lacked a prefix."""
        present, missing_since, outages, is_up, end = set(), {}, [], False, time.time()
        for event_time, prefix, route in list(self.events) + [(end, 'down', None)]:
            if prefix == 'up' and not is_up:
                is_up, missing_since = True, {other: event_time for other in prefixes if other not in present}
            elif prefix == 'down':
                outages += [(other, start, event_time) for other, start in missing_since.items()]
                present, missing_since, is_up = set(), {}, False
            elif prefix in prefixes and route:
                present.add(prefix)
                if prefix in missing_since:
                    outages.append((prefix, missing_since.pop(prefix), event_time))
            elif prefix in prefixes:
                present.discard(prefix)
                if is_up:
                    missing_since.setdefault(prefix, event_time)
        return [(prefix, max(start, since), stop) for prefix, start, stop in outages if stop > since]


class Lab:
    """routers: (name, asn, is_signing). links: 'a,b'. relationships: lines of as-rel.txt. origins: ASN to prefix count."""

    def __init__(self, routers, links, relationships, origins, flags=(), extra_prefixes=()):
        self.root = tempfile.mkdtemp(dir=os.environ.get('LAB_ROOT'))
        self.directory, topology = self.root + '/lab', self.root + '/topology'
        self.is_stopping, self.contexts, self.started_at = False, {}, time.time()
        self.asns, self.prefixes, first = {name: asn for name, asn, _ in routers}, {}, 0
        for asn, count in origins.items():
            self.prefixes[asn] = ['%d.%d.%d.0/24' % (11 + (n >> 16), n >> 8 & 255, n & 255) for n in range(first, first + count)]
            first += count
        for prefix, asn in extra_prefixes:
            self.prefixes.setdefault(asn, []).append(prefix)
        os.mkdir(topology)
        for name, lines in {'routers.csv': ['name,asn,signing'] + ['%s,%d,%d' % row for row in routers],
                            'links.csv': ['router_a,router_b'] + links, 'as-rel.txt': relationships,
                            'pfx2as.txt': ['%s\t%s\t%d' % (*prefix.split('/'), asn) for asn, own in self.prefixes.items() for prefix in own]}.items():
            with open(topology + '/' + name, 'w') as output:
                output.write('\n'.join(lines) + '\n')
        self.run_command('lab', 'init', self.directory, '--topology', topology, *get_format_flags(), *flags, check=True)
        self.manifest = json.load(open(self.directory + '/lab.json'))
        self.nodes, self.host = {node['id']: node for node in self.manifest['nodes']}, self.manifest['nodes'][0]['host']

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        self.is_stopping = True
        self.run_command('lab', 'down', self.directory)
        if not os.environ.get('KEEP_LAB'):
            shutil.rmtree(self.root, ignore_errors=True)
        if exception_type not in (None, SystemExit):
            traceback.print_exc()
            sys.exit(2)

    def run_command(self, *arguments, check=False):
        result = subprocess.run(['pathseal', *arguments], capture_output=True, text=True, env={**os.environ, 'PATHSEAL_LAB': self.directory})
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return (result.stdout + result.stderr).strip()

    def edit_config(self, node, edit):
        path = self.directory + '/' + self.nodes[node]['config_file']
        text = edit(open(path).read())
        with open(path, 'w') as output:
            output.write(text)

    def set_peer_options(self, router, peer, settings):
        self.edit_config('router:' + router, lambda text: text.replace(f"[[peer]]\nname = '{peer}'\n", f"[[peer]]\nname = '{peer}'\n{settings}\n"))

    def start(self):
        self.run_command('lab', 'up', self.directory, check=True)
        time.sleep(1)
        self.started_at = time.time()

    def log(self, *values):
        print('%7.1fs' % (time.time() - self.started_at), *values, flush=True)

    def send_request(self, address, path, body=None, asn=0, timeout=15):
        if asn not in self.contexts:
            credentials = self.directory + ('/networks/as%d' % asn if asn else '/federation') + '/operator/'
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname = False
            context.load_verify_locations(credentials + 'ca.pem')
            context.load_cert_chain(credentials + 'cert.pem', credentials + 'key.pem')
            self.contexts[asn] = context
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=self.contexts[asn])
        try:
            connection.request('GET' if body is None else 'POST', path, body and json.dumps(body), {'Content-Type': 'application/json'})
            response = connection.getresponse()
            content = response.read()
            return (json.loads(content) if content.strip() else {}) if response.status < 300 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def call_api(self, node, path, body=None):
        return self.send_request(self.nodes[node]['api_address'], path, body, self.nodes[node]['asn'] if body else 0)

    def call_supervisor(self, operation, **body):
        assert self.send_request(self.manifest['supervisors'][0]['address'], '/v1/lab/' + operation, body, timeout=60) is not None, operation

    def block_connections(self, matches):
        """Blocks the connections for which matches(source, destination, kind) holds. Returns the function that unblocks them."""
        connections = self.manifest['connections']
        relays = [dict(c, kind='relay', listen=c['listen'] + '/relay') for c in connections if c['kind'] == 'bgp']
        proxies = [c['listen'] for c in connections + relays if matches(c['source'], c['destination'], c['kind'])]
        name = os.urandom(4).hex()
        self.call_supervisor('connections/block', name=name, proxies=proxies)
        return lambda: self.call_supervisor('connections/unblock', name=name, proxies=proxies)

    def block_caches(self, *routers):
        return self.block_connections(lambda source, _, kind: kind == 'rtr' and source[7:] in routers)

    def cut_off_routers(self, *routers):
        """Blocks the routers' caches and the relay messages of their BGP sessions."""
        return self.block_connections(
            lambda source, destination, kind: kind in ('rtr', 'relay') and (source[7:] in routers or destination[7:] in routers))

    def get_status(self, router):
        return self.call_api('router:' + router, '/v1/status') or {}

    def start_rollover(self, router, **options):
        return self.call_api('ca:%d' % self.asns[router], '/v1/rollovers', dict(router=router, **options))

    def wait_for_rollover(self, router, rollover, timeout, phases=('done', 'preempted')):
        deadline = time.time() + timeout
        while rollover and rollover['phase'] not in phases and time.time() < deadline:
            time.sleep(.05)
            rollover = self.call_api('ca:%d' % self.asns[router], '/v1/rollovers/' + rollover['id']) or rollover
        return rollover

    def roll_key(self, router, timeout=90, phases=('done', 'preempted'), **options):
        rollover = self.wait_for_rollover(router, self.start_rollover(router, **options), timeout, phases)
        self.log('rollover of', router, options or '(scheduled)', {k: rollover.get(k) for k in ('phase', 'switch_result', 'drain_result')})
        return rollover

    def read_signing_key(self, router):
        ski = self.get_status(router)['signing_ski']
        store = open(self.directory + '/' + self.nodes['router:' + router]['data_directory'] + '/signing-keys.json').read()
        for encoded in re.findall(r'"([A-Za-z0-9+/=]{100,})"', store):
            key = serialization.load_der_private_key(base64.b64decode(encoded), None)
            point = key.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
            if hashlib.sha1(point).hexdigest() == ski:
                return key, ski

    def log_routers(self, *routers):
        for router in routers:
            status = self.get_status(router)
            self.log(' ', router, status and (status['view']['state'], 'key ' + (status.get('signing_ski') or '-')[:6],
                     {state: count for state, count in status['routes']['received'].items() if count}, [alarm['code'] for alarm in status.get('alarms') or []]))

    def report_outages(self, observers, prefixes, since=None):
        """Logs and returns the number of (observer, prefix) outages that the observers saw on the wire."""
        total, prefixes = 0, set(prefixes)
        for observer in observers:
            outages = observer.list_outages(prefixes, since or self.started_at)
            total += len(outages)
            if outages:
                self.log('  LOSS at %s: %d prefixes from t=%.1f s, longest %.3f s, %.0f prefix-seconds, %d still missing' % (
                    observer.router, len({o[0] for o in outages}), min(o[1] for o in outages) - self.started_at,
                    max(o[2] - o[1] for o in outages), sum(o[2] - o[1] for o in outages), len(prefixes - set(observer.routes))))
        if not total:
            self.log('  no loss on the wire')
        return total

    def log_audit(self):
        output = self.run_command('lab', 'audit', self.directory, '--json')
        result = json.JSONDecoder().raw_decode(output[output.index('{'):])[0]
        self.log('lab audit: passed =', result.get('passed'), [str(v)[:300] for v in (result.get('violations') or [])[:2]])
