"""Asking a relay which batches have an auditor's cosignature (spec section 9)."""

from dataclasses import dataclass
from http import HTTPStatus

from .cosignatures import Cosignature
from .feed import FeedError, Relay
from .slices import form_name
from .wire import decode_joined

_PROVABLE_ROOTS = 100


@dataclass(frozen=True, slots=True)
class Cosigner:
    key: bytes
    is_open: bool
    slices: range

    def gaps(self, relay: Relay, first: int, last: int) -> list[range]:
        """The runs of kept batches that are known to lack its cosignature, oldest first."""
        answer = relay.get(
            f"/v1/uncosigned/{form_name(self.is_open)}/{self.key.hex()}"
            f"?slices={self.slices[0]}-{self.slices[-1]}&from={first}&to={last}"
        )
        return decode_joined(lambda reader: range(reader.uint(8), reader.uint(8) + 1), answer)

    def left_off(self, relay: Relay, first: int, head: int) -> int | None:
        """The batch after the last from `first` on that it has cosigned, or that is gone."""
        # The ledger's own pieces are that old.
        if head - first < _PROVABLE_ROOTS:
            return None
        following = head + 1
        try:
            for gap in reversed(self.gaps(relay, first, head)):
                if gap.stop == following:
                    following = gap.start
            # A relay may not know of older gaps. To ask about a batch takes the store.
            is_sure = head - following < _PROVABLE_ROOTS
            if following > first and (is_sure or self._has(relay, following - 1)):
                return following
        except FeedError as error:
            if error.status == HTTPStatus.GONE:
                return following
            if error.status != HTTPStatus.NOT_FOUND:
                raise
        return None

    def _has(self, relay: Relay, batch: int) -> bool:
        held = decode_joined(Cosignature.read, relay.get(f"/v1/cosignatures/{batch}"))
        return any(Cosigner(one.key, one.is_open, one.slices) == self for one in held)
