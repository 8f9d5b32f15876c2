#!/usr/bin/env python3
"""One address holds every connection of a proof server that allows 32. In the control, it holds half of them."""
from lib import *


def trial():
    with Site() as s:
        s.set(["prover-1"], "[settings.limits]\nconnections = 32")
        s.up()
        port = int(s.members["prover-1"]["public_url"].rsplit(":", 1)[1])

        def ask(source):
            link = http.client.HTTPConnection("127.0.0.1", port, timeout=5, source_address=(source, 0))
            link.request("GET", "/v1/roots/latest")
            reply = link.getresponse()
            reply.read()
            return link, reply.status

        held = [ask("127.0.0.2") for _ in range(16 if CONTROL else 32)]
        _, status = ask("127.0.0.3")
        if status != 200:
            return f"another user gets {status}, while one holds {len(held)} connections"


judge(trial)
