"""One proof server is still of 76499c28, and is paused while `links --last` makes links expire. Once it runs again, a link from before must
show no balance there. In the control it is killed in place of the pause, and started again."""
from lib import *


def trial():
    with Site(provers=2) as s:
        def start():
            s.nodes["prover-1"] = s.spawn("prover-1", [os.environ["ROOTBOOK_76499C28"], "node", s.m / "prover-1"])
        start()
        s.up().stream(1, 2)
        leaked = must("key", "-c", s.c, "alice").stdout.strip()
        need(wait(lambda: "1002" in s.prove_with(leaked).stdout, 20), "the link never worked")
        (s.kill if CONTROL else s.pause)("prover-1")
        ended = run("links", "-c", s.c, "--last", "15minutes")
        if ended.returncode:
            need("upgrade" in ended.stderr, ended.stderr)
            return None
        start() if CONTROL else s.resume("prover-1")
        s.stream(3, 4).level([name for name in s.nodes if name != "prover-1"])
        time.sleep(15)
        s.stream(5, 6)
        time.sleep(2)
        shown = json.loads(s.prove_with(leaked).stdout or "{}").get("balance")
        if shown:
            node = s.status().get("prover-1", {})
            return f"an ended link shows a balance of {shown}. The newest balance is 1006. The server is {node.get('state')} ({node.get('detail')}). `links --last` said: {ended.stderr}"


judge(trial)
