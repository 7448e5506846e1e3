"""Operations, replies and errors."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal


class SealdexError(Exception):
    """A failed request.

    `code` is the API's error code. After "unavailable" nothing was applied; after
    "outcome_unknown" an update may still apply. `status` is None if no reply arrived.
    """

    def __init__(self, code: str, message: str, status: int | None = None) -> None:
        super().__init__(code, message, status)
        self.code = code
        self.message = message
        self.status = status

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@dataclass(frozen=True)
class Put:
    """A batch operation that adds a document, or replaces its whole earlier version."""

    id: str
    keywords: Sequence[str] = ()
    text: str | None = None


@dataclass(frozen=True)
class Delete:
    """A batch operation that deletes a document."""

    id: str


@dataclass(frozen=True)
class Search:
    """One search of `Client.search_many`, with the parameters of `Client.search_documents`."""

    keywords: Iterable[str] = ()
    any_of: Iterable[Iterable[str]] = ()
    exclude: Iterable[str] = ()
    query: str | None = None
    limit: int | None = None
    cursor: str | None = None
    count: bool = True
    sort: str | None = None
    explain: bool = False
    allow_outdated: bool = False
    container_id: str | None = None
    include: Iterable[Literal["metadata", "excerpts"]] = ()
    excerpt_count: int | None = None
    facets: Iterable[str] = ()
    facet_limit: int | None = None
    list_fields: bool = False
    stemming: bool = False
    language: str | None = None
    include_family: bool = False
    family_id: str | None = None


@dataclass(frozen=True)
class Document:
    """A stored document without its content.

    A mailbox or an archive has `container`, and each of its members has `container_id`. If
    attachments are expanded, a message and those have its ID as `family_id`, and each attachment
    has `parent_id`.
    """

    id: str
    keywords: list[str]
    kind: Literal["empty", "text", "file"]
    content_length: int
    word_count: int
    file_name: str | None = None
    media_type: str | None = None
    etag: str = ""
    sha256: str | None = None
    source: str | None = None
    warning: str | None = None
    date: str | None = None
    container_id: str | None = None
    container: Literal["expanding", "complete", "content_deleted"] | None = None
    family_id: str | None = None
    parent_id: str | None = None


class Text(str):
    """The readable text of a document.

    With `truncated`, a part is missing, such as what follows the first 4 MiB. With `from_index`, it
    has only the indexed words, without capitals or punctuation.
    """

    truncated: bool = False
    from_index: bool = False


@dataclass(frozen=True)
class Job:
    """An import, a backup, a restore, a verification or a change by query.

    `status` is "running", "interrupted", "finished", "canceled", "expired" or "failed".
    `document_count` is None once it has ended without finishing. The later fields belong to the
    jobs that the gateways run by themselves. `error` of a running job says why a part is repeated.
    """

    id: int
    kind: str
    status: str
    created_by: str
    created_at: str
    document_count: int | None = None
    part_count: int | None = None
    finished_part_count: int | None = None
    error: str | None = None
    result: dict[str, Any] | None = None


@dataclass(frozen=True)
class Hold:
    """Protects the present and future matches of `query` from deletion and replacement.

    With `has_two_meanings`, it also covers what `query` meant in the release that stored it.
    """

    name: str
    query: str
    created_by: str
    created_at: str
    has_two_meanings: bool = False


@dataclass(frozen=True)
class Hit:
    """One match, with the parts that the search's `include` names.

    `score` is None unless the search is sorted by relevance. Each of `excerpts` is unmatched and
    matched strings in turn, and the best comes first. `senders` and `recipients` are the API's
    `from` and `to`. With `truncated`, the labels or the addresses were cut to 200.
    """

    id: str
    score: float | None = None
    labels: list[str] = field(default_factory=list)
    date: str | None = None
    name: str | None = None
    subject: str | None = None
    senders: list[str] = field(default_factory=list)
    recipients: list[str] = field(default_factory=list)
    cc: list[str] = field(default_factory=list)
    bcc: list[str] = field(default_factory=list)
    truncated: bool = False
    kind: Literal["empty", "text", "file"] | None = None
    media_type: str | None = None
    content_length: int | None = None
    etag: str | None = None
    container_id: str | None = None
    warning: str | None = None
    excerpts: list[list[str]] = field(default_factory=list)
    family_id: str | None = None
    parent_id: str | None = None


@dataclass(frozen=True)
class FacetValue:
    """A value of a label field, and the exact number of matches that have it."""

    value: str
    count: int


@dataclass(frozen=True)
class DuplicateGroup:
    """The match `id`, the other matches that are copies of it, and the custodians of all."""

    id: str
    duplicate_ids: list[str]
    custodians: list[str]


@dataclass(frozen=True)
class SavedSearch:
    """A query of the caller. `seen_at` is when its matches were last marked as seen."""

    name: str
    query: str
    max_matches: int
    seen_at: str


@dataclass(frozen=True)
class NewMatches:
    """`ids` are some or all of the `new_count` unseen matches, among `count` in all.

    The matches beyond `max_matches` stay new. `receipt` is for `mark_matches_seen`.
    """

    ids: list[str]
    new_count: int
    count: int
    max_matches: int
    receipt: str


@dataclass(frozen=True)
class SearchResult:
    """One page of IDs. `count` is the exact total, and `cursor` is None on the last page.

    `count` is None if the search skipped it. With `explain`, an empty result has `unmatched_terms`
    and perhaps a `suggested_query` with other spellings of them, and `hints` names text in the
    query that may have been meant as an operator. `hits` follow `ids`. `facets` and `fields`, the
    number of matches with each field, have the commonest first.
    With `deduplicate`, `duplicates` has a group for each of `ids` that stands for other matches.
    """

    count: int | None
    ids: list[str]
    cursor: str | None
    unmatched_terms: list[str] | None = None
    hints: list[str] | None = None
    hits: list[Hit] | None = None
    facets: dict[str, list[FacetValue]] | None = None
    fields: dict[str, int] | None = None
    suggested_query: str | None = None
    duplicates: dict[str, DuplicateGroup] | None = None


@dataclass(frozen=True)
class Upload:
    """A stored file. `warning` says why its text is missing or incomplete in the index.

    A mailbox or an archive has `member_count`, and its words are those of its members.
    """

    id: str
    word_count: int
    warning: str | None = None
    member_count: int | None = None


@dataclass(frozen=True)
class HitCounts:
    """What a term finds among `document_count` documents.

    `unique_hits` match no other term. `hits_with_families` includes the messages and attachments
    of the hits. `groups` has the counts for each value of the report's `group_by`, and under None
    those of the documents without one. A term omits the groups without a hit.
    """

    document_count: int
    hits: int
    unique_hits: int
    hits_with_families: int
    groups: dict[str | None, "HitCounts"] = field(default_factory=dict)


@dataclass(frozen=True)
class TermRow:
    """One term of a report, with either its `counts` or its `error`."""

    term: str
    counts: HitCounts | None
    error: str | None


@dataclass(frozen=True)
class TermReport:
    """The counts at `log_index`. `total` has the hits of any valid term."""

    log_index: int
    terms: list[TermRow]
    total: HitCounts


def list_keywords(keywords: Iterable[str]) -> list[str]:
    # A string satisfies Iterable[str], but would be split into characters.
    if isinstance(keywords, str):
        raise TypeError(f"expected a list of keywords, got the string {keywords!r}")
    return list(keywords)
