"""The store is away, and roots and receipts go on. The only auditor, in Python (or KIND=typescript or rust), is stopped for
500 batches and started again. With --control the store stays. Run it from a checkout's root."""
from lib import *

KIND = os.environ.get("KIND", "python")


def audit(s):
    own, given = s.home / "next", s.c / "next"
    if KIND == "rust":
        for file in "ca.pem", "roster.toml", "trust.json":
            shutil.copy(given / file, own)
        words = [BIN, "node", own]
    else:
        words = [os.environ["ROOTBOOK_PYTHON"], "-B", "-m", "rootbook"] if KIND == "python" else ["node", os.environ["ROOTBOOK_TS"]]
        words += ["audit", "--relay", s.members["relay-1"]["address"], "--ca", given / "ca.pem", "--trust", given / "trust.json",
                  "--key", own / "key.pem", "--form", "open", "--data", own / "kept"]
    s.servers["next"] = s.spawn("next", words, {"PYTHONPATH": str(Path("clients/python/src").resolve())})


def trial():
    with Site("--anchor", "anchor", bucket=True, apart=False, ledgers=1, slice_bits=6) as s:
        need(s.up().stream(1, 1).has_receipt(1, 30), "no first receipt")
        key = ask("auditor", "keygen", s.home / "next", "--name", "next", "--open")["key"]
        must("auditor", "enrol", "-c", s.c, "--name", "next", "--key", key, "--open", "--replaces", "auditor-1")
        s.kill("auditor-1", how=signal.SIGTERM)
        audit(s)
        time.sleep(4)
        need(s.stream(2, 301).has_receipt(301, 60), f"it does not cosign: {s.log('next')[-300:]}")
        if not CONTROL:
            s.kill("minio")
        need(s.stream(302, 304).has_receipt(304, 30), "no receipt without the store")
        s.kill("next", how=signal.SIGTERM)
        s.stream(305, 804)
        time.sleep(2)
        audit(s)
        if not s.has_receipt(804, 60):
            said = s.log("next").splitlines()[-1][:170]
            need(not CONTROL, said)
            s.start_minio()
            need(s.has_receipt(804, 90), "it does not cosign with the store either")
            return f"no receipt for 60 s, until the store was back: {said}"


judge(trial)
