#!/usr/bin/env python3
"""A client written from clients/README.md pipelines id 2 behind id 1. Meanwhile `outcome` has ended that submit of id 1, and another
has saved the same rows, so it is told `saved`, and id 2 is told `after_rejected`. In the control nobody calls `outcome`."""
import hashlib, struct, zlib

from lib import *

ROWS = b"\x05alice\x03BTC\x08" + (10**18).to_bytes(8, "big")
TABLE = struct.pack(">BII", 1, 1, len(ROWS)) + hashlib.sha256(ROWS).digest()
DIGEST = hashlib.sha256(TABLE).digest()


def send(s, leader, number, ticket, after, headers):
    """Returns at the status line."""
    head = b"RBRQ" + struct.pack(">BQQQBQQ", 1, number, ticket["ticket"], ticket["term"], 1, *after) + DIGEST
    link = s.connect(leader, timeout=30)
    link.request("POST", "/v1/submit", head + struct.pack(">I", zlib.crc32(head)) + TABLE + ROWS, headers)
    reply = link.getresponse()
    need(reply.status == 200, f"id {number}: status {reply.status}")
    return link, reply


def trial():
    with Site(ledgers=1) as s:
        leader = s.up().leader()
        first, second = (s.call(leader, "POST", "/v1/ticket", json.dumps({"id": number}))[1] for number in (1, 2))
        if not CONTROL:
            need(run("outcome", "-c", s.x, "--id", 1).returncode == 1, "id 1 is not rejected")
        saved(s.submit(1, "alice,BTC,1\n"))
        calls = [send(s, leader, 1, first, (0, 2**64 - 1), {}), send(s, leader, 2, second, (1, first["ticket"]), {"rootbook-after-rows": DIGEST.hex()})]
        one, two = (json.load(reply) for _, reply in calls)
        saved(one)
        if two.get("reason", {}).get("code") == "after_rejected":
            return "id 1 is told `saved`, and id 2 that id 1 was rejected"
        saved(two)


judge(trial)
