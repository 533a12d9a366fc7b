"""Usage: ca_observer.py ROUTER_CONFIG ROUTER_ADDRESS. Adds a BGPsec customer to a router and prints, twice a second,
the counts of withdrawals, unsigned announcements and session losses since the last line."""
import os
import sys
import time
os.environ['IN_PRIVATE_NAMESPACE'] = '1'
sys.dont_write_bytecode = True
from recorded_lab import MockPeer


class SingleRouterLab:
    host, is_stopping = '127.0.9.9', False
    nodes = {'router:observed': {'protocol_address': sys.argv[2]}}

    def edit_config(self, _, edit):
        text = edit(open(sys.argv[1]).read())
        with open(sys.argv[1], 'w') as output:
            output.write(text)


peer, index = MockPeer(SingleRouterLab(), 'observed'), 0
while True:
    time.sleep(.5)
    events, index = peer.events[index:], len(peer.events)
    withdrawn = [prefix for _, prefix, route in events if route is None and '/' in prefix]
    unsigned = [prefix for _, prefix, route in events if route and route[0] == 'unsigned']
    down_count = sum(prefix == 'down' for _, prefix, _ in events)
    if withdrawn or unsigned or down_count:
        print(time.strftime('%T'), 'LOSS withdrawn', len(withdrawn), withdrawn[:2], 'unsigned', len(unsigned), 'down', down_count, flush=True)
    with open('observer-count.new', 'w') as output:
        output.write('%d\n' % sum(route[0] == 'signed' for route in list(peer.routes.values())))
    os.replace('observer-count.new', 'observer-count')
