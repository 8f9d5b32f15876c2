"""A Tansu broker on loopback with one topic, and `rootbook kafka` reading it."""
from lib import *

BROKER = f"127.0.0.1:{PORT + 58}"


class Topic:
    def __init__(self, site):
        self.site = site
        self.program = tool(Path(__file__).resolve().parents[3] / "scripts/kafka-broker").strip()
        # Imported here, so that a script without it says that it could not tell.
        from confluent_kafka import Producer
        from confluent_kafka.admin import AdminClient, NewTopic

        urls = ["--listener-url", f"tcp://{BROKER}", "--advertised-listener-url", f"tcp://{BROKER}"]
        self.site.spawn("broker", self.program, "broker", "--silent", "--storage-engine", "memory://tansu/", *urls, cwd=self.site.home)
        settings = {"bootstrap.servers": BROKER, "log_level": 0}
        admin = AdminClient(settings)
        admin.create_topics([NewTopic("trades", 2, 1)])["trades"].result(30)
        self.producer = Producer(settings)

    def send(self, *events):
        """Each event is an id, an account, its change in BTC and a Unix time."""
        for name, account, change, at in events:
            rows = [{"account": account, "asset": "BTC", "change": str(change)}]
            self.producer.produce("trades", json.dumps({"id": name, "rows": rows}), partition=0, timestamp=int(at * 1000))
        need(self.producer.flush(30) == 0, "the broker did not take the events")

    def connect(self, name, *flags):
        return self.site.spawn(name, BIN, "kafka", "-c", self.site.c, "--brokers", BROKER, "--topic", "trades", *flags)

    def balance(self, account):
        return json.loads(must("prove", "-c", self.site.c, account, "BTC").stdout)["balance"]
