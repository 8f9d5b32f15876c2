"""Calls that fail unless the request and the answer are as the OpenAPI file says."""

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import yaml
from jsonschema import Draft202012Validator

DOCS = Path(__file__).parents[2] / "docs"
CLIENT_GUIDE = Path(__file__).parents[2] / "clients/README.md"
JSON = "application/json"
BINARY = "application/octet-stream"

Server = Callable[[], HTTPConnection]


def closed(schema: Any) -> Any:
    """Clients must allow new fields, but our own servers may send none that is undocumented."""
    if isinstance(schema, list):
        return [closed(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    default = {"additionalProperties": False} if "properties" in schema else {}
    return default | {key: closed(value) for key, value in schema.items()}


DOCUMENT = closed(yaml.safe_load((DOCS / "openapi.yaml").read_text()))
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, item in DOCUMENT["paths"].items()
    for method, operation in item.items()
    if method in ("get", "post", "put")
}
DOCUMENTED = {
    (name, int(status))
    for name, (_, _, operation) in OPERATIONS.items()
    for status in operation["responses"]
}
PROVOKED: set[tuple[str, int]] = set()


def resolved(node: Any) -> Any:
    if "$ref" not in node:
        return node
    _, _, section, name = node["$ref"].split("/")
    return DOCUMENT["components"][section][name]


def validate(value: Any, schema: Any) -> None:
    Draft202012Validator(schema | {"components": DOCUMENT["components"]}).validate(value)


@dataclass
class Call:
    """A request that has been sent."""

    name: str
    connection: HTTPConnection

    def finish(self) -> tuple[int, Any]:
        reply = self.connection.getresponse()
        body: Any = reply.read()
        self.connection.close()
        assert (self.name, reply.status) in DOCUMENTED, body
        documented = resolved(OPERATIONS[self.name][2]["responses"][str(reply.status)])
        if "content" in documented:
            kind = reply.headers.get_content_type()
            media = documented["content"][kind]
            if "schema" in media:
                body = json.loads(body) if kind == JSON else body.decode()
                validate(body, media["schema"])
        else:
            assert body == b""
        PROVOKED.add((self.name, reply.status))
        return reply.status, body

    def expect(self, status: int) -> Any:
        found, body = self.finish()
        assert found == status, body
        return body


def call(
    server: Server,
    name: str,
    body: dict[str, Any] | bytes | Iterator[bytes] | None = None,
    headers: dict[str, str] | None = None,
    **parameters: Any,
) -> Call:
    """A JSON body must fit its schema. Bytes go as they are, and an iterator's in chunks."""
    method, path, operation = OPERATIONS[name]
    known = {resolved(parameter)["name"] for parameter in operation.get("parameters", [])}
    assert known >= parameters.keys()
    query = {key: value for key, value in parameters.items() if f"{{{key}}}" not in path}
    url = path.format(**parameters) + (f"?{urlencode(query)}" if query else "")
    kind = JSON if isinstance(body, dict) else BINARY
    if isinstance(body, dict):
        validate(body, operation["requestBody"]["content"][JSON]["schema"])
        body = json.dumps(body).encode()
    connection = server()
    connection.request(method, url, body, {"Content-Type": kind} | (headers or {}))
    return Call(name, connection)
