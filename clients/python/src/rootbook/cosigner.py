"""Asking a relay which batches have an auditor's cosignature (spec section 9)."""

from dataclasses import dataclass
from http import HTTPStatus

from .cosignatures import Cosignature
from .feed import FeedError, Relay
from .slices import form_name
from .wire import decode_joined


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

    def left_off(self, relay: Relay, due: int, head: int) -> int:
        """The batch after the last that it has cosigned, or else `due`."""
        if head <= due:
            return due
        following = head + 1
        try:
            for gap in reversed(self.gaps(relay, due, head)):
                if gap.stop == following:
                    following = gap.start
            # A relay names only the gaps that it knows of.
            return following if following > due and self._has(relay, following - 1) else due
        except FeedError as error:
            if error.status == HTTPStatus.GONE:
                return following
            if error.status == HTTPStatus.NOT_FOUND:
                return due
            raise

    def _has(self, relay: Relay, batch: int) -> bool:
        held = decode_joined(Cosignature.read, relay.get(f"/v1/cosignatures/{batch}"))
        return any(Cosigner(one.key, one.is_open, one.slices) == self for one in held)
