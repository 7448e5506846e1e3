"""Edits a format 6 transcript, to simulate defenses that Sealdex does not have."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np
from transcript import Observation

Transcript = list[Observation]


def pad_lists(transcript: Transcript) -> Transcript:
    return [
        replace(seen, list_length=1 << (seen.list_length - 1).bit_length()) for seen in transcript
    ]


def cache_outcomes(transcript: Transcript, cache_count: int) -> Transcript:
    """Gives the searches to unbounded caches in turn. Each replaces a repeat by a new address."""
    sizes = [seen.addresses.size for seen in transcript]
    addresses = np.concatenate([seen.addresses.ravel() for seen in transcript])
    caches = (np.arange(len(transcript)) % cache_count).repeat(sizes)
    first_uses = np.unique(addresses * cache_count + caches, return_index=True)[1]
    sent = np.arange(len(addresses))
    sent[first_uses] = addresses[first_uses]
    parts = zip(transcript, np.split(sent, np.cumsum(sizes)[:-1]), strict=True)
    return [replace(seen, addresses=part.reshape(seen.addresses.shape)) for seen, part in parts]


VARIANTS: dict[str, Callable[[Transcript], Transcript]] = {
    "padded-lists": pad_lists,
    **{f"caches-{count}": partial(cache_outcomes, cache_count=count) for count in [1, 2, 8]},
}
