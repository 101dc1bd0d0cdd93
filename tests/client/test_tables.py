"""A sweep's table, as spreadsheets save it and as people mistype it."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from tidepool.client import TidepoolError
from tidepool.client.arrays import folders_for
from tidepool.client.input_plan import InputPlan
from tidepool.client.table import Table, read_table
from tidepool.model.rows import as_sent, filled


@pytest.fixture
def read(tmp_path):
    def read(text, encoding="utf-8"):
        (tmp_path / "t").write_bytes(text.encode(encoding))
        return read_table(tmp_path / "t", ["{name}", "--rate={rate}"])

    return read


@pytest.mark.parametrize(
    "text",
    [
        'name,rate\n"é, b",007\nc,1.50',
        '\ufeff"name","rate"\r\n"é, b","007"\r\n"c","1.50"\r\n,\r\n\r\n',
        "name\trate\ré, b\t007\rc\t1.50\r",
        "sep=;\nname;rate;;\né, b;007;;\n;;;\nc;1.50;;\n",
        'rate , name\n007 , "é, b"\n1.50\xa0, c\n',
    ],
)
def test_values_stay_the_text_that_they_are(read, caplog, text):
    assert read(text).rows == [{"name": "é, b", "rate": "007"}, {"name": "c", "rate": "1.50"}]
    assert not caplog.text


@pytest.mark.parametrize(
    ("text", "warning"),
    [
        ("Spring runs,\n\nname,rate\na,1", "line 3 is taken as the header"),
        ("name,rate\n,per day\na,1", "line 2 (row 1) has nothing in 'name'"),
        ("name,rate\na,1\nTotal,1", "line 3 (row 2) looks like a total"),
        *[(f"name;rate\na;{value}", repr(value)) for value in ("1,5", "1.200,5", "\u22123", "#DIV/0!")],
    ],
)
def test_what_a_spreadsheet_may_have_added_is_pointed_out(read, caplog, text, warning):
    read(text)
    assert warning in caplog.text


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("name,Rate\na,1", "Did you mean {Rate}"),
        ("name,rate\na,1\nb", r"line 3 \(row 2\) has no text in the column 'rate'"),
        ("name,rate\na,1,5", "line 2 .* more values"),
        ('name,rate\n"a,1\nb,2', "line 2.*quotes"),
        ("name,rate,rate\na,1,2", "2 columns are called 'rate'"),
        ("name,rate\na,1\nname,rate", "repeats the header"),
        ("\ufeffname,rate\r\na,1\r\n\ufeffname,rate,\r\n", "repeats the header"),
        ("name,rate,\na,1,\n1,000,0.2", "line 3 .* more values"),
        ("rate,name,\n500,small,\n1,000,large", "line 3 .* more values"),
        ("name,\na,\nname,\nb,", "repeats the header"),
        ("name,rate\na,1\n#b,2", "line 3 .* starts with #"),
        ("name,rate\na,1\nb,2\nTotal,3", "line 4 .* total of 'rate'"),
        ("name,rate\n", "from 1 to"),
        ("", "needs a header"),
    ],
)
def test_a_broken_table_is_refused_with_its_line(read, text, cause):
    with pytest.raises(TidepoolError, match=cause):
        read(text)


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_another_encoding_is_not_guessed(read, encoding):
    with pytest.raises(TidepoolError, match="CSV UTF-8"):
        read("name,rate\né,1", encoding)


@pytest.mark.parametrize(("name", "cause"), [("b", "does not exist"), ("", "has nothing in 'name'")])
def test_a_row_without_its_file_is_refused_before_anything_is_sent(read, tmp_path, name, cause):
    (tmp_path / "a").touch()
    with pytest.raises(TidepoolError, match=f"line 3 .*{cause}"):
        InputPlan([f"{tmp_path}/{{name}}"], read(f"name,rate\na,1\n{name},2"), tmp_path)


@pytest.mark.parametrize("other", ["../x", "/etc", "", ".", "a", "a/", "a/inner"])
def test_no_row_sends_its_results_outside_or_among_anothers(other):
    views = [
        SimpleNamespace(lacks_row=False, id=f"1.{task}", row={"name": name})
        for task, name in enumerate(["a", other])
    ]
    with pytest.raises(TidepoolError, match=r"1\.1"):
        folders_for(views, Path("here"), "out/{name}")


@pytest.mark.parametrize("text", ["rate:.2f", "task:03d", "rate!r"])
def test_a_format_is_refused_and_can_be_escaped(text):
    table = Table.of([row := {"rate": "1"}])
    with pytest.raises(TidepoolError, match="has a format"):
        table.require_columns(["{" + text + "}"])
    assert not table.require_columns([escaped := "{{" + text + "}}", "{rate: .x} {rate:.x,b} {other:.2f}"])
    assert filled(as_sent(escaped, row), row) == "{" + text + "}"
