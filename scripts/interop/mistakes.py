"""Plants mistakes in a copy of the Python client, one at a time, and has `conform` find each.

The vectors must catch every one. Random chains alone must also catch those in the tree, and shrink
them to a few changes.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CLIENT = Path(__file__).resolve().parents[2] / "clients/python"
MOST_CHANGES_WHEN_SHRUNK = 4


class Mistake(NamedTuple):
    name: str
    file: str
    right: str
    wrong: str


# RFC 8032's own equation, multiplied by 8, as many libraries check it.
COFACTORED = """
    def add(p, q):
        t = -121665 * pow(121666, -1, FIELD_PRIME) * p[0] * q[0] * p[1] * q[1]
        return ((p[0] * q[1] + q[0] * p[1]) * pow(1 + t, -1, FIELD_PRIME) % FIELD_PRIME,
                (p[1] * q[1] + p[0] * q[0]) * pow(1 - t, -1, FIELD_PRIME) % FIELD_PRIME)
    def times(n, p):
        return (0, 1) if n == 0 else add(times(n // 2, add(p, p)), p if n % 2 else (0, 1))
    def point(data):
        sign, y = divmod(int.from_bytes(data, "little"), 2**255)
        xx = (y * y - 1) * pow(1 - 121665 * pow(121666, -1, FIELD_PRIME) * y * y, -1, FIELD_PRIME)
        x = pow(xx, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
        if (x * x - xx) % FIELD_PRIME:
            x = x * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME
        return (x if x % 2 == sign else FIELD_PRIME - x, y)
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        from hashlib import sha512
        k = int.from_bytes(sha512(signature[:32] + public_key + message).digest(), "little")
        left = times(int.from_bytes(signature[32:], "little"), point(b"X" + b"f" * 31))
        right = add(point(signature[:32]), times(k % GROUP_ORDER, point(public_key)))
        return times(8, left) == times(8, right)
    try:"""

# fmt: off
IN_THE_TREE = [
    Mistake("bits from the low end of each byte", "tree", ">> (7 - (depth & 7))", ">> (depth & 7)"),
    Mistake("paths as little-endian numbers", "tree", "int.from_bytes(leaf[PATH])", "int.from_bytes(leaf[PATH], 'little')"),
    Mistake("empty hashed as H(nothing)", "tree", "else node[:32]", "else sha256().digest() if node == EMPTY else node[:32]"),
    Mistake("an inner node lifted after a delete", "tree", "return make_inner(left, right) if isinstance(survivor, tuple) else survivor", "return survivor"),
    Mistake("a leaf not lifted after a delete", "tree", "if isinstance(survivor, tuple) else survivor", "if survivor != EMPTY else survivor"),
    Mistake("shared bits skipped, as in a Patricia trie", "tree", "    return make_inner(\n", "    if middle in (low, high):\n        return _build(leaves, keys, depth + 1, low, high)\n    return make_inner(\n"),
    Mistake("a leaf with an inner node's prefix", "tree", r'sha256(b"\x00" + body)', r'sha256(b"\x01" + body)'),
    Mistake("children swapped", "tree", "hash_of(left) + hash_of(right)", "hash_of(right) + hash_of(left)"),
    Mistake("paths compared by their first 64 bits", "tree", "node[PATH] == paths[low]", "node[PATH][:8] == paths[low][:8]"),
    Mistake("a slice's subtree from depth 0", "replay", "depth = self.published.header.slice_bits", "depth = 0"),
    Mistake("a lone leaf not lifted above its slice", "published", "left_count + right_count <= 1", "left_count + right_count == 0"),
    Mistake("an inner node lifted above its slice", "published", "left_count + right_count <= 1", "0 in (left_count, right_count)"),
    Mistake("a zero amount kept as an entry", "slices", "if amount == _NO_AMOUNT:", "if False:"),
    Mistake("a value hash of zeros kept as an entry", "slices", "if record.endswith(ZEROS)", "if False"),
    Mistake("the tag as the path", "slices", "path = sha256(record[:32]).digest()", "path = record[:32]"),
]

ELSEWHERE = [
    Mistake("a little-endian amount", "entries", "amount.to_bytes(16)", "amount.to_bytes(16, 'little')"),
    Mistake("a little-endian asset index", "totals", "index.to_bytes(2)", "index.to_bytes(2, 'little')"),
    Mistake("an asset index read as one byte", "slices", "int.from_bytes(record[ASSET_INDEX])", "record[33]"),
    Mistake("HMAC's key and message swapped", "entries", "hmac.digest(secret, account,", "hmac.digest(account, secret,"),
    Mistake("the asset padded on the left", "entries", "asset.ljust(20", "asset.rjust(20"),
    Mistake("an account's length in characters", "entries", "len(account) <= 128", "len(account.decode(errors='replace')) <= 128"),
    Mistake("accounts normalised", "entries", "account = text.encode()", "account = __import__('unicodedata').normalize('NFC', text).encode()"),
    Mistake("assets upper-cased as Unicode", "entries", 'text.encode("ascii", "replace").upper()', 'text.upper().encode("ascii", "replace")'),
    Mistake("amounts read through a float", "amounts", 'int(whole + fraction.ljust(_DECIMALS, "0"))', "int(float(text) * 10**_DECIMALS)"),
    Mistake("any script's digits in an amount", "amounts", r"([0-9]+)(?:\.([0-9]{1,18}))?", r"(\d+)(?:\.(\d{1,18}))?"),
    Mistake("totals that wrap at 128 bits", "totals", "{index: total for", "{index: total % 2**128 for"),
    Mistake("a total of zero still listed", "totals", "adjusted.items() if total}", "adjusted.items()}"),
    Mistake("cofactored signatures", "signatures", "\n    try:", COFACTORED),
    Mistake("keys of small order allowed", "signatures", "and _is_canonical_and_large_order(public_key)", ""),
    Mistake("an R of small order allowed", "signatures", "and _is_canonical_and_large_order(signature[:32])", ""),
    Mistake("a header's hash over its signature too", "headers", "digest(self.message)", "digest(self.encoded)"),
    Mistake("time that must rise", "headers", "self.time_ms >= earlier", "self.time_ms > earlier"),
    Mistake("ids compared as floats", "headers", "self.id > earlier.id", "float(self.id) > float(earlier.id)"),
    Mistake("the previous header not checked", "headers", "and self.previous == earlier.hash", ""),
    Mistake("a retired key that names a successor", "keyring", "any(known.last_batch is not None", "any(False"),
    Mistake("a stolen key that certifies", "keyring", "known.certifies", "True"),
    Mistake("a handover confirmed by no cosigner", "attested", "cosigners >= 1", "True"),
    Mistake("bytes after the end ignored", "wire", 'require(self.at_end(), "there are bytes after the end")', "pass"),
    Mistake("no-ops let through", "replay", 'raise BrokenRule("no-op")', "pass"),
    Mistake("a repeated path let through", "slices", "earlier < later", "earlier <= later"),
    Mistake("absence from a hidden node", "proofs", 'require(node == EMPTY, "a path enters a hidden node")', "pass"),
    Mistake("a proof for no path", "proofs", 'require(paths, "a proof is for at least one path")', "pass"),
    Mistake("cosigners counted by key", "trust", "add(auditor.name)", "add(auditor.key)"),
    Mistake("a key range counted for every slice", "trust", "in cosignature.slices:", "in range(header.slice_count):"),
    Mistake("absence under any nonce", "receipts", "nonce == entries.nonce_of(proof_key, asset)", "True"),
]
# fmt: on


def failures(source, *flags):
    command = [os.environ["ROOTBOOK"], "conform", "--json", *flags, "--"]
    command += [CLIENT / ".venv/bin/python", "-m", "rootbook", "conform"]
    ran = subprocess.run(command, cwd=source, capture_output=True, text=True, check=False)
    summary = json.loads(ran.stdout)
    if "--no-vectors" not in flags and not summary["passed"]:
        sys.exit(f"the client does not even run:\n{ran.stderr[-1000:]}")
    return summary["failures"]


def try_out(mistake):
    """Gives whether it was caught as it must be, and a row of the report."""
    with tempfile.TemporaryDirectory() as source:
        shutil.copytree(CLIENT / "src/rootbook", Path(source, "rootbook"))
        file = Path(source, "rootbook", f"{mistake.file}.py")
        if mistake.right not in file.read_text():
            return False, f"{mistake.name}: {file.name} no longer has {mistake.right!r}"
        file.write_text(file.read_text().replace(mistake.right, mistake.wrong, 1))

        failed = failures(source, "--changes", "0")
        is_caught, row = bool(failed), f"{mistake.name:45} {len(failed):3} vectors"
        if mistake in IN_THE_TREE:
            found = "".join(failures(source, "--no-vectors"))
            changes = sum(line.startswith("    ") for line in found.splitlines())
            is_caught &= "shrunk to" in found and changes <= MOST_CHANGES_WHEN_SHRUNK
            row += f"; {found.partition(':')[0] or 'no chain'}, shrunk to {changes} changes"
        return is_caught, row


def main():
    if unplanted := failures(CLIENT / "src", "--changes", "0"):
        sys.exit(f"the client fails with no mistake in it: {unplanted}")
    mistakes, escaped = IN_THE_TREE + ELSEWHERE, 0
    with ThreadPoolExecutor(int(os.environ.get("JOBS", "2"))) as pool:
        for is_caught, row in pool.map(try_out, mistakes):
            print("caught " if is_caught else "ESCAPED", row, flush=True)
            escaped += not is_caught
    print(f"{len(mistakes) - escaped} of {len(mistakes)} mistakes were caught")
    sys.exit(1 if escaped else 0)


if __name__ == "__main__":
    main()
