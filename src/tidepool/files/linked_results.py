"""Which of a pattern's links into data or software are replaced by their content. A guest runs this."""

import posixpath
import re


def stays_bare(pattern: str, has_other_matches: bool, link: str, target: str, is_folder: bool) -> bool:
    """A glob may also match, by chance, an input that was put in place as by `ln -s /data/ref.fa .`."""
    is_input = is_folder or posixpath.basename(link) == posixpath.basename(target)
    return is_input and has_other_matches and bool(re.search(r"[*?[]", pattern))
