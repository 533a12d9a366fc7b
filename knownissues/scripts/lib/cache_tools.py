"""Additions to recorded_lab.py: an RTR client, rpki-client, FORT, StayRTR and node control."""
import atexit
import glob
import ipaddress
from recorded_lab import *

IS_CONTROL = '--control' in sys.argv
INTEROP_ROOT = os.environ.get('PATHSEAL_INTEROP_ROOT', '')
UNPRIVILEGED_ID = 65534
child_processes = []


def stop_child_processes():
    for process in child_processes:
        process.kill()
        process.wait()


atexit.register(stop_child_processes)


def get_interop_environment(**variables):
    directories = glob.glob(INTEROP_ROOT + '/lib/*-linux-gnu') + glob.glob(INTEROP_ROOT + '/usr/lib/*-linux-gnu')
    return {'LD_LIBRARY_PATH': ':'.join(directories), **variables}


def require_condition(condition, message):
    if not condition:
        print('setup failed:', message)
        sys.exit(2)


def exit_with_result(has_bug, message):
    print(('FAIL: ' if has_bug else 'PASS: ') + message)
    sys.exit(1 if has_bug else 0)


class RTRClient:
    """A standard RTR client. records holds ('roa', prefix, max_length, asn) and ('key', ski, asn)."""

    def __init__(self, address, version=1):
        self.address, self.version, self.connection = address, version, None
        self.records, self.session_id, self.serial, self.protocol_errors, self.reset_count = set(), None, None, [], 0

    def read_pdu(self):
        header = self.reader.read(8)
        if len(header) < 8:
            raise ConnectionError('RTR connection closed')
        _, pdu_type, field, length = struct.unpack('>BBHI', header)
        return pdu_type, field, self.reader.read(length - 8)

    def close_connection(self):
        if self.connection:
            self.reader.close()
            self.connection.close()
        self.connection = None

    def query_cache(self):
        """Returns True after End of Data, and False after an Error Report or a connection failure."""
        try:
            if not self.connection:
                host, port = self.address.rsplit(':', 1)
                self.connection = socket.create_connection((host, int(port)), 3)
                self.reader = self.connection.makefile('rb')
            return self.run_transfer()
        except OSError:
            self.close_connection()
            return False

    def run_transfer(self):
        is_incremental = self.serial is not None
        self.connection.sendall(struct.pack('>BBHII', self.version, 1, self.session_id, 12, self.serial) if is_incremental
                                else struct.pack('>BBHI', self.version, 2, 0, 8))
        records = set(self.records) if is_incremental else set()
        while True:
            pdu_type, field, body = self.read_pdu()
            if pdu_type == 8:
                self.serial, self.reset_count = None, self.reset_count + 1
                return self.run_transfer()
            if pdu_type == 10:
                if field != 2:
                    self.serial = None
                    self.close_connection()
                return False
            if pdu_type == 7:
                self.records, self.session_id, self.serial = records, field, int.from_bytes(body[:4], 'big')
                return True
            if pdu_type in (4, 6):
                record = ('roa', '%s/%d' % (ipaddress.ip_address(body[4:-4]), body[1]), body[2], int.from_bytes(body[-4:], 'big'))
                is_announcement = body[0] & 1
            elif pdu_type == 9:
                record, is_announcement = ('key', body[:20].hex(), int.from_bytes(body[20:24], 'big')), field >> 8 & 1
            else:
                continue
            if bool(is_announcement) == (record in records):
                self.protocol_errors.append((record, is_announcement))
            (records.add if is_announcement else records.discard)(record)


def fetch_records(address):
    client = RTRClient(address)
    records = client.records if client.query_cache() else None
    client.close_connection()
    return records


def list_skis(records):
    return {record[1] for record in records or () if record[0] == 'key'}


