"""Lists of users, as people keep them."""

import pytest

from tidepool.client.user_list import read_users
from tidepool.model.access import NewUser
from tidepool.model.errors import TidepoolError

ADA, SEAN = "ada@north.edu", "s.o'brien+hpc@south.ac.uk"


def read(tmp_path, text):
    (tmp_path / "users.csv").write_bytes(text.encode())
    return read_users(tmp_path / "users.csv")


@pytest.mark.parametrize(
    "text",
    [
        f"\ufeffAda@North.EDU \r\n\r\n# the rest\r\n{SEAN},\r\n{ADA}",
        f'"Lovelace, Ada" <{ADA}>; Seán O\'Brien <{SEAN}>;',
        f"E-mail address\nmailto:{ADA}\nSeán <{SEAN}>\n",
        f"Staff, 2027\n\n;Name;Email\n;Lovelace, Ada;{ADA}\n;;\n;Name;Email\n;Seán;{SEAN}\n",
    ],
)
def test_names_alone(tmp_path, text):
    assert read(tmp_path, text)[0] == [NewUser(ADA), NewUser(SEAN)]


def test_a_table_gives_settings_and_names_the_columns_that_it_leaves_out(tmp_path):
    text = f"Name\tGroup\tUser\tShares\tQuota\nAda L\t Fi\u0301sica  A\tada\t2,00\t1 TB\nSeán\t\t{SEAN}\n"
    assert read(tmp_path, text) == ([NewUser("ada", "Física A", 2, 1 << 40), NewUser(SEAN)], ["Name"])


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("", "names no users"),
        (f"{ADA},physics\n", "line 1: .* needs a heading"),
        (f"email\n{ADA}\nbob\n", "line 3: 'bob' is no user's address"),
        ("user,shares\nada,1\nTotal,1\n", "line 3: 'Total'"),
        ("user,shares\nada,1.000\n", "line 2: shares must be a whole number"),
        ("user,group\nada,a\nada,b\n", "line 3: ada is also on line 2"),
        ("user,group\nada,Earth, Sea\n", "line 2: it has more values"),
        ("user\n../ada@north.edu\n", "not a valid user name"),
    ],
)
def test_what_is_not_clear_is_refused_with_its_line(tmp_path, text, words):
    with pytest.raises(TidepoolError, match=words):
        read(tmp_path, text)
