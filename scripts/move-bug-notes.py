#!/usr/bin/env python3
"""Moves journal/bug-*.md to journal/bugs/, indexes them, and updates every reference.

Run it in the root of a clean checkout, then run checks/docs/run and commit. The files keep their
names, so that a mention such as `bug-066` still finds its note. A second run changes nothing.
"""

import os
import re
import subprocess
from pathlib import Path

BUG_DIRECTORY = Path("journal/bugs")
CODE_OR_LINK = re.compile(r"^ *```.*?^ *```|`[^`\n]*`|\]\((?![a-z]+:|#)([^)\s#]+)", re.M | re.S)

# The numbers of each subsystem's notes. Any other note is listed under OTHER_SUBSYSTEM.
SUBSYSTEMS = {
    "Restores, backups and rollbacks": "1-8 73-74 89-90 103-105 107 109 159 163 165 184 197 204 219 222 237-238 250 253-254 258-262 272 277 280 283",
    "Storage": "9-14 75 77 110-113 132 160 176-177 198 241 249 252 271 279 289",
    "ISO 20022": "15-20 47-48 50-51 85-86 100-101 133-147 170-172 178-181 183 201-203 223-224 239 255-256",
    "CSV import": "21-24 83-84 121-122 149-152 154-155 182 225 267-269 284-288",
    "HTTP API, limits and clients": "25-27 30-31 36 58-59 61 80 82 87 93 115 123-124 126 156-158 228 266",
    "Feeds, statements and reconciliation": "46 49 52 57 60 106 114 118 153 226",
    "Ledger time": "37 53-56 125 162 166-167 191-194 211-214 229-235 243 265 275-276",
    "Links, drains and leadership": "33-35 67 164 220 251 273",
    "Checkpoints and mirrors": "38-40 68 78-79 88 173 195-196 215 221 236 240 242 264 282",
    "Alarms and stopped channels": "42 66 76 131 148 175 185 187 199 210 278",
    "Proofs and audits": "41 43-45 65 81 116-117 120 161 169 174 200 205-207 209 216-217 227 244-248 257 263 274",
    "Members, keys and administration": "28-29 32 62 69-72 91-92 102 108 119 127 168 186 188-190 281",
    "Monitoring": "63-64 94 128-130 208 270",
}
OTHER_SUBSYSTEM = "Tests, documents and other"


def find_subsystem(note: Path) -> str:
    """Return the key of SUBSYSTEMS that lists the number of `note`."""
    number = int(note.name.split("-")[1])
    for subsystem, ranges in SUBSYSTEMS.items():
        for bounds in (item.split("-") for item in ranges.split()):
            if int(bounds[0]) <= number <= int(bounds[-1]):
                return subsystem
    return OTHER_SUBSYSTEM


def write_index() -> None:
    """Write the README of BUG_DIRECTORY, which lists each note under its subsystem."""
    notes = sorted(BUG_DIRECTORY.glob("bug-*.md"))
    lines = ["# Bug notes", "", "A new bug gets a paragraph in [its subsystem's file](../README.md), not a note here."]
    for subsystem in [*SUBSYSTEMS, OTHER_SUBSYSTEM]:
        lines += ["", f"## {subsystem}", ""]
        for note in notes:
            if find_subsystem(note) == subsystem:
                lines.append(f"- [{note.read_text().splitlines()[0].removeprefix('# ')}]({note.name})")
    (BUG_DIRECTORY / "README.md").write_text("\n".join(lines) + "\n")
    subprocess.run(["git", "add", str(BUG_DIRECTORY)], check=True)


def rewrite_links(text: str, source: Path, moves: dict[Path, Path]) -> str:
    """Return `text` with the relative links of `source` adjusted to `moves`."""

    def rewrite_link(match: re.Match[str]) -> str:
        if match[1] is None:
            return match[0]
        target = Path(os.path.normpath(source.parent / match[1]))
        if source not in moves and target not in moves:
            return match[0]
        return "](" + os.path.relpath(moves.get(target, target), moves.get(source, source).parent)

    return CODE_OR_LINK.sub(rewrite_link, text)


def main() -> None:
    """Rewrite the references, and then move the notes."""
    sources = [Path(name) for name in subprocess.check_output(["git", "ls-files"], text=True).splitlines()]
    moves = {path: BUG_DIRECTORY / path.name for path in sources if re.fullmatch(r"journal/bug-\d+-.*\.md", str(path))}
    for source in sources:
        try:
            original = source.read_bytes().decode()
        except (UnicodeDecodeError, IsADirectoryError):
            continue
        text = rewrite_links(original, source, moves) if source.suffix == ".md" else original
        text = re.sub(r"journal/(?=bug-\d)", f"{BUG_DIRECTORY}/", text)
        if source == Path("journal/README.md"):
            text = text.replace("numbered notes, `bug-NUMBER-*.md`", "numbered notes in [bugs/](bugs/README.md)")
        if text != original:
            source.write_bytes(text.encode())
    if moves:
        BUG_DIRECTORY.mkdir(exist_ok=True)
        subprocess.run(["git", "mv", *map(str, moves), str(BUG_DIRECTORY)], check=True)
        write_index()
    print(f"Moved {len(moves)} notes to {BUG_DIRECTORY}")


if __name__ == "__main__":
    main()
