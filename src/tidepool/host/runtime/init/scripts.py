"""What a running script's own text says that it will do next. What is not plain there counts as unknown."""

import os
import re

from tidepool.host.runtime.init.procfs import read_proc, status_of

MOST_BYTES, LONGEST_LINE = 1 << 16, 2000
SHELLS = ("sh", "dash", "bash", "ksh", "zsh", "busybox")
_QUOTED = re.compile(r"""(?<!\S)#.*|'[^']*'|"(?:\\.|[^"\\])*"|\\.|\\\n""")
_KEYWORD = re.compile(r"(?:^|[;&|({\n]|\b(?:do|then|else)\b)[ \t]*(for|while|until|done)\b")
_FOR_EVER = re.compile(r"while\s+(:|true|\[ 1 \]|sleep \S+?)\s*[;\n]")
_WAY_OUT = re.compile(r"\b(break|exit|return|raise|quit|exec|kill)\b")
_MOVES_ON = re.compile(r"\b(for|read|shift|let|set|eval|source)\b|\w\+?=(?!\$\?)|\$\(|\(\(|`")
_ENDS_AT_AN_ERROR = re.compile(r"\b(set|sh|bash|dash)[ \0]+(-\w+[ \0]+)*-\w*e|errexit|\bERR\b")
_WATCHING_COMMANDS = {
    *(
        ":",
        "true",
        "sleep",
        "date",
        "echo",
        "printf",
        "cat",
        "free",
        "ps",
        "top",
        "df",
        "du",
        "uptime",
        "vmstat",
    ),
    *("nvidia-smi", "head", "tail", "sort", "tee", "done"),
}
_WATCHING_CALL = re.compile(
    r"print|open|round|sleep|(time|psutil|datetime)\..*|.*\.(write|flush|read|getloadavg)"
)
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


def never_ends(pid: str) -> bool:
    """Whether each loop in which that script may now be sleeping has no way out."""
    program, text = _script_of(pid)
    if program.startswith("python"):
        loops = [each for each in _while_blocks(text) if re.match(r"\s*while (True|1):", each)]
        body = "\n".join(loops)  # any other call, or an index, may raise the error that ends it
        has_way_out = _WAY_OUT.search(body) or not all(
            map(_WATCHING_CALL.fullmatch, re.findall(r"([\w.]+)[(\[]", body))
        )
        is_asleep = "nanosleep" in read_proc(pid, "wchan").decode() and status_of(pid, b"Threads") == "1"
        return (
            is_asleep
            and not has_way_out
            and 0 < text.count("sleep(") == sum(each.count("sleep(") for each in loops)
        )
    is_strict = bool(_ENDS_AT_AN_ERROR.search(os.fsdecode(read_proc(pid, "cmdline")) + text))
    text = _unquoted(text)
    is_strict |= bool({".", "source", "eval"} & set(_commands(text)))  # any command may then be a function
    is_strict |= b"BASH_FUNC_" in read_proc(pid, "environ")
    sleep = "(?!)"  # a subshell that is not asleep may be in any part of the text
    for child in read_proc(pid, f"task/{pid}/children").decode().split():
        if found := re.fullmatch(rb"sleep\0([\w.]+)\0", read_proc(child, "cmdline")):
            sleep = rf"sleep +({re.escape(found[1].decode())}(?![\w.])|[^\d. ])"
    loops = [loop for start, end in _loops(text) if re.search(sleep, loop := text[start:end])]
    are_all = len(re.findall(sleep, text)) == len(re.findall(sleep, "\n".join(loops)))
    others = {name for loop in loops for name in _commands(loop)} - _WATCHING_COMMANDS
    functions = set(re.findall(r"([\w-]+) *\(\)", text) + re.findall(r"\bfunction +([\w-]+)", text))
    if (
        (others and is_strict)
        or (others & functions and _WAY_OUT.search(_in_functions(text)))
        or others & {".", "source", "eval"}
    ):
        return False
    return (
        bool(loops) and are_all and all(_FOR_EVER.match(each) and not _WAY_OUT.search(each) for each in loops)
    )


def _in_functions(text: str) -> str:
    """One whose end is not plain takes all the rest."""
    found = ""
    for each in re.finditer(r"[\w-] *\(\)\s*|\bfunction +[\w-]+\s*", text):
        rest, depth = text[each.end() :], 0
        for brace in re.finditer(r"[{}]", rest) if rest.startswith("{") else ():
            if not (depth := depth + (1 if brace[0] == "{" else -1)):
                rest = rest[: brace.start()]
                break
        found += f"{rest}\n"
    return found


def _commands(text: str) -> "list[str]":
    steps = re.split(r"[;|(\n`]|(?<!>)&|\b(?:while|do|then|else)\b", text)
    return [each.split()[0] for each in steps if each.strip()]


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


def _while_blocks(text: str) -> "list[str]":
    return [each[0] for each in re.finditer(r"(?m)^([ \t]*)while\b.*(\n+\1[ \t].*)*", text)]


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
