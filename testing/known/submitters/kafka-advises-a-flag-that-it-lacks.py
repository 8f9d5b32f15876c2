#!/usr/bin/env python3
"""An event's amount is 1,000. In the control, it is a word."""
import re

from topic import *


def trial():
    with Site() as s:
        topic = Topic(s.init().up())
        topic.send(("bad", "u1", "ten" if CONTROL else "1,000"))
        said = topic.stop_of("connector")
        need("--skip 0:0" in said, said)
        usage = must("kafka", "--help").stdout
        if lacking := [flag for flag in re.findall(r"--[a-z-]+", said) if flag not in usage]:
            return f"it advises {lacking[0]}, which the command does not take"


judge(trial)
