"""BTC has `most_in` 500 and must balance. The same file of limits is set again, cut short inside its header, and then just
before its last `yes`. Each must be refused. With --control it is cut inside an amount."""

from lib import *

WHOLE = "asset,most_in,most_out,most_owed,balanced\nBTC,500,500,45000,yes\n"


def trial():
    with Site(ledgers=1) as site:
        site.up()
        file, wrong = site.home / "limits.csv", []
        for end, change in [("BTC,500,5", 5000)] if CONTROL else [("most_out", 5000), ("45000,", 5)]:
            must("limits", "-c", site.c, "--set", "-", input=WHOLE)
            file.write_text(WHOLE[:WHOLE.index(end) + len(end)])
            if run("limits", "-c", site.c, "--set", file).returncode == 0:
                saved(site.submit(len(wrong) + 1, rows=f"alice,BTC,{change}\n"))
                wrong.append(f"cut after `{end}`, the file is taken, and {change} BTC with no flow are saved.")
        return " ".join(wrong)


judge(trial)
