"""`tidepool.guest` is imported by whatever Python a job brings."""

import ast
from pathlib import Path

from tidepool import guest


def test_its_syntax_is_that_of_python_3_6():
    assert ast.parse(Path(guest.__file__).read_text(), feature_version=(3, 6)).body


def test_it_needs_nothing_of_python_3_7():
    assert "from __future__ import annotations" not in Path(guest.__file__).read_text()


def test_no_annotation_that_is_evaluated_has_a_subscript():
    tree = ast.parse(Path(guest.__file__).read_text())
    in_classes = [each for node in tree.body if isinstance(node, ast.ClassDef) for each in node.body]
    nodes = [
        *tree.body,
        *in_classes,
        *(each for each in ast.walk(tree) if not isinstance(each, ast.AnnAssign)),
    ]
    annotations = [getattr(node, name, None) for node in nodes for name in ("annotation", "returns")]
    assert {type(each) for each in annotations if each} == {ast.Name, ast.Constant}
