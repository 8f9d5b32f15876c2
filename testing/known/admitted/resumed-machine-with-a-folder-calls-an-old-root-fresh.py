"""One machine with the default store is resumed from a snapshot of its memory, ten batches back. In the control it is only paused."""
from frozen import *


def trial():
    with Site(apart=False) as s:
        s.up().stream(1, 3, "--stored").level()
        if CONTROL:
            s.stream(4, 13, "--stored").pause(*s.nodes)
            time.sleep(5)
        else:
            with later_life(s):
                s.stream(4, 13, "--stored")
        s.resume(*s.nodes)

        def fresh():
            answer = ask("prove", "-c", s.c, "--url", s.members["prover-1"]["public_url"], "alice", "BTC")
            return answer.get("stale") is False and answer

        answer = wait(fresh, 30)
        need(answer or not CONTROL, "nothing is fresh after a pause")
        if answer and answer["batch"] < 11:
            return f"after batch 13 was published, prover-1 proves batch {answer['batch']} with stale: false"


isolate()
judge(trial)