class RPKIClient:
    """Runs rpki-client as an unprivileged user, with rsync disabled."""

    def __init__(self, directory, tal_path, root_path):
        self.directory, self.tal_path, self.root_path = directory, tal_path, root_path
        os.makedirs(directory)
        for path in glob.glob(INTEROP_ROOT + '/usr/lib/*/libtls.so.*') + [INTEROP_ROOT + '/usr/sbin/rpki-client']:
            shutil.copy(path, directory)
        for name in ('cache', 'output'):
            os.mkdir(directory + '/' + name)
            os.chown(directory + '/' + name, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        self.output_path = directory + '/output/json'

    def validate_repository(self):
        for path, name in ((self.tal_path, 'pathseal.tal'), (self.root_path, 'ca.pem')):
            shutil.copyfile(path, self.directory + '/' + name)
        result = subprocess.run([self.directory + '/rpki-client', '-v', '-j', '-s', '60', '-e', '/bin/false', '-t', 'pathseal.tal', '-d', 'cache', 'output'],
                                cwd=self.directory, env={'LD_LIBRARY_PATH': self.directory, 'SSL_CERT_FILE': self.directory + '/ca.pem'},
                                user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID, capture_output=True, text=True)
        self.diagnostics = result.stdout + result.stderr
        if result.returncode:
            return None
        output = json.load(open(self.output_path))
        return ({('roa', roa['prefix'], roa['maxLength'], roa['asn']) for roa in output['roas']}
                | {('key', key['ski'].replace(':', '').lower(), key['asn']) for key in output['bgpsec_keys']})


class FORT:
    """Runs FORT in standalone mode, with rsync disabled."""

    def __init__(self, directory, tal_path, root_path):
        self.directory, self.tal_path = directory, tal_path
        os.makedirs(directory + '/roots')
        for index, block in enumerate(re.findall('-----BEGIN CERTIFICATE.*?END CERTIFICATE-----\n', open(root_path).read(), re.S)):
            with open('%s/roots/%d.pem' % (directory, index), 'w') as output:
                output.write(block)
        subprocess.run(['openssl', 'rehash', directory + '/roots'], check=True)

    def validate_repository(self, *flags):
        result = subprocess.run([INTEROP_ROOT + '/usr/bin/fort', '--mode=standalone', '--tal=' + self.tal_path, '--local-repository=cache',
                                 '--http.ca-path=roots', '--rsync.enabled=false', '--output.roa=roas.csv', '--log.output=console',
                                 '--validation-log.enabled=true', '--validation-log.output=console', '--validation-log.level=warning', *flags],
                                cwd=self.directory, env=get_interop_environment(), capture_output=True, text=True, timeout=100)
        self.diagnostics = result.stdout + result.stderr
        if result.returncode:
            return None
        rows = [line.strip().split(',') for line in open(self.directory + '/roas.csv')][1:]
        return {('roa', prefix, int(max_length), int(asn[2:])) for asn, prefix, max_length in rows}


def start_stayrtr(json_path, address, *flags, log_path=os.devnull, **variables):
    process = subprocess.Popen([INTEROP_ROOT + '/usr/bin/stayrtr', '-cache', json_path, '-bind', address, '-refresh', '1', '-metrics.addr', '', *flags],
                               env=get_interop_environment(**variables), stdout=open(log_path, 'a'), stderr=subprocess.STDOUT)
    child_processes.append(process)
    return process


class CacheLab(Lab):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        os.chmod(self.root, 0o755)
        self.tal_path, self.root_path = self.directory + '/federation/pathseal.tal', self.directory + '/federation/operator/ca.pem'

    def add_standard_listener(self, cache, port):
        address = '%s:%d' % (self.host, port)
        self.edit_config(cache, lambda text: "tcp_listen = '%s'\n" % address + text)
        return address

    def create_rpki_client(self, name='rpki-client'):
        return RPKIClient(self.root + '/' + name, self.tal_path, self.root_path)

    def control_nodes(self, operation, *nodes):
        """operation is start, kill, pause or resume."""
        self.call_supervisor('nodes/' + operation, nodes=list(nodes))

    def get_view(self, router):
        return self.call_api('router:' + router, '/v1/view') or {}

    def get_selected_cache(self, router):
        return next((cache['address'] for cache in self.get_view(router).get('caches') or [] if cache['selected']), None)

    def list_routes(self, router, prefix):
        return (self.call_api('router:' + router, '/v1/routes?prefix=' + prefix) or {}).get('routes') or []

    def list_route_states(self, router, prefix):
        return [route['state'] for route in self.list_routes(router, prefix)]

    def list_alarms(self, node):
        return [alarm['code'] for alarm in (self.call_api(node, '/v1/health') or {}).get('alarms') or []]
