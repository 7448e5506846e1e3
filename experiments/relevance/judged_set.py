"""Derives known-item queries from court opinions and contracts. Each has one relevant document."""

import json
import math
import random
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

WORD = re.compile(r"[^\W_]+")
CASE_NAME = re.compile(r"^\s*(\S.{1,200}?) v\. (.{2,200}?)\s*$", re.MULTILINE)
CONTRACT_TYPE = re.compile(r"([A-Za-z]+) (?:agreement|contract)", re.IGNORECASE)
DEFINED_PARTY = re.compile(r"((?:[A-Z][A-Za-z]+,? ){1,3})(?:Inc|INC|LLC|Ltd|Corp|CORP|Limited)")
# With fewer matches, any order has the document near the top.
MIN_MATCH_COUNT = 5
# A word in more of the documents is not one that a user would remember.
MAX_DOCUMENT_SHARE = 0.5
PASSAGE_WORDS = 40


@dataclass
class Document:
    id: str
    text: str
    words: list[str]


@dataclass
class JudgedQuery:
    kind: str
    words: list[str]
    document_id: str

    def is_for_tuning(self) -> bool:
        return zlib.crc32(self.document_id.encode()) % 2 == 0


def split_words(text: str) -> list[str]:
    return WORD.findall(text.lower())


def read_documents(opinions_path: Path, contracts_directory: Path) -> list[Document]:
    with opinions_path.open() as lines:
        texts = {line["id"]: line["text"] for line in map(json.loads, lines)}
    for path in sorted(contracts_directory.glob("*.txt")):
        texts[f"contract-{path.stem}"] = path.read_text()
    return [Document(id, text, split_words(text)) for id, text in texts.items()]


def index_words(documents: list[Document]) -> dict[str, set[int]]:
    postings: dict[str, set[int]] = defaultdict(set)
    for index, document in enumerate(documents):
        for word in document.words:
            postings[word].add(index)
    return postings


def iter_names(document: Document, generator: random.Random) -> Iterator[tuple[str, list[str]]]:
    """Yields the queries of a user who knows what the document is called."""

    def choose_word(name: str) -> list[str]:
        words = [word.lower() for word in re.findall(r"\b[A-Z]{3,}\b", name)]
        return generator.sample(words, min(len(words), 1))

    if document.id.startswith("opinion"):
        if name := CASE_NAME.search(document.text[:600]):
            first, second = choose_word(name[1]), choose_word(name[2])
            if first and second:
                yield "case name", [*first, "v", *second]
                yield "one party", generator.choice([first, second])
    elif contract_type := CONTRACT_TYPE.search(document.id.replace("_", " ")):
        for party in DEFINED_PARTY.findall(document.text[:3000])[:2]:
            words = [generator.choice(split_words(party)), contract_type[1].lower(), "agreement"]
            yield "party and type", words


def iter_memories(
    document: Document, idf: dict[str, float], generator: random.Random
) -> Iterator[tuple[str, list[str]]]:
    """Yields the queries of a user who remembers some words of the document."""

    def sample_words(words: list[str], idf_exponent: int, count: int) -> list[str]:
        counts = Counter(word for word in words if word in idf)
        weights = {word: counts[word] * idf[word] ** idf_exponent for word in counts}
        order = sorted(weights, key=lambda word: generator.expovariate(weights[word]))
        return order[:count]

    start = generator.randrange(max(len(document.words) - PASSAGE_WORDS, 1))
    yield "frequent words", sample_words(document.words, 0, 3)
    yield "distinctive words", sample_words(document.words, 1, 2)
    yield "passage", sample_words(document.words[start : start + PASSAGE_WORDS], 0, 3)
    yield "summary", sample_words(document.words[:300], 1, 2)


def derive_queries(documents: list[Document]) -> list[JudgedQuery]:
    postings = index_words(documents)
    idf = {
        word: math.log(len(documents) / len(indexes))
        for word, indexes in postings.items()
        if word.isascii() and word.isalpha() and len(word) > 2
        if len(indexes) <= MAX_DOCUMENT_SHARE * len(documents)
    }
    generator = random.Random(1)
    queries = []
    for index, document in enumerate(documents):
        candidates = [*iter_names(document, generator), *iter_memories(document, idf, generator)]
        for kind, words in candidates:
            matches = set.intersection(*(postings[word] for word in words)) if words else set()
            if index in matches and len(matches) >= MIN_MATCH_COUNT:
                queries.append(JudgedQuery(kind, list(dict.fromkeys(words)), document.id))
    return queries
