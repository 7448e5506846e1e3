"""A generated corpus, random searches, and an independent model of their replies."""

import collections
import re

LETTERS = "bcdfgklmnprt"
WORDS = [f"{a}o{b}a{c}ox" for a in LETTERS for b in LETTERS for c in LETTERS]
WORDS[20:23] = ["terminate", "terminated", "termination"]
WORD_WEIGHTS = [1 / rank for rank in range(1, len(WORDS) + 1)]
FIELDS = ["amount", "client", "date", "date.month", "date.year", "matter", "office"]
SECRET_LABEL, SECRET_WORD, SECRET_PHRASE = "matter:secret", "zebulon", f"{WORDS[3]} falcon"


def choose_words(generator, count):
    return generator.choices(WORDS, WORD_WEIGHTS, k=count)


def create_document(generator, document_id, is_secret=False):
    """Every wall of `READERS` hides a document that `is_secret`. Each also hides some others."""
    words = choose_words(generator, generator.randint(5, 90))
    labels = [f"client:c{int(generator.paretovariate(0.8)) % 40}", f"office:o{len(words) % 3}"]
    labels += [f"amount:{generator.randrange(500)}" for _ in range(generator.randrange(3))]
    if generator.random() < 0.8:
        labels.append(f"date:{generator.randint(2001, 2009)}-0{generator.randint(1, 9)}-15")
    if is_secret or generator.random() < 0.05:
        labels.append(SECRET_LABEL)
    for text, share in [(SECRET_WORD, 0.002), (SECRET_PHRASE, 0.01), ("falcon", 0.01)]:
        if is_secret or generator.random() < share:
            words.insert(generator.randrange(len(words)), text)
    return {"id": document_id, "keywords": sorted(set(labels)), "text": " ".join(words)}


class ModelDocument:
    def __init__(self, document):
        self.id, self.labels = document["id"], set(document["keywords"])
        self.text, self.words = f" {document['text']} ", document["text"].split()
        self.word_set = set(self.words)

    def list_values(self, field):
        name, _, part = field.partition(".")
        values = {label.split(":")[1] for label in self.labels if label.startswith(f"{name}:")}
        return {value[: {"year": 4, "month": 7}.get(part)] for value in values}

    def has_proximity(self, first, second, offsets):
        return {first, second} <= self.word_set and any(
            0 <= index + offset < len(self.words) and self.words[index + offset] == second
            for index, word in enumerate(self.words)
            if word == first
            for offset in offsets
        )


# The options of each API key, and the documents that it may read.
READERS = {
    "label": ([f"--deny={SECRET_LABEL}"], lambda d: SECRET_LABEL not in d.labels),
    "word": ([f"--deny={SECRET_WORD}"], lambda d: SECRET_WORD not in d.word_set),
    "phrase": ([f"--deny={SECRET_PHRASE}"], lambda d: f" {SECRET_PHRASE} " not in d.text),
    "office": (
        ["--require=office:o1", f"--deny={SECRET_WORD}", "--deny=client:c2"],
        lambda d: (
            d.labels & {"office:o1", "client:c2"} == {"office:o1"} and SECRET_WORD not in d.word_set
        ),
    ),
}


def create_term(generator):
    """Return the text of a term and its predicate."""
    first, second = choose_words(generator, 2)
    while first == second:
        second = generator.choice(WORDS[:30])
    rare, prefix = generator.choice(WORDS), first[: generator.randint(2, 5)]
    client, low = f"client:c{generator.randrange(8)}", generator.randrange(400)
    year = str(generator.randint(2001, 2009))
    pattern = re.compile(f" {second} {prefix}")
    terms = {
        first: lambda d: first in d.word_set,
        rare: lambda d: rare in d.word_set,
        "falcon": lambda d: "falcon" in d.word_set,
        client: lambda d: client in d.labels,
        f'"{first} {second}"': lambda d: f" {first} {second} " in d.text,
        f"{prefix}*": lambda d: f" {prefix}" in d.text,
        f'"{second} {prefix}*"': lambda d: bool(pattern.search(d.text)),
        f"({first} w/3 {second})": lambda d: d.has_proximity(first, second, range(-3, 4)),
        f"({first} pre/4 {second})": lambda d: d.has_proximity(first, second, range(1, 5)),
        "terminate~": lambda d: " terminat" in d.text,
        f"amount:{low}..{low + 20}": lambda d: any(
            low <= int(value) <= low + 20 for value in d.list_values("amount")
        ),
        f"amount:{low}..": lambda d: any(low <= int(value) for value in d.list_values("amount")),
        f"date:{year}": lambda d: year in d.list_values("date.year"),
        "amount:*": lambda d: bool(d.list_values("amount")),
    }
    return generator.choice(list(terms.items()))


