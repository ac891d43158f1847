"""Prints each broken reference in the working directory's tracked files, and exits with 1 if any."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r'(?:\]\(|src=")(?![a-z]+:)([^)"\s]+)')
PAGE_MENTION = re.compile(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?")


@cache
def list_anchors(page: Path) -> set[str]:
    """Return the anchors that GitHub derives from the headings of `page`."""
    headings = HEADING.findall(CODE_BLOCK.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def iterate_references(source: Path) -> Iterator[tuple[Path, str]]:
    """Yield the target file and the anchor, possibly empty, of each reference in `source`."""
    text = source.read_text(errors="replace")
    if source.suffix == ".md":
        for link in RELATIVE_LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text))):
            path, _, anchor = link.partition("#")
            yield (source.parent / path if path else source), anchor
    # The journal describes past commits, so it may name pages that no longer exist.
    if source.parts[0] != "journal":
        for mention in PAGE_MENTION.findall(text):
            path, _, anchor = mention.partition("#")
            yield Path(path), anchor


def main() -> int:
    """Check every tracked file, and return the exit status."""
    sources = subprocess.check_output(["git", "ls-files"], text=True).splitlines()
    reference_count = broken_count = 0
    for source in sources:
        for target, anchor in iterate_references(Path(source)):
            reference_count += 1
            if not target.exists():
                print(f"{source}: {target} does not exist")
                broken_count += 1
            elif anchor and anchor not in list_anchors(target):
                print(f"{source}: {target} has no heading #{anchor}")
                broken_count += 1
    print(f"{broken_count} of {reference_count} references are broken")
    return int(broken_count > 0)


if __name__ == "__main__":
    sys.exit(main())
