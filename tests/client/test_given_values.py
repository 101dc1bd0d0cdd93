"""What a user gives a sweep reaches its jobs, or is refused."""

import pytest

from tidepool.client import TidepoolError
from tidepool.client.inputs import listed
from tidepool.client.table import Table, read_table


def test_only_quotes_keep_outer_spaces(tmp_path):
    (tmp_path / "t").write_text('a,b\n" x ", y \n')
    assert read_table(tmp_path / "t", ["{a}{b}"]).rows == [{"a": " x ", "b": "y"}]


@pytest.mark.parametrize("name", ["treatment.group", "dose (mg)", "2020"])
def test_a_missing_column_is_refused_whatever_its_name(name):
    with pytest.raises(TidepoolError, match="has no column"):
        Table.of([{"a": 1}]).require_columns([f"{{{name}}}"])


def test_paths_from_an_iterator_can_be_read_twice():
    assert listed(iter("ab")) == ["a", "b"]
