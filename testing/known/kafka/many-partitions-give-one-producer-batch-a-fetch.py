"""A broker 40 ms away leads 96 partitions. For 20 s, 2,048 events a second come in producer batches of 15 kB, about Java's default `batch.size`: 1 MB a second.
In the control the same events go to 48 partitions. The broker has no fetch sessions, so that 0.4.0 can be tried too."""

import queue
from apache import *


def far_line(port, to, seconds):
    """Delays each way, and caps nothing."""
    def read(source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                line.put((time.monotonic() + seconds, data))
        line.put(None)

    def write(sink, line):
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept(server):
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", to))
            for source, sink in ends, ends[::-1]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.Queue()
                threading.Thread(target=read, args=(source, line), daemon=True).start()
                threading.Thread(target=write, args=(sink, line), daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


def trial():
    partitions = 48 if CONTROL else 96
    with Site(ledgers=1) as site:
        far, near = f"127.0.0.1:{PORT + 71}", f"CONTROLLER://127.0.0.1:{CONTROLLER},PLAINTEXT://{ADDRESS}"
        Kafka(site, partitions, f"listeners={near},FAR://127.0.0.1:{PORT + 70}", f"advertised.listeners={near},FAR://{far}",
              "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,FAR:PLAINTEXT", "max.incremental.fetch.session.cache.slots=0")
        far_line(PORT + 71, PORT + 70, 0.02)
        site.up()
        connect(site, address=far)
        more_roots(site)
        producer, began = Producer(QUIET | {"linger.ms": 30}), time.monotonic()
        for turn in range(20 * 64):
            for n in range(32):
                producer.produce("trades", event(f"{turn}-{n}", ("alice", "BTC", 1), memo="x" * 400), partition=turn % partitions)
            time.sleep(max(0, began + turn / 64 - time.monotonic()))
        need(producer.flush(60) == 0, "Kafka took no events")
        ended, had = time.monotonic(), balance(site, "alice") - 1000
        need(wait(lambda: time.sleep(0.8) or balance(site, "alice") == 1000 + 40_960, 150), "it never caught up")
        late = time.monotonic() - ended
        print(f"{had:.0f} of 40960 events at the end of the load, and all {late:.1f} s later")
        if late > 15:
            return f"after 20 s of 1 MB a second, the books had {had:.0f} of 40960 events, and the rest took {late:.0f} s"


judge(trial)
