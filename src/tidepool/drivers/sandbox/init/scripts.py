"""What a running script's own text says that it will do next. What is not plain there counts as unknown."""

import os
import re

from tidepool.drivers.sandbox.init.procfs import read_proc

MOST_BYTES, LONGEST_LINE = 1 << 16, 2000
SHELLS = ("sh", "dash", "bash", "ksh", "zsh", "busybox")
_QUOTED = re.compile(r"""(?<!\S)#.*|'[^']*'|"(?:\\.|[^"\\])*"|\\.|\\\n""")
_KEYWORD = re.compile(r"(?:^|[;&|({\n]|\b(?:do|then|else)\b)[ \t]*(for|while|until|done)\b")
_MOVES_ON = re.compile(r"\b(for|read|shift|let|set|eval|source)\b|\w\+?=(?!\$\?)|\$\(|\(\(|`")
_TESTS_FOR_85 = re.compile(r"(=|-eq|-ne)\s*85\b")


def repeats_after_85(pid: str, words: "list[bytes]") -> bool:
    """Whether that script pipes input to the program with these words only in loops that wait out its 85."""
    program, text = _script_of(pid)
    if program not in SHELLS:
        return False
    text = _unquoted(text)
    name = re.escape(os.path.basename(os.fsdecode(words[0])))
    named = re.compile(rf"(?<![\w.-]){name}(?![\w.-])|\|\s*\$")
    steps = [each for each in re.finditer(r"[^;\n]+", text) if re.search(r"(?<!\|)\|(?!\|)|<", each[0])]
    script = [os.path.basename(os.fsdecode(each)) for each in words[1:2] if b"." in each or b"/" in each]
    steps = [each for each in steps if named.search(each[0]) or any(one in each[0] for one in script)]
    return bool(steps) and all(_is_repeated(text, *each.span()) for each in steps)


def _is_repeated(text: str, start: int, end: int) -> bool:
    step = text[start:end]
    loop = next((text[first:last] for first, last in _loops(text) if first < end < last), "")
    if _MOVES_ON.search(loop) or not re.search(r"\b(echo|printf)\b|<<", step):
        return False
    if re.match(r"\s*((do|then|else)\s+)?(until|while\s+!)\s", step):
        return "||" not in step and bool(re.match(r"[;\s]*do\b", text[end:]))
    return bool(loop and (_TESTS_FOR_85.search(loop) or re.search(r"&&\s*break\s*$", step)))


def _loops(text: str) -> "list[tuple[int, int]]":
    """Inner ones first."""
    begun: list[int] = []
    found = []
    for each in _KEYWORD.finditer(text):
        if each[1] != "done":
            begun.append(each.start(1))
        elif begun:
            found.append((begun.pop(), each.end(1)))
    return found


def _unquoted(text: str) -> str:
    """Without comments and strings, but for those of one word."""
    return _QUOTED.sub(
        lambda each: each[0][1:-1] * bool(re.fullmatch(r"""["'][$\w./{}?]+.""", each[0])), text
    )


def _script_of(pid: str) -> "tuple[str, str]":
    """Its interpreter, and its text if that can be found."""
    words = [os.fsdecode(each) for each in read_proc(pid, "cmdline").split(b"\0")[1:-1]]
    words = [each for each in words if each != "pipefail"]
    at = next((at for at, each in enumerate(words) if not each.startswith("-")), None)
    try:
        program = os.path.basename(os.readlink(f"/proc/{pid}/exe"))
        if at is None or not (program in SHELLS or program.startswith("python")):
            return program, ""
        text = words[at]
        if not any(re.fullmatch(r"-\w*c\w*", each) for each in words[:at]):
            path = f"/proc/{pid}/{'root' if text.startswith('/') else 'cwd'}/{text}"
            with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW), "rb") as file:
                text = os.fsdecode(os.pread(file.fileno(), MOST_BYTES, 0))
    except OSError:
        return "", ""
    is_small = len(os.fsencode(text)) < MOST_BYTES and max(map(len, text.split("\n"))) < LONGEST_LINE
    return program, text * is_small
