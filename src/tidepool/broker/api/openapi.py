"""The OpenAPI description, generated from the table of routes."""

import re
from importlib.metadata import version
from typing import Any

import msgspec

from tidepool.broker.metrics import PATH as METRICS_PATH
from tidepool.model.problem import Problem
from tidepool.model.routes import ROUTES, Route

_REFERENCE = "#/components/schemas/{name}"
_METRICS = {  # not JSON, so not in the table
    "operationId": "metrics",
    "summary": "The pool's metrics, in Prometheus's text format",
    "responses": {
        "200": {"description": "Metrics", "content": {"text/plain": {"schema": {"type": "string"}}}}
    },
}


def describe_api() -> dict[str, Any]:
    types = [Problem, *(kind for route in ROUTES.values() for kind in (route.request, route.answer))]
    _, schemas = msgspec.json.schema_components(types, ref_template=_REFERENCE)
    paths: dict[str, dict[str, Any]] = {}
    for name, route in ROUTES.items():
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(name, route, schemas)
    paths[METRICS_PATH] = {"get": _METRICS}
    return {
        "openapi": "3.1.0",
        "info": {"title": "Tidepool", "version": version("tidepool-cloud")},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(name: str, route: Route[Any, Any], schemas: dict[str, Any]) -> dict[str, Any]:
    operation: dict[str, Any] = {
        "operationId": name,
        "summary": route.summary + (" (administrators only)" if route.admin else ""),
        "parameters": [
            {"name": parameter, "in": "path", "required": True, "schema": {"type": "string"}}
            for parameter in re.findall(r"{(\w+)}", route.path)
        ],
        "responses": {
            "200": {"description": "Done, and durable", **_content(route.answer)},
            "default": {"description": "Refused; or with status 503, undecided", **_content(Problem)},
        },
    }
    if route.has_body:
        operation["requestBody"] = _content(route.request)
    else:
        query = schemas[route.request.__name__]
        operation["description"] = query.get("description", "")
        operation["parameters"] += [
            {"name": parameter, "in": "query", "schema": schema}
            for parameter, schema in query["properties"].items()
        ]
    return operation


def _content(kind: type) -> dict[str, Any]:
    return {"content": {"application/json": {"schema": {"$ref": _REFERENCE.format(name=kind.__name__)}}}}
