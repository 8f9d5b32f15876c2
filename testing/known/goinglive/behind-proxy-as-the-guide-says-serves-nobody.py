"""The operator's "Install", and then "The public port": `behind_proxy = true` is set in the proof server's node.toml. The packaged
balancers then speak plain HTTP to it, and `prove -c` must still work. With --control `init` is given --behind-proxy instead.
It runs in a network of its own, since the proof server's host must not be loopback."""

import re
from lib import *

HOST = "10.77.0.1"


def speaks_plainly(port):
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection(HOST, port, timeout=2)) as link:
        link.request("GET", "/readyz")
        return link.getresponse().status == 200


def trial():
    isolate()
    tool("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    with Site("--hosts", HOST, *["--behind-proxy"] * CONTROL, bucket=True) as s:
        settings = s.m / "prover-1/node.toml"
        port = int(s.members["prover-1"]["public_url"].rsplit(":", 1)[1])
        s.up().stream(1, 2)
        need(s.has_receipt(2, 20), "no receipt at the start")

        def restart_with(text):
            s.kill("prover-1", how=signal.SIGTERM)
            settings.write_text(text)
            s.start("prover-1")
            time.sleep(2)
            # A server that refuses to start on both settings has told the operator.
            return s.nodes["prover-1"].poll() is None and s.level()

        wrong = []
        if restart_with(settings.read_text().replace("behind_proxy = false", "behind_proxy = true")) and not speaks_plainly(port):
            wrong.append("with behind_proxy = true the server is ready, and still speaks only TLS, so the packaged balancers give 503.")
        need(restart_with(re.sub(r"(?m)^(certificate|key) = .*\n", "", settings.read_text())), "the server does not start")
        need(speaks_plainly(port), "no plain HTTP")
        if not s.has_receipt(2, 10):
            wrong.append(f"Without init's certificate it serves them, and `prove -c` says: {s.prove(2).stderr}")
        return " ".join(wrong)


judge(trial)
