#!/usr/bin/env python3
"""A `--skip` stays on the command line while the topic is made anew. In the control, it is taken off."""
from topic import *


def trial():
    with Site() as s:
        topic = Topic(s.init().up())
        topic.send(("bad", "u1", "ten"), ("good", "u1", 1))
        need("--skip 0:0" in topic.stop_of("first"), "the bad event was not named")
        topic.connect("second", "--skip", "0:0")
        need(wait(lambda: topic.balance("u1") == "1001", 20), "the good event was not applied")
        s.stop("second")

        topic.make()
        topic.send(("deposit", "u2", 5), ("later", "u3", 5))
        need("made anew" in topic.stop_of("third", "--skip", "0:0"), "the new topic was not noticed")
        last_id = json.loads(must("prove", "-c", s.c, "u1", "BTC").stdout)["batch"]
        connector = topic.connect("fourth", "--after", last_id, *([] if CONTROL else ["--skip", "0:0"]))
        need(wait(lambda: topic.balance("u3") == "1005" or connector.poll() is not None, 20), "the later event was not applied")
        if connector.poll() is not None:
            need("--skip" in s.log("fourth"), s.log("fourth"))
        elif topic.balance("u2") != "1005":
            return f"the new topic's deposit is in no batch. The connector printed: {s.log('fourth')!r}"


judge(trial)
