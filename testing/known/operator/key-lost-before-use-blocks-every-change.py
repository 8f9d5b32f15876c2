"""The signing key is in files. `signing-key add --hsm` makes the next in an HSM, which is wiped before `use`.
The operator then asks for a key in files. In the control the HSM keeps its key, and that change is finished first."""
from libcontrol import *


def trial():
    with Far() as s:
        tokens = s.home / "tokens"
        (s.home / "conf").write_text(f"directories.tokendir = {tokens}\n")
        (s.home / "pin").write_text("made-up-pin")
        os.environ.update(SOFTHSM2_CONF=str(s.home / "conf"), ROOTBOOK_HSM_MODULE="/usr/lib/softhsm/libsofthsm2.so",
                          ROOTBOOK_HSM_TOKEN="books", ROOTBOOK_HSM_PIN_FILE=str(s.home / "pin"))
        def wipe():
            shutil.rmtree(tokens, ignore_errors=True)
            tokens.mkdir()
            tool("softhsm2-util", "--init-token", "--free", "--label", "books", "--pin", "made-up-pin", "--so-pin", "made-up-pin")
        wipe()
        s.up()
        must("signing-key", "add", "-c", s.c, "--hsm")
        if not CONTROL:
            wipe()
            time.sleep(5)
        used = run("signing-key", "use", "-c", s.c)
        s.stream(1, 3)
        run("signing-key", "retire", "-c", s.c)
        added = run("signing-key", "add", "-c", s.c, "--no-hsm")
        if added.returncode:
            return f"the change can be neither finished nor given up: {used.stderr} {added.stderr}"


judge(trial)
