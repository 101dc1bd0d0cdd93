"""The README's known issues and the expected failures name the same bugs."""

import ast
import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[1]
NO_TEST = "**No test.**"  # opens the paragraph of a bug's file that says why none can show it


@cache
def listed():
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    return {number: ROOT / path for path, number in re.findall(r"\((journal/bugs/(\d+)-[^)#]+)", section)}


@cache
def modules():
    texts = {path: path.read_text() for path in (ROOT / "tests").rglob("*.py") if path != Path(__file__)}
    marked = {path: ast.parse(text) for path, text in texts.items() if "xfail" in text}
    helpers = {each.name for tree in marked.values() for each in ast.walk(tree) if makes_a_mark(each)}
    users = {path: text for path, text in texts.items() if any(f"{name}(" in text for name in helpers)}
    return marked | {path: ast.parse(text) for path, text in users.items()}, helpers


def is_xfail(node):
    return isinstance(node, ast.Attribute) and node.attr == "xfail"


def makes_a_mark(node):
    last = node.body[-1] if isinstance(node, ast.FunctionDef) else None
    return isinstance(last, ast.Return) and is_xfail(getattr(last.value, "func", None))


def nodes():
    for path, tree in modules()[0].items():
        for node in ast.walk(tree):
            if isinstance(node, ast.expr):
                yield f"{path.relative_to(ROOT)}:{node.lineno}", node


def expected():
    """By place, the bug that a reason begins with, or else None."""
    bugs = {}
    for place, node in nodes():
        if not isinstance(node, ast.Call):
            continue
        reason = next((each.value for each in node.keywords if each.arg == "reason"), None)
        if getattr(node.func, "id", None) in modules()[1]:
            reason = reason or node.args[0]
        elif not is_xfail(node.func) or isinstance(reason, ast.Name):  # a helper's own
            continue
        found = re.match(r"(?:bug |journal/bugs/)?(\d+)", getattr(reason, "value", ""))
        bugs[place] = found and found[1]
    return bugs


def test_every_expected_failure_is_strict_and_says_what_it_raises():
    sound = set()
    for _, node in nodes():
        if isinstance(node, ast.Call) and is_xfail(node.func):
            options = {each.arg: ast.unparse(each.value) for each in node.keywords}
            if options.get("strict") == "True" and "raises" in options:
                sound.add(node.func)
    assert sound
    assert [place for place, node in nodes() if is_xfail(node) and node not in sound] == []


def test_every_expected_failure_names_a_known_issue():
    assert {place: bug for place, bug in expected().items() if bug not in listed()} == {}


def test_every_known_issue_has_an_expected_failure_or_says_why_not():
    shown = set(expected().values())
    assert listed()
    assert [
        bug for bug, file in listed().items() if bug not in shown and NO_TEST not in file.read_text()
    ] == []
