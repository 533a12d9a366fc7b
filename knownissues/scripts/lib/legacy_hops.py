"""A lab in which BIRD and FRR each carry the routes of the router `cutoff` to a reachable router."""
import types

from known_lab import *

import bgp_network

CUTOFF_ASN = 64501
# The daemon of each legacy hop, with its ASN and that of the router behind it.
HOPS = {'bird': (64510, 64502), 'frr': (64511, 64503)}
KEY_COMMUNITY_ADMINISTRATOR = '4288205000'


class LegacyHopLab(Lab):
    """keyholder and bystander are customers of cutoff, and originate 50 and 10 prefixes."""

    def __init__(self):
        routers = [('keyholder', 64500, 1), ('cutoff', CUTOFF_ASN, 1), ('bystander', 64504, 1)]
        routers += [('behind-' + name, asn, 1) for name, (_, asn) in HOPS.items()]
        super().__init__(routers, ['keyholder,cutoff', 'bystander,cutoff'], ['64501|64500|-1', '64501|64504|-1'], {64500: 50, 64504: 10}, CYCLE_FLAGS)
        self.observers = [MockPeer(self, 'behind-' + name) for name in HOPS]

    def start_with_hops(self, removes_communities=False):
        files = types.SimpleNamespace(get_path=lambda name: os.path.join(self.root, name))
        hosts = {name: self.add_host(name, 2 * index + 1) for index, name in enumerate(HOPS)}
        export = 'filter { bgp_large_community.empty; accept; }' if removes_communities else 'all'
        self.bird = bgp_network.Bird(files, 'bird', 'router id 192.0.2.10;\n' + ''.join(
            f'protocol bgp {{ local port {bgp_network.BGP_PORT} as {HOPS["bird"][0]}; neighbor 10.0.{subnet}.1 as {asn}; passive on; '
            f'ipv4 {{ import all; export {export}; }}; }}\n' for subnet, asn in ((1, CUTOFF_ASN), (2, HOPS['bird'][1]))), hosts['bird'])
        config = f'router bgp {HOPS["frr"][0]}\n bgp router-id 192.0.2.11\n no bgp ebgp-requires-policy\n' + ''.join(
            f' neighbor 10.0.{subnet}.1 remote-as {asn}\n neighbor 10.0.{subnet}.1 passive\n' for subnet, asn in ((3, CUTOFF_ASN), (4, HOPS['frr'][1])))
        config += ' address-family ipv4 unicast\n  no neighbor 10.0.4.1 send-community large\n' * removes_communities
        self.frr = bgp_network.Frr(files, {'zebra': '', 'bgpd': config}, hosts['frr'])
        self.start()
        assert wait_until(lambda: self.count_routes(64500) + self.count_routes(64504) == [50, 50, 10, 10], 60), 'expected all routes behind both hops'

    def add_host(self, name, first_subnet):
        host = bgp_network.Host()
        for subnet, router, role in ((first_subnet, 'cutoff', 'customer'), (first_subnet + 1, 'behind-' + name, 'provider')):
            host.add_link(f'e{subnet}', [f'10.0.{subnet}.1/24'], [f'10.0.{subnet}.2/24'])
            peer = bgp_network.format_peer(name, f'10.0.{subnet}.2', HOPS[name][0], role, 'families = ["ipv4"]\n')
            self.edit_config('router:' + router, lambda text, peer=peer: re.sub(r"(?m)^listen = '.*:", "listen = '0.0.0.0:", text) + '\n' + peer)
        return host

    def __exit__(self, *arguments):
        bgp_network.stop_child_processes()
        for name in ('e1', 'e2', 'e3', 'e4'):
            subprocess.run(['ip', 'link', 'delete', name], capture_output=True)
        super().__exit__(*arguments)

    def count_routes(self, origin_asn):
        """Returns the route count behind each hop."""
        return [count_routes(observer, self.prefixes[origin_asn]) for observer in self.observers]

    def count_hops_with_key_communities(self):
        tables = self.bird.run_command('show route all'), self.frr.run_command('bgpd', 'show bgp ipv4 unicast ' + self.prefixes[64504][0])
        return sum(KEY_COMMUNITY_ADMINISTRATOR in table for table in tables)

    def cut_off_keyholder_and_cutoff(self):
        """Returns the function that ends the fault."""
        cut = ('router:keyholder', 'router:cutoff')
        return self.block_connections(lambda source, destination, kind: kind != 'bgp' and (source in cut or destination in cut))
