"""Which calls of a batch go without a fork."""

import pickle
import subprocess
import sys
from collections import defaultdict

import pytest

from tidepool.client.executor.job.purity import is_plain_data, is_pure

PURE = [
    "def f(x): return x * x",
    "import math\ndef f(n): return all(n % d for d in range(2, math.isqrt(n) + 1))",
    "from math import sqrt\nSCALE = 2, 3.0\ndef g(x): return sqrt(x)\ndef f(x, k=1): return g(x) * SCALE[k]",
    "def f(n): return n if n < 2 else f(n - 1) + f(n - 2)",
    "def f(text):\n seen = {}\n for w in text.split(): seen.setdefault(w, []).append(1)\n return seen",
    "def f(x):\n if x: raise ValueError(f'{x}')",
    "import functools\ndef g(a, b): return a + b\nf = functools.partial(g, 3)",
]
IMPURE = [
    "n = 0\ndef f(x):\n global n; n += 1",
    "seen = []\ndef f(x): seen.append(x)",
    "seen = ([],)\ndef f(x): seen[0].append(x)",
    "def f(x, seen=[]): seen.append(x)",
    "def f(x, *, seen={}): seen[x] = 1",
    "def make():\n n = 0\n def f(x):\n  nonlocal n; n += 1\n return f\nf = make()",
    "def make():\n n = 0\n def f(x):\n  def g():\n   nonlocal n; n += 1\n  g()\n return f\nf = make()",
    "def f(x): f.count = x",
    "def f(x): f.keys.append(x)\nf.keys = []",
    "def f(x): f.__dict__[x] = 1",
    "def f(x): (y for y in ()).gi_frame.f_globals[x] = 1",
    "def f(x): return '{0.__globals__[seen][1]}'.format(f)",
    "numbers = iter(range(9))\ndef f(x): return next(numbers)",
    "add = [].append\ndef f(x): add(x)",
    "import random\ndef f(x): return random.random()",
    "from random import random\ndef f(x): return random()",
    "def f(x):\n import math",
    "def f(x): open(x, 'w')",
    "def f(x): print(x)",
    "def f(x): getattr(f, x)",
    "def f(x): return undefined",
    "def g(x): print(x)\ndef f(xs): return [g(x) for x in xs]",
    "class Text(str): pass\nname = Text()\ndef f(x): return name + x",
    "class Oops(Exception): pass\ndef f(x): raise Oops",
    "import functools\nf = functools.cache(abs)",
    "import functools\ndef g(seen, x): seen.append(x)\nf = functools.partial(g, [])",
    "def f(x):\n match x:\n  case int(__class__=kind): return kind",
    "abs = print\ndef f(x): abs(x)",
]


@pytest.mark.parametrize("source", PURE + IMPURE)
def test_only_a_function_that_can_change_nothing_is_pure(source):
    exec(source, scope := {})
    assert is_pure(scope["f"]) == (source in PURE)


def test_only_new_built_in_values_are_plain_data():
    sent = pickle.dumps
    assert is_plain_data(sent(((1, [2.0, {"a": None}], b""), {})))
    assert not is_plain_data(sent(defaultdict(list)))
    assert not is_plain_data(sent(print))
    assert not is_plain_data(b"\x80\x04K\x01Q.")  # a set in its order, or a library's NaN


@pytest.mark.parametrize("adding", ["register_error('counting', lambda _: 0)", "register(lambda _: None)"])
def test_a_librarys_codec_or_handler_of_errors_is_noticed(adding):
    asking = "print(purity.has_only_pythons_codecs())"
    program = f"import codecs, {is_pure.__module__} as purity; {asking}; codecs.{adding}; {asking}"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "True\nFalse\n"
