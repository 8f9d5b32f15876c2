import json
import re
from hashlib import sha256
from pathlib import Path

import pytest
from real_cluster import Cluster, init, rootbook

from rootbook import Refused
from rootbook.exchange import Changes, Exchange, Issuer, Saved

ACCOUNTS = ["1001", "".join(map(chr, range(32, 127))), "Zoë 口座 😀", "é" * 64, "a\tb\nc"]


@pytest.mark.parametrize("account", ACCOUNTS, ids=range(len(ACCOUNTS)))
def test_keys_and_links_are_the_commands(running: Cluster, account: str) -> None:
    folder, url = running.folder, "https://proofs.example/books/"
    assert Issuer(folder).key(account) == rootbook("key", "-c", folder, account)
    assert Issuer(folder).link(account) == rootbook("link", "-c", folder, account)
    assets = ["usdt", "BTC", "USDT", "x_1.-"]
    expected = rootbook("link", "-c", folder, "--url", url, account, *assets)
    assert Issuer(folder, url).link(account, *assets) == expected
    dated = expected.replace("&key=", "&batch=0&key=")
    assert Issuer(folder, url).link(account, *assets, batch=0) == dated


def test_a_link_names_the_same_other_servers_as_the_commands(tmp_path: Path) -> None:
    folder, books = tmp_path / "c", tmp_path / "books.csv"
    books.write_text("account,asset,balance\n1001,BTC,1\n")
    rootbook("init", folder, "--genesis", books, "--provers", 4, "--auditors", 0)
    link = Issuer(folder).link("1001", "BTC")
    assert link == rootbook("link", "-c", folder, "1001", "BTC")
    assert link.count("&also=") == 2


def test_a_running_issuer_takes_up_a_new_signing_key(running: Cluster) -> None:
    running.revive()
    folder, issuer = running.folder, Issuer(running.folder)
    old = issuer.key("1001")
    rootbook("signing-key", "add", "-c", folder)
    assert Issuer(folder).key("1001") == old == rootbook("key", "-c", folder, "1001")
    for name in ("ledger-1", "ledger-2", "ledger-3"):
        running.kill(name)
        running.revive()
    rootbook("signing-key", "use", "-c", folder)
    with Exchange(folder) as exchange:
        last = running.status()["id"]
        for id in (last + 1, last + 2):
            assert isinstance(exchange.submit(Changes(), id=id, after=id - 1), Saved)
    rootbook("signing-key", "retire", "-c", folder)
    assert old == issuer.key("1001")
    rootbook("signing-key", "retire", "-c", folder, "--stolen")
    assert old != issuer.key("1001") == rootbook("key", "-c", folder, "1001")


def test_the_issuers_folder_is_enough_and_so_is_one_of_the_release(tmp_path: Path) -> None:
    folder, url = init(tmp_path), "https://proofs.example"
    expected = rootbook("link", "-c", folder, "--url", url, "1001")
    web = (folder / "issuer").rename(tmp_path / "web")
    assert Issuer(web, url).link("1001") == expected
    with pytest.raises(Refused, match="give the Issuer a url"):
        Issuer(web).link("1001")
    (folder / "offline/signing-key-1.pem").rename(folder / "exchange/signing-key-1.pem")
    assert Issuer(web).key("1001") != Issuer(folder).key("1001")
    assert Issuer(folder).key("1001") == rootbook("key", "-c", folder, "1001")


def test_tokens_are_the_commands(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    folder = init(tmp_path)
    issuer = Issuer(folder)
    assert "token=" not in issuer.key("1001") + issuer.link("1001")
    assert "&token=" in Issuer(folder, tokens=True).link("1001")
    (folder / "issuer/links-expire").touch()

    def at_its_time(*arguments: object) -> str:
        printed = rootbook(*arguments)
        [issued] = re.findall("token=52425701(.{16})", printed)
        monkeypatch.setattr("time.time_ns", lambda: int(issued, 16) * 1_000_000)
        return printed

    for account in ACCOUNTS:
        assert at_its_time("key", "-c", folder, account) == issuer.key(account)
        expected = at_its_time("link", "-c", folder, account, "btc", "USDT", "BTC")
        assert expected == issuer.link(account, "btc", "USDT", "BTC")


def test_it_refuses_what_would_not_work(tmp_path: Path) -> None:
    folder = init(tmp_path)
    issuer = Issuer(folder)
    for account, *assets in ([""], ["é" * 65], ["a", "B,C"], ["a", *map(str, range(1001))]):
        with pytest.raises(Refused):
            issuer.link(account, *assets)
    with pytest.raises(Refused, match="no # or"):
        Issuer(folder, "https://proofs.example/#")
    trust = json.loads((folder / "trust.json").read_text())
    trust["ledger_keys"][1] |= {"certifies": False}
    (folder / "trust.json").write_text(json.dumps(trust))
    with pytest.raises(Refused, match="no signing key"):
        issuer.key("1001")


def test_a_link_is_plain_http_only_on_loopback(tmp_path: Path) -> None:
    folder = init(tmp_path, "--behind-proxy", "--hosts", "proofs.example")
    assert Issuer(folder).key("1001") == rootbook("key", "-c", folder, "1001")
    for url in (None, "http://10.0.0.7:7100", "http://localhost.example", "http://[::1"):
        with pytest.raises(Refused, match="plain HTTP"):
            Issuer(folder, url).link("1001")
    for url in ("https://proofs.example", "http://localhost", "http://127.0.0.1:7", "http://[::1]"):
        assert Issuer(folder, url).link("1001").startswith(f"{url}/#account=1001&")


def test_the_folders_files_may_have_a_byte_order_mark_and_crlf(tmp_path: Path) -> None:
    folder = init(tmp_path)
    expected = Issuer(folder).link("1001")
    for path in [folder / "trust.json", *folder.glob("exchange/*"), *folder.glob("issuer/*")]:
        path.write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    assert Issuer(folder).link("1001") == expected == rootbook("link", "-c", folder, "1001")
    Exchange(folder).close()


def test_a_wrong_secret_issues_no_key(tmp_path: Path) -> None:
    folder = init(tmp_path)
    (folder / "issuer/secret").write_text("11" * 32)
    with pytest.raises(Refused, match="does not match secret-check"):
        Issuer(folder)


def test_another_ledgers_secret_issues_no_key(tmp_path: Path) -> None:
    folder = init(tmp_path)
    (folder / "issuer/secret").write_text("11" * 32)
    (folder / "issuer/secret-check").write_text(sha256(b"\x11" * 32).hexdigest())
    with pytest.raises(Refused, match="is not this ledger's secret"):
        Issuer(folder)