def create_query(generator):
    (a, has_a), (b, has_b), (c, has_c) = (create_term(generator) for _ in range(3))
    return generator.choice(
        [
            (a, has_a),
            (a, has_a),
            (f"{a} AND {b}", lambda d: has_a(d) and has_b(d)),
            (f"{a} OR {b}", lambda d: has_a(d) or has_b(d)),
            (f"({a} OR {b}) NOT {c}", lambda d: (has_a(d) or has_b(d)) and not has_c(d)),
            (f"* NOT {a}", lambda d: not has_a(d)),
        ]
    )


def create_search(generator):
    """Return the body of a search and its predicate."""
    query, predicate = create_query(generator)
    body = {"query": query}
    limit = generator.choice([None, 0, 1, 7, 20, 100, 400])
    if limit is not None:
        body |= {"limit": limit, "count": limit == 0 or generator.random() < 0.5}
    sort = generator.choice([None, None, "relevance", "relevance", "date", "amount:desc"])
    if sort:
        body["sort"] = generator.choice(["amount:asc", sort]) if ":" in sort else sort
    if generator.random() < 0.3:
        body["facets"] = generator.sample(["client", "amount", "date.year", "matter"], 2)
        body["facet_limit"] = generator.choice([2, 100])
    if generator.random() < 0.15:
        body["list_fields"] = True
    if limit in (1, 7, 20) and (sort == "relevance" or generator.random() < 0.3):
        body["include"] = ["metadata", "excerpts"][: generator.randint(1, 2)]
    return body, predicate


def sort_counts(counts):
    return sorted(counts.items(), key=lambda item: (-item[1], item[0]))


def get_sort_key(sort, document):
    if sort == "date":
        return min((-int(v.replace("-", "")) for v in document.list_values("date")), default=0)
    sign = -1 if sort == "amount:desc" else 1
    return min((sign * int(value) for value in document.list_values("amount")), default=10**6)


def find_model_error(body, pages, matches):
    """Return how the consecutive `pages` of a search contradict the documents in `matches`."""
    by_id = {document.id: document for document in matches}
    ids = [document_id for page in pages for document_id in page["ids"]]
    limit = body.get("limit", len(matches))
    if len(set(ids)) != len(ids) or not set(ids) <= by_id.keys():
        return f"repeated or unexpected IDs {sorted(set(ids) - by_id.keys())[:5]}"
    if len(ids) != min(len(matches), limit * len(pages)):
        return f"{len(ids)} IDs of {len(matches)} in {len(pages)} pages"
    if limit and len(ids) < len(matches) and not pages[-1]["cursor"]:
        return "the last page lacks a cursor"
    if body.get("sort", "relevance") != "relevance":
        keys = sorted(get_sort_key(body["sort"], document) for document in matches)
        if [get_sort_key(body["sort"], by_id[key]) for key in ids] != keys[: len(ids)]:
            return "wrong order"
    hits = [hit for page in pages for hit in page.get("hits", [])]
    scores = [hit["score"] or 0 for hit in hits]
    if scores != sorted(scores, reverse=True):
        return "ascending scores"
    if any(set(hit["labels"]) != by_id[hit["id"]].labels for hit in hits):
        return "wrong labels of a hit"
    expected = {"count": len(matches) if body.get("count", True) else None}
    if "facets" in body:
        expected["facets"] = {}
    for field in body.get("facets", []):
        counts = collections.Counter(v for d in matches for v in d.list_values(field))
        counts = sort_counts(counts)[: body["facet_limit"]]
        expected["facets"][field] = [{"value": value, "count": count} for value, count in counts]
    if body.get("list_fields"):
        names = (name for d in matches for name in FIELDS if d.list_values(name))
        counts = sort_counts(collections.Counter(names))
        expected["fields"] = [{"name": name, "count": count} for name, count in counts]
    for page in pages:
        for key, value in expected.items():
            if page[key] != value:
                return f"{key} is {page[key]}, expected {value}"
    return None
