"""A Tansu broker on loopback with one topic, and `rootbook kafka` reading it."""
from lib import *

BROKER = f"127.0.0.1:{PORT + 58}"


class Topic:
    def __init__(self, site):
        self.site = site
        self.program = tool(Path(__file__).resolve().parents[3] / "scripts/kafka-broker").strip()
        self.make()

    def make(self):
        """The broker keeps its records in memory, so a new one has an empty topic."""
        # Imported here, so that a script without it says that it could not tell.
        from confluent_kafka import Producer
        from confluent_kafka.admin import AdminClient, NewTopic

        if "broker" in self.site.jobs:
            self.site.stop("broker", how=signal.SIGKILL)
        urls = ["--listener-url", f"tcp://{BROKER}", "--advertised-listener-url", f"tcp://{BROKER}"]
        self.site.spawn("broker", self.program, "broker", "--silent", "--storage-engine", "memory://tansu/", *urls, cwd=self.site.home)
        settings = {"bootstrap.servers": BROKER, "log_level": 0}
        admin = AdminClient(settings)
        admin.create_topics([NewTopic("trades", 2, 1)])["trades"].result(30)
        self.producer = Producer(settings)

    def send(self, *events, partition=0):
        """Each event is an id, an account and its change in BTC."""
        for name, account, change in events:
            rows = [{"account": account, "asset": "BTC", "change": str(change)}]
            self.producer.produce("trades", json.dumps({"id": name, "rows": rows}), partition=partition)
        need(self.producer.flush(30) == 0, "the broker did not take the events")

    def connect(self, name, *flags):
        return self.site.spawn(name, BIN, "kafka", "-c", self.site.c, "--brokers", BROKER, "--topic", "trades", *flags)

    def stop_of(self, name, *flags):
        """What a connector says as it stops by itself."""
        need(self.connect(name, *flags).wait(30) == 1, "the connector did not stop")
        return self.site.log(name).splitlines()[-1]

    def balance(self, account):
        return json.loads(must("prove", "-c", self.site.c, account, "BTC").stdout)["balance"]
