import random
from dataclasses import replace

import pytest
from model_ledger import ASSET_LIST, FIRST_KEY, KEYRING, LEDGER_ID, SLICES, ModelLedger, h

from rootbook import Refused, verify_evidence
from rootbook.auditor import Auditor
from rootbook.chain import Chain
from rootbook.errors import Halted, StateDamaged
from rootbook.evidence import Fault, bad_slice_evidence, encode_evidence
from rootbook.keyring import LedgerKey
from rootbook.published import PublishedBatch
from rootbook.replay import SliceState, load_piece
from rootbook.shards import Shards
from rootbook.slices import Slice
from rootbook.wire import decode, sized

both_forms = pytest.mark.parametrize("form", ["open", "blind"])


def published(ledger: ModelLedger, batch: int) -> PublishedBatch:
    return decode(PublishedBatch.read, ledger.batches[batch].published)


def assets_for(form: str) -> list[bytes] | None:
    return [b"BTC"] if form == "open" else None


def genesis_states(ledger: ModelLedger, form: str) -> dict[int, SliceState]:
    pieces = (Slice.decode(ledger.piece(form, 0, n), form == "open") for n in SLICES)
    return {p.number: load_piece(p, published(ledger, 0), assets_for(form)) for p in pieces}


def audit_first_batch(ledger: ModelLedger, form: str, states: dict[int, SliceState]) -> None:
    auditor = Auditor(Chain(KEYRING), form == "open", published(ledger, 0), Shards.of(states))
    auditor.accept(published(ledger, 1), ASSET_LIST, ledger.slices(form, 1))


def random_delta(seed: int) -> dict[int, int]:
    chance = random.Random(seed)
    deletes = dict.fromkeys(chance.sample(range(39), chance.randrange(39)), 0)
    return deletes | dict.fromkeys([*chance.sample(range(39), 3), 50 + seed], 999)


@both_forms
@pytest.mark.parametrize("seed", range(20))
def test_a_witness_covers_any_mix_of_changes(form: str, seed: int) -> None:
    ledger = ModelLedger()
    ledger.publish(random_delta(seed), unlisted={39: 1})
    with pytest.raises(Halted) as caught:
        audit_first_batch(ledger, form, genesis_states(ledger, form))
    assert verify_evidence(KEYRING, caught.value.evidence) == "bad slice: subtree"


@both_forms
@pytest.mark.parametrize("seed", range(20))
def test_an_honest_slice_cannot_be_accused(form: str, seed: int) -> None:
    ledger = ModelLedger()
    ledger.publish(random_delta(seed))
    a, b, slices = published(ledger, 0), published(ledger, 1), ledger.slices(form, 1)
    for number, state in genesis_states(ledger, form).items():
        evidence = bad_slice_evidence(a, b, number, slices[number], state, assets_for(form))
        with pytest.raises(Refused, match="breaks no rule"):
            verify_evidence(KEYRING, evidence)


@pytest.mark.parametrize("case", ["a slice under the stolen key", "a link under the next key"])
def test_a_stolen_key_hides_no_evidence_that_may_be_the_ledgers(case: str) -> None:
    ledger = ModelLedger()
    ledger.publish({1: 5}, unlisted={39: 1}, hand_over=True)
    if "link" in case:
        ledger.batches[1] = replace(ledger.batches[1], root=h(b"another root"))
    ledger.publish({1: 6})
    a, b, c = (published(ledger, batch) for batch in range(3))
    stolen = replace(KEYRING.keys[0], last_batch=1, certifies=False)
    chain = Chain(replace(KEYRING, keys=(stolen, LedgerKey(b.header.next_key))), [c.header])
    if "link" in case:
        last, evidence = b, encode_evidence(Fault.BROKEN_LINK, b.header.encoded, c.header.encoded)
    else:
        with pytest.raises(Halted) as caught:
            audit_first_batch(ledger, "blind", genesis_states(ledger, "blind"))
        last, evidence = a, caught.value.evidence
    with pytest.raises(Halted):
        Auditor(chain, False, last, Shards.of(genesis_states(ledger, "blind"))).heed(evidence)


def test_honest_headers_cannot_be_accused() -> None:
    ledger = ModelLedger()
    ledger.publish({1: 5})
    a, b = ledger.batches
    for evidence in (
        encode_evidence(Fault.FORK, a.header, a.header),
        encode_evidence(Fault.FORK, a.header, b.header),
        encode_evidence(Fault.BROKEN_LINK, a.header, b.header),
        encode_evidence(Fault.BROKEN_LINK, b.header, a.header),
        encode_evidence(Fault.INCOHERENT, b.published),
        encode_evidence(Fault.BAD_ASSETS, a.header, b.header, sized(ASSET_LIST)),
        encode_evidence(Fault.BAD_ASSETS, a.header, b.header, sized(b"not the list")),
    ):
        with pytest.raises(Refused):
            verify_evidence(KEYRING, evidence)


@both_forms
def test_an_auditor_blames_its_own_damage_on_itself(form: str) -> None:
    ledger = ModelLedger()
    ledger.publish({1: 5})
    states = genesis_states(ledger, form)
    states[0] = replace(states[0], entries=states[0].entries + 1)
    with pytest.raises(StateDamaged):
        audit_first_batch(ledger, form, states)


def test_two_keys_must_be_for_one_account() -> None:
    def certificate(proof_key: bytes, account: bytes) -> bytes:
        message = (
            b"RBK\x01" + LEDGER_ID + h(proof_key) + h(KEYRING.keys[0].key)[:8] + b"\1" + account
        )
        return message + FIRST_KEY.sign(message)

    first = encode_evidence(Fault.TWO_KEYS, certificate(b"one", b"a"))
    assert verify_evidence(KEYRING, first + certificate(b"two", b"a")) == "two keys"
    for innocent in (certificate(b"one", b"a"), certificate(b"two", b"b")):
        with pytest.raises(Refused):
            verify_evidence(KEYRING, first + innocent)
