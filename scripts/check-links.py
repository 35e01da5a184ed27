#!/usr/bin/env python3
"""Checks each relative link and anchor in Markdown files, and each page that other files name."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")
# An error message or a comment, such as: follow "Full disk" in docs/operations.md.
PAGE_REFERENCE = re.compile(r'(?:"([^"\\\n]+)\\?"[\s\\]+in )?\b((?:docs|journal)/[\w./-]+\.md)')


def format_anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def read_anchors(page: Path) -> set[str]:
    return set(map(format_anchor, HEADING.findall(CODE_BLOCK.sub("", page.read_text()))))


def find_references(file: Path) -> Iterator[tuple[Path, str]]:
    """Yields the path and the anchor, which can be empty, of each reference in `file`."""
    text = file.read_text(errors="replace")
    if file.suffix == ".md":
        for path, anchor in RELATIVE_LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text))):
            yield (file.parent / path if path else file), anchor
    for heading, path in PAGE_REFERENCE.findall(text):
        yield ROOT / path, format_anchor(heading)


def main() -> int:
    names = subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines()
    errors = [
        f"{name}: unresolved reference: path={path.resolve()}, anchor={anchor!r}"
        for name in names
        for path, anchor in find_references(ROOT / name)
        if not path.exists() or (anchor and anchor not in read_anchors(path))
    ]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
