"""A small broker that plays Apache Kafka's side of a consumer's calls, on loopback. It follows apache/kafka:

- fetch sessions: core/src/main/scala/kafka/server/FetchSession.scala (KIP-227), `maybeUpdateResponseData`
- a fetch gives whole producer batches, from the one that holds the offset, and under read_committed only below the last stable offset
- an offset outside [log start, log end] is OFFSET_OUT_OF_RANGE
- clients/src/main/resources/common/message/*.json for the messages

`sessions=False` is a broker with `max.incremental.fetch.session.cache.slots=0`, which answers every fetch in full, as Tansu does.
"""

import contextlib, json, os, random, socket, struct, threading, time

TABLE = []
for n in range(256):
    for _ in range(8):
        n = (n >> 1) ^ (0x82F63B78 if n & 1 else 0)
    TABLE.append(n)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = TABLE[(crc ^ byte) & 255] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def uvar(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def var(n):
    return uvar((n << 1) ^ (n >> 63))


def pack(form, *values):
    return struct.pack(">" + form, *values)


def text(value):
    return b"\0" if value is None else uvar(len(value) + 1) + value.encode()


def array(items):
    return uvar(len(items) + 1) + b"".join(items)


END = b"\0"


class In:
    def __init__(self, data):
        self.data, self.at = data, 0

    def raw(self, count):
        self.at += count
        return self.data[self.at - count:self.at]

    def __call__(self, form):
        values = struct.unpack(">" + form, self.raw(struct.calcsize(">" + form)))
        return values[0] if len(values) == 1 else values

    def uvar(self):
        n = shift = 0
        while (byte := self.raw(1)[0]) & 128:
            n, shift = n | (byte & 127) << shift, shift + 7
        return n | byte << shift

    def text(self):
        size = self.uvar()
        return self.raw(size - 1).decode() if size else None

    def each(self):
        return range(max(self.uvar() - 1, 0))

    def end(self):
        for _ in range(self.uvar()):
            self.uvar()
            self.raw(self.uvar())


def event(id, *rows, **more):
    """Each row is (account, asset, change)."""
    return json.dumps({"id": id, "rows": [{"account": a, "asset": s, "change": str(c)} for a, s, c in rows], **more}).encode()


class Partition:
    def __init__(self, leader):
        self.batches, self.start, self.end, self.epoch, self.leader = [], 0, 0, 0, leader
        self.epoch_starts, self.open, self.aborted, self.error = {0: 0}, {}, [], 0

    @property
    def stable(self):
        return min(self.open.values(), default=self.end)

    def end_of_epoch(self, epoch):
        later = [start for e, start in self.epoch_starts.items() if e > epoch]
        return max((e for e in self.epoch_starts if e <= epoch), default=-1), min(later, default=self.end)


class Broker:
    """`nodes` brokers listen from `port` on, and share one topic."""

    def __init__(self, port, partitions=1, nodes=1, sessions=True, topic="trades"):
        self.port, self.nodes, self.has_sessions, self.topic = port, nodes, sessions, topic
        self.changed, self.sessions, self.config = threading.Condition(), {}, {"cleanup.policy": "delete"}
        self.listeners, self.links, self.calls, self.hook = {}, {}, {}, lambda node, key: None
        self.is_starting = False
        self.is_known, self.bytes_per_s, self.line, self.bytes_sent = True, None, threading.Lock(), 0
        self.create(partitions)
        for node in range(nodes):
            self.start(node)

    @property
    def address(self):
        return f"127.0.0.1:{self.port}"

    def create(self, partitions):
        self.id, self.partitions = os.urandom(16), [Partition(n % self.nodes) for n in range(partitions)]

    def start(self, node):
        self.listeners[node] = server = socket.create_server(("127.0.0.1", self.port + node))
        self.links[node] = []
        threading.Thread(target=self.accept, args=(node, server), daemon=True).start()

    def stop(self, node):
        for link in [self.listeners.pop(node), *self.links[node]]:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
            link.close()
        self.sessions = {id: it for id, it in self.sessions.items() if it["node"] != node}

    def elect(self, partition, leader=None, keep=None):
        """A new leader, which has only the offsets below `keep` if the election is unclean."""
        with self.changed:
            log = self.partitions[partition]
            if keep is not None:
                log.batches = [batch for batch in log.batches if batch[1] <= keep]
                log.end = log.batches[-1][1] if log.batches else log.start
            log.epoch += 1
            log.epoch_starts = {e: s for e, s in log.epoch_starts.items() if s < log.end} | {log.epoch: log.end}
            log.leader = log.leader if leader is None else leader

    def send(self, partition, *values, time_ms=None, producer=None, marker=None, append_time=None, codec=None):
        """Appends one producer batch. With `producer`, it is in that producer's transaction."""
        times = time_ms if isinstance(time_ms, list) else [int(time.time() * 1000) if time_ms is None else time_ms] * len(values)
        records = []
        for n, value in enumerate(values):
            key = var(-1) if marker is None else var(4) + pack("hh", 0, marker)
            body = b"\0" + var(times[n] - times[0]) + var(n) + key + (var(-1) if value is None else var(len(value)) + value) + var(0)
            records.append(var(len(body)) + body)
        records = b"".join(records)
        flags = (16 if producer else 0) | (32 if marker is not None else 0) | (8 if append_time else 0) | (codec[0] if codec else 0)
        body = pack("hiqqqhii", flags, len(values) - 1, times[0], append_time or max(times), producer or -1, 0 if producer else -1, -1, len(values))
        body += codec[1](records) if codec else records
        crc = crc32c(body)
        with self.changed:
            log = self.partitions[partition]
            first = log.end
            log.end += len(values)
            log.batches.append((first, log.end, pack("qiibI", first, len(body) + 9, log.epoch, 2, crc) + body))
            if marker is not None:
                began = log.open.pop(producer, first)
                if marker == 0:
                    log.aborted.append((producer, began, first))
            elif producer:
                log.open.setdefault(producer, first)
            self.changed.notify_all()
        return first

    def finish(self, partition, producer, commit=True):
        self.send(partition, pack("hi", 0, 0), producer=producer, marker=int(commit))

    def expire(self, partition, start):
        """As the retention or DeleteRecords does."""
        with self.changed:
            log = self.partitions[partition]
            log.start, log.batches = start, [batch for batch in log.batches if batch[1] > start]

    def clean(self, partition, *offsets):
        """As the log cleaner does to producer batches of one record whose key comes again. The log's start stays."""
        with self.changed:
            log = self.partitions[partition]
            log.batches = [batch for batch in log.batches if batch[0] not in offsets]

    def accept(self, node, server):
        with contextlib.suppress(OSError):
            while True:
                link = server.accept()[0]
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.links[node].append(link)
                threading.Thread(target=self.serve, args=(node, link), daemon=True).start()

    def serve(self, node, link):
        calls = {1: self.fetch, 2: self.list_offsets, 3: self.metadata, 18: self.versions, 23: self.epoch_ends, 32: self.configs}
        with contextlib.suppress(OSError, struct.error), link, link.makefile("rb") as stream:
            while True:
                request = In(stream.read(struct.unpack(">i", stream.read(4))[0]))
                key, version, number = request("hhi")
                request.raw(max(request("h"), 0))
                if key != 18:
                    request.end()
                self.calls[key] = self.calls.get(key, 0) + 1
                self.hook(node, key)
                answer = pack("i", number) + (b"" if key == 18 else END) + calls[key](node, version, request)
                self.write(link, pack("i", len(answer)) + answer)

    def write(self, link, data):
        """All connections share one line of `bytes_per_s`."""
        for at in range(0, len(data), 1 << 16):
            part = data[at:at + (1 << 16)]
            if self.bytes_per_s:
                with self.line:
                    time.sleep(len(part) / self.bytes_per_s)
            link.sendall(part)
            self.bytes_sent += len(part)

    def versions(self, node, version, request):
        apis = [(0, 3, 9), (1, 12, 13), (2, 6, 7), (3, 12, 12), (18, 0, 4), (23, 4, 4), (32, 4, 4)]
        if version < 3:
            return pack("hi", 0, len(apis)) + b"".join(pack("hhh", *api) for api in apis) + (pack("i", 0) if version else b"")
        return pack("h", 0) + array([pack("hhh", *api) + END for api in apis]) + pack("i", 0) + END

    def metadata(self, node, version, request):
        count = request.uvar()
        names = [self.topic] * (self.is_known and not self.is_starting) if count == 0 else [(request.raw(16), request.text(), request.end())[1] for _ in range(count - 1)]
        everybody = array([pack("i", n) for n in range(self.nodes)])
        topics = []
        for name in names:
            if name in (self.topic, None) and self.is_known and not self.is_starting:
                logs = [pack("hiii", 5 if log.leader < 0 else 0, n, log.leader, log.epoch) + everybody * 2 + array([]) + END for n, log in enumerate(self.partitions)]
                topics.append(pack("h", 0) + text(self.topic) + self.id + b"\0" + array(logs) + pack("i", -2**31) + END)
            else:
                topics.append(pack("h", 3) + text(name) + bytes(16) + b"\0" + array([]) + pack("i", -2**31) + END)
        brokers = [pack("i", n) + text("127.0.0.1") + pack("i", self.port + n) + text(None) + END for n in sorted(self.listeners) if not self.is_starting]
        return pack("i", 0) + array(brokers) + text("cluster") + pack("i", node) + array(topics) + END

    def fault(self, node, partition, epoch):
        if partition >= len(self.partitions) or self.is_starting:
            return 3
        log = self.partitions[partition]
        return log.error or (74 if 0 <= epoch < log.epoch else 75 if epoch > log.epoch else 6 if log.leader != node else 0)

    def list_offsets(self, node, version, request):
        committed, topics = request("ib")[1], []
        for _ in request.each():
            name, logs = request.text(), []
            for _ in request.each():
                partition, epoch, when = request("iiq")
                request.end()
                if error := self.fault(node, partition, epoch):
                    logs.append(pack("ihqqi", partition, error, -1, -1, -1) + END)
                    continue
                log = self.partitions[partition]
                logs.append(pack("ihqqi", partition, 0, -1, log.start if when == -2 else log.stable if committed else log.end, log.epoch) + END)
            request.end()
            topics.append(text(name) + array(logs) + END)
        return pack("i", 0) + array(topics) + END

    def epoch_ends(self, node, version, request):
        request("i")
        topics = []
        for _ in request.each():
            name, logs = request.text(), []
            for _ in request.each():
                partition, current, epoch = request("iii")
                request.end()
                error = self.fault(node, partition, current)
                logs.append(pack("hiiq", error, partition, *((-1, -1) if error else self.partitions[partition].end_of_epoch(epoch))) + END)
            request.end()
            topics.append(text(name) + array(logs) + END)
        return pack("i", 0) + array(topics) + END

    def configs(self, node, version, request):
        entries = [text(name) + text(value) + pack("bbb", 0, 1, 0) + array([]) + pack("b", 7) + text(None) + END for name, value in self.config.items()]
        return pack("i", 0) + array([pack("h", 0) + text(None) + pack("b", 2) + text(self.topic) + array(entries) + END]) + END

    def read(self, node, partition, wanted, committed):
        """The error, high watermark, last stable offset, log start, aborted transactions, records and diverging epoch."""
        error = 100 if wanted["topic"] not in (self.topic, self.id) else self.fault(node, partition, wanted["epoch"])
        if error:
            return error, -1, -1, -1, [], b"", None
        log, offset = self.partitions[partition], wanted["offset"]
        if wanted["last_epoch"] >= 0 and offset >= log.start:
            epoch, end = log.end_of_epoch(wanted["last_epoch"])
            if epoch < 0:
                return 1, -1, -1, -1, [], b"", None
            if epoch < wanted["last_epoch"] or end < offset:
                return 0, log.end, log.stable, log.start, [], b"", (epoch, end)
        if not log.start <= offset <= log.end:
            return 1, -1, -1, -1, [], b"", None
        limit, records, last = log.stable if committed else log.end, b"", offset
        low, high = 0, len(log.batches)
        while low < high:
            middle = (low + high) // 2
            low, high = (middle + 1, high) if log.batches[middle][1] <= offset else (low, middle)
        for first, end, data in log.batches[low:low + 20000]:
            if end > limit:
                break
            if records and len(records) + len(data) > wanted["bytes"]:
                records += data[:max(wanted["bytes"] - len(records), 0)]
                break
            records, last = records + data, end
        aborted = [(producer, began) for producer, began, marker in log.aborted if committed and marker >= offset and began < last]
        return 0, log.end, log.stable, log.start, aborted, records, None

    def fetch(self, node, version, request):
        _, wait_ms, _, _, committed, id, epoch = request("iiiibii")
        name = (lambda: request.raw(16)) if version >= 13 else request.text
        asked, forgotten = {}, []
        for _ in request.each():
            topic = name()
            for _ in request.each():
                partition, *values = request("iiqiqi")
                request.end()
                asked[partition] = dict(zip(("epoch", "offset", "last_epoch", "_", "bytes"), values), topic=topic)
            request.end()
        for _ in request.each():
            name()
            forgotten += [request("i") for _ in request.each()]
            request.end()
        with self.changed:
            is_full = epoch in (0, -1)
            if is_full:
                self.sessions.pop(id, None)
                session, id = {"node": node, "epoch": 0, "asked": {}, "told": {}}, 0
                if epoch == 0 and self.has_sessions and asked:
                    id = random.randrange(1, 2**31)
                    self.sessions[id] = session
            elif (session := self.sessions.get(id)) is None or session["epoch"] != epoch:
                return pack("ihi", 0, 70 if session is None else 71, 0) + array([]) + END
            session["epoch"] += 1
            session["asked"] |= asked
            for partition in forgotten:
                session["asked"].pop(partition, None)
                session["told"].pop(partition, None)
            end = time.monotonic() + wait_ms / 1000
            while True:
                found = {n: self.read(node, n, wanted, committed) for n, wanted in session["asked"].items()}
                if any(it[0] or it[5] or it[6] for it in found.values()) or time.monotonic() >= end:
                    break
                self.changed.wait(end - time.monotonic())
            logs = []
            for partition, (error, high, stable, start, aborted, records, diverging) in found.items():
                # "any partitions that have not changed and do not have errors are left out of the response"
                has_news = records or error or diverging or session["told"].get(partition) != (high, start)
                session["told"][partition] = (high, start)
                if is_full or has_news:
                    tags = uvar(1) + uvar(0) + uvar(13) + pack("iq", *diverging) + END if diverging else END
                    logs.append(pack("ihqqq", partition, error, high, stable, start) + array([pack("qq", *it) + END for it in aborted])
                                + pack("i", -1) + uvar(len(records) + 1) + records + tags)
                    topic = session["asked"][partition]["topic"]
        topics = [(topic if version >= 13 else text(topic)) + array(logs) + END] if logs else []
        return pack("ihi", 0, 0, id) + array(topics) + END
