"""A chain of router 1, BIRD 2 and routers 3 and 4, whose nodes stop and start at given times."""
from bgp_network import *

DIRECTORY = tempfile.mkdtemp()
atexit.register(shutil.rmtree, DIRECTORY, True)
kinds = {1: "pathseal", 2: "bird", 3: "pathseal", 4: "pathseal"}
processes, birds = {}, {}


class Paths:
    get_path = staticmethod(lambda name: f"{DIRECTORY}/{name}")


def start_node(index, restart_time):
    if kinds[index] == "bird":
        if index in birds:
            birds[index].start_process("-R")
        else:
            birds[index] = Bird(Paths, f"bird{index}", f"router id 192.0.2.{index};\nprotocol static {{ ipv4; route 0.0.0.0/0 via \"lo\"; }}\n" + "".join(
                f"protocol bgp {{ local 127.0.1.{index} port {BGP_PORT} as {64500 + index}; neighbor 127.0.1.{other} port {BGP_PORT} as {64500 + other}; multihop; strict bind;"
                f" graceful restart on; graceful restart time {restart_time}; connect delay time 1; connect retry time 1; error wait time 1,2; ipv4 {{ import all; export where source = RTS_BGP; next hop address 192.0.2.{index}; }}; }}\n" for other in (index - 1, index + 1)))
        processes[index] = birds[index].process
        return
    settings = f'restart_time = "{restart_time}s"\nconnect_retry = "1s"\n' + (f'originate = ["100.64.{index}.0/24"]\n' + format_peer("observer", "127.0.1.9", 64509, "customer") if index in (1, 4) else "")
    for other, role in ((index - 1, "provider"), (index + 1, "customer")):
        if other in kinds:
            settings += format_peer(f"n{other}", f"127.0.1.{other}", 64500 + other, role, "")
    with open(f"{DIRECTORY}/{index}.toml", "w") as file:
        file.write(f'asn = {64500 + index}\nrouter_id = "192.0.2.{index}"\nlisten = "127.0.1.{index}:{BGP_PORT}"\ndata_directory = "data{index}"\n' + settings)
    processes[index] = subprocess.Popen(["pathseal", "router", "run", "--config", f"{index}.toml"], cwd=DIRECTORY, stderr=subprocess.DEVNULL)
    child_processes.append(processes[index])


def check_restarts(restart_time, events):
    for index in kinds:
        start_node(index, restart_time)
    time.sleep(4)
    observers = [Peer(None, 9, 64509, connection=socket.create_connection((f"127.0.1.{index}", BGP_PORT), source_address=("127.0.1.9", 0))) for index in (1, 4)]
    require(wait_until(lambda: all(len(observer.routes) == 2 for observer in observers), 25), "routes")
    time.sleep(3)
    start, losses = time.monotonic(), {}
    def record_losses():
        for side, observer in zip((1, 4), observers):
            if count_withdrawals(observer):
                losses.setdefault(side, round(time.monotonic() - start, 1))
    for at, action, index in sorted(events):
        wait_until(record_losses, start + at - time.monotonic())
        if action == "stop":
            processes[index].kill()
            processes[index].wait()
        else:
            start_node(index, restart_time)
    wait_until(record_losses, 10 + restart_time / 3)
    is_alive = all(process.poll() is None for process in processes.values())
    require(is_alive, "all routers run")
    return not losses, f"seconds until the first withdrawal, by router: {losses}; expected none"
