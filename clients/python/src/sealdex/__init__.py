"""Client for the HTTP API of a Sealdex gateway."""

from sealdex._client import AsyncClient
from sealdex._sync_client import Client
from sealdex._types import (
    Delete,
    Document,
    DuplicateGroup,
    FacetValue,
    Hit,
    HitCounts,
    Hold,
    Job,
    NewMatches,
    Put,
    SavedSearch,
    SealdexError,
    Search,
    SearchResult,
    TermReport,
    TermRow,
    Text,
    Upload,
)

__all__ = [
    "AsyncClient",
    "Client",
    "Delete",
    "Document",
    "DuplicateGroup",
    "FacetValue",
    "Hit",
    "HitCounts",
    "Hold",
    "Job",
    "NewMatches",
    "Put",
    "SavedSearch",
    "SealdexError",
    "Search",
    "SearchResult",
    "TermReport",
    "TermRow",
    "Text",
    "Upload",
]
