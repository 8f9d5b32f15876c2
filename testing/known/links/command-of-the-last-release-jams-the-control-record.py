"""Every server is new, weakening takes two people, and links were once made to last longer. One person makes an ordinary change with 0.4.0's
command. It may be refused, but the new command must then still be able to revoke an auditor and to end links. With --control the new command
makes the ordinary change. It needs ROOTBOOK_8FFFA523."""
from links import *


def trial():
    with Site(auditors=3) as s:
        s.up()
        last(s, "15minutes")
        last(s, "1day")
        for name in "ann", "bo":
            must("control", "signers", "-c", s.c, "--add", f"{name}={ask('control', 'keygen', s.home / name)['key']}")
        must("control", "signers", "-c", s.c, "--need", 2)
        leaked = issue(s)
        need(works(s, leaked), "the link never worked")
        as_ann = os.environ | {"ROOTBOOK_SIGNER": str(s.home / "ann")}
        subprocess.run([BIN if CONTROL else os.environ["ROOTBOOK_8FFFA523"], "links", "-c", s.c, "--last", "12hours"], capture_output=True, env=as_ann)
        changes = [("links", "--last", "1second"), ("auditor", "revoke", "--name", "auditor-3", "--stolen")]
        failed = {words[0]: done.stderr.splitlines()[-2:] for words in changes * 2 if (done := run(*words, "-c", s.c, env=as_ann)).returncode}
        is_ended = has_ended(s, leaked, 15)
        if failed or not is_ended:
            return f"the leaked link {'has ended' if is_ended else 'still works'}, and these fail: {failed}\n{s.table()}"


judge(trial)
