#!/usr/bin/env python3
"""One ledger machine of three is put back to a snapshot that has its memory, and no peer in reach can tell.

The snapshot is the frozen process with its folder, and the machine's later life is a second process on a copy. A second node
restarts too, and so forgets the first process. It then misses batch 2, and the third node's site is out of reach when the
snapshot thaws. In the control the same disk is put back without the memory."""
import socket, threading
from lib import *


class Gate:
    """Stands at the roster's address of a node, which listens behind it."""

    def __init__(self, address, to):
        self.server, self.to, self.sockets = socket.create_server(("127.0.0.1", address)), to, []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            outer, _ = self.server.accept()
            try:
                inner = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                outer.close()
                continue
            self.sockets += outer, inner
            for source, sink in (outer, inner), (inner, outer):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink), daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()

    def lead_to(self, port):
        """Ends every connection."""
        self.to = port
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def listen_on(folder, port):
    lines = (folder / "node.toml").read_text().splitlines()
    lines[next(at for at, line in enumerate(lines) if line.startswith("listen"))] = f'listen = "127.0.0.1:{port}"'
    (folder / "node.toml").write_text("\n".join(lines) + "\n")


def trial():
    with Site() as s:
        ports, later_port, nowhere = {name: PORT + 20 + n for n, name in enumerate(s.ledgers)}, PORT + 30, PORT + 31
        gates = {name: Gate(s.port(name), port) for name, port in ports.items()}
        for name, port in ports.items():
            listen_on(s.m / name, port)
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        a = s.leader()
        b, c = (name for name in s.ledgers if name != a)

        # The snapshot of b. Then b and c restart in turn.
        s.pause(b)
        s.nodes["snapshot"] = s.nodes.pop(b)
        copy(s.m / b, s.m / "later")
        listen_on(s.m / "later", later_port)
        gates[b].lead_to(later_port)
        s.start("later")
        s.level(s.names, batch=1)
        s.kill(c)
        s.start(c)
        s.level(s.names, batch=1)

        gates[c].lead_to(nowhere)
        s.pause(c)
        first = saved(s.put(2, "alice,BTC,500\n", 1, among=[a, b]))
        print("receipt:", need(s.receipt("--batch", 2), "no receipt"))

        gates[a].lead_to(nowhere)
        s.pause(a, *s.followers)
        s.kill("later")
        gates[b].lead_to(ports[b])
        if CONTROL:
            s.kill("snapshot")
            s.start(b)
        else:
            s.resume("snapshot")
        gates[c].lead_to(ports[c])
        s.resume(c)
        return fork(first, s.put(3, "alice,BTC,-900\n", seconds=15, among=[b, c]))


judge(trial)
