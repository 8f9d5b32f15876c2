"""Two of three ledger nodes have full disks during `prover add --invite`. Once they have room, the operator does what the
error says, and must end with a token that works. It needs root. With --control no disk is full."""

from lib import *


def trial():
    with Site(ledgers=3, auditors=1) as site:
        places = [site.m / name for name in site.ledgers[1:]]
        for place in places:
            site.mount(place, "size=1g")
        site.up().stream(1, 3).level()

        def resize(is_full):
            for place in places:
                stats = os.statvfs(place)
                size = (stats.f_blocks - stats.f_bfree) * stats.f_frsize if is_full else "1g"
                tool("mount", "-o", f"remount,size={size}", place)

        words = "prover", "add", "-c", site.c, "--at", f"127.0.0.1:{SPARE_PORT}", "--invite"
        resize(not CONTROL)
        first = answer = ask(*words)
        resize(False)
        if "token" not in first:
            if "run this again" not in need(first.get("error"), "no answer") or "remove" in first["error"]:
                return print(first["error"])
            time.sleep(5)
            answer = ask(*words)
        if "token" not in answer:
            return f"it said `{first['error']}`, and then `{answer['error']}`"
        must("join", site.m / "new", "--token", answer["token"])


isolate()
judge(trial)
