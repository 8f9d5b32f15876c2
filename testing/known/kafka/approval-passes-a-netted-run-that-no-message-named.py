"""Two sound deposits of 300 BTC break a `most_in` of 500 together. In the same half second, ten deposits of 490 ETH break it too, and ten withdrawals
by another account offset them. The approver approves what the connector asks about, unless a message has spoken of the ETH. In the control the BTC deposits are of 200."""

from apache import *


def trial():
    with Site(ledgers=1, books=BOOKS + "whale,ETH,100000\n") as site:
        kafka = Kafka(site)
        site.up()
        must("limits", "-c", site.c, "--set", "-", input="asset,most_in,most_out,most_owed,balanced\nBTC,500,500,,no\nETH,500,500,,no\n")
        connect(site)
        more_roots(site)
        size = 200 if CONTROL else 300
        deposits = [event(f"in-{n}", ("bob", "ETH", 490)) for n in range(10)]
        withdrawals = [event(f"out-{n}", ("whale", "ETH", -490)) for n in range(10)]
        kafka.send(0, event("a", ("alice", "BTC", size)), event("b", ("bob", "BTC", size)), *deposits, *withdrawals, timestamp=int(time.time() * 1000))
        asked = need(wait(lambda: re.search(r"rootbook approve -c \S+ (\S+) --id (\d+)", site.log("connector")), 30), "no approval was asked for")
        time.sleep(3)
        if "ETH" in site.log("connector"):
            return None
        approved = run("approve", "-c", site.c, asked[1], "--id", asked[2])
        print(approved.stdout, approved.stderr)
        need(wait(lambda: balance(site, "alice") != 1000, 30), "the approved batch was not saved")
        time.sleep(3)
        if (got := balance(site, "bob", "ETH")) > 500:
            reason = re.search(r"limit: .*?\. Its", site.log("connector"))[0][:-5]
            return f"the only breach that was named is `{reason}`, and its approval also saved a run of {got:,.0f} ETH against a most_in of 500"


judge(trial)
