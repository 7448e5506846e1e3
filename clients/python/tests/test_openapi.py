"""The OpenAPI description against a gateway's replies."""

import httpx
import pytest
from jsonschema import Draft202012Validator


@pytest.fixture(scope="module")
def gateway(cluster):
    headers = {"Authorization": f"Bearer {cluster['api_key']}"}
    with httpx.Client(base_url=cluster["url"], headers=headers, timeout=120) as gateway:
        yield gateway


def get_reply_schema(operation):
    content = operation["responses"].get("200", {}).get("content", {})
    return content.get("application/json", {}).get("schema")


def list_keys(value):
    if isinstance(value, dict):
        return {*value, *list_keys(list(value.values()))}
    return {key for item in value for key in list_keys(item)} if isinstance(value, list) else set()


def test_every_json_reply_has_a_type(gateway):
    untyped_operations = [
        operation["operationId"]
        for path in gateway.get("/openapi.json").json()["paths"].values()
        for operation in path.values()
        if get_reply_schema(operation) in ({"type": "object"}, {})
    ]
    assert untyped_operations == []


@pytest.mark.parametrize(
    ("method", "template", "body"),
    [
        ("get", "/health", None),
        ("get", "/v1/status", None),
        ("post", "/v1/verify", None),
        ("post", "/v1/compact", None),
        ("post", "/v1/accept-loss", None),
        ("get", "/v1/sign-on/availability", None),
        ("put", "/v1/nodes/{number}/zone", {"zone": "A"}),
        ("put", "/v1/groups/{name}", {"scope": "read", "all_documents": True}),
        ("delete", "/v1/groups/{name}", None),
        ("put", "/v1/walls/{name}", {"deny": ["client:a"], "people": ["nobody"]}),
        ("delete", "/v1/walls/{name}", None),
    ],
)
def test_reply_matches_its_schema(gateway, method, template, body):
    description = gateway.get("/openapi.json").json()
    schema = get_reply_schema(description["paths"][template][method])
    reply = gateway.request(method, template.format(name="example", number=1), json=body)
    assert reply.status_code == 200, reply.text
    Draft202012Validator(schema | {"components": description["components"]}).validate(reply.json())
    assert list_keys(reply.json()) <= list_keys(description["components"])
