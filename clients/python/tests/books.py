"""A real cluster's next batch. Each test has an account of its own, and ends with its balance."""

from real_cluster import Cluster, GoBetween

from rootbook.exchange import Changes, Exchange, Outcome, Saved


class Books:
    def __init__(self, cluster: Cluster, between: GoBetween, exchange: Exchange) -> None:
        self.cluster, self.between, self.exchange = cluster, between, exchange
        status = cluster.status()
        self.after, self.id, self.batch = status["id"], status["id"] + 1, status["batch"] + 1
        self.account = between.folder.name

    def submit(self, change: str = "1", timeout: float = 30) -> Outcome:
        rows = Changes([(self.account, "BTC", change)])
        return self.exchange.submit(rows, id=self.id, after=self.after, timeout=timeout)

    def assert_saved_once(self, outcome: Outcome, balance: str = "1") -> None:
        assert isinstance(outcome, Saved)
        self.cluster.revive()
        status = self.cluster.status()
        assert (outcome.batch, outcome.root.hex()) == (status["batch"], status["root"])
        assert outcome.batch == self.batch
        assert self.cluster.balance(self.account, "BTC", self.batch) == balance
