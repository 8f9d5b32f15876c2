"""A cluster whose operator has no node's folder, and the people who sign its changes."""
from lib import *


class Far(Site):
    def __init__(self, *flags, **more):
        super().__init__(*flags, **more)
        self.put_away()

    def put_away(self):
        for node in self.c.glob("*/node.toml"):
            shutil.rmtree(node.parent)

    @property
    def names(self):
        return [name for name in self.members if any((place / name / "node.toml").exists() for place in (self.c, self.m))]

    def invite(self, kind, port=SPARE_PORT):
        return json.loads(must(kind, "add", "-c", self.c, "--at", f"127.0.0.1:{port}", "--invite", "--json").stdout)

    def keygen(self, name, *flags):
        return ask("auditor", "keygen", self.m / name, "--name", name, *flags)["key"]

    def require_two(self):
        keys = [f"--add={name}={ask('control', 'keygen', self.home / name)['key']}" for name in ("ann", "bo")]
        must("control", "signers", "-c", self.c, *keys, "--need", 2)

    def by(self, person, *words, folder=None):
        return run(*words, "-c", folder or self.c, env=os.environ | {"ROOTBOOK_SIGNER": str(self.home / person)})

    def receipt(self, batch, seconds=20):
        """The file of one that `prove` has passed, or nothing."""
        path = self.home / f"receipt-{batch}.json"
        def given():
            done = self.prove(batch)
            return done.returncode == 0 and path.write_text(done.stdout)
        return wait(given, seconds) and path
