"""Reads a sent message as the ledger does, so that a report can be compared with it.

The ledger accepts some documents that are not well-formed, and that expat therefore refuses, such
as one with `--` in a comment. Only the ledger validates, so this reader refuses no markup.
"""

import re
import sys
from xml.etree.ElementTree import Element, SubElement

from ._xml_encoding import decode_document

XML_WHITESPACE = " \t\r\n"
# An unclosed token extends to the end, which keeps the time linear.
TOKEN = re.compile(
    r"""
      <!--.*?(?:-->|\Z)
    | <\?.*?(?:\?>|\Z)
    | <!\[CDATA\[(?P<literal>.*?)(?:]]>|\Z)
    | <(?P<name>[^ \t\r\n"'>]*+)(?P<attributes>(?:[^"'>]++|"[^"]*+"?|'[^']*+'?)*+)>?
    | (?P<text>[^<]+)
    """,
    re.DOTALL | re.VERBOSE,
)
ATTRIBUTE = re.compile(r"""([^ \t\r\n=]++)[ \t\r\n=]*+(?:"([^"]*)"|'([^']*)')?""")
ENTITIES = {"amp": "&", "apos": "'", "gt": ">", "lt": "<", "quot": '"'}
REFERENCE = re.compile(r"&(?:#0*([0-9]{1,7})|#x([0-9A-Fa-f]+)|(amp|apos|gt|lt|quot));")


def parse_message(message: bytes) -> Element | None:
    """Return the element of `message` with the `GrpHdr` or `Assgnmt`. Its tags are local names."""
    pending = [_parse_document(decode_document(message))]
    while pending:
        element = pending.pop()
        if any(child.tag in ("GrpHdr", "Assgnmt") for child in element):
            return element
        # A header can only quote a message.
        if element.tag != "AppHdr":
            pending.extend(reversed(element))
    return None


def _parse_document(document: str) -> Element:
    """Return the parent of the root. An element's `text` includes what follows its children."""
    root = Element("")
    open_elements: list[tuple[Element, list[str]]] = [(root, [])]
    for token in TOKEN.finditer(document):
        name, (element, texts) = token["name"], open_elements[-1]
        if name is None:
            texts.append(token["literal"] or _resolve_references(token["text"] or ""))
        elif not name.startswith("/"):
            pairs = ATTRIBUTE.findall(token["attributes"])
            attributes = {key: _resolve_references(left or right) for key, left, right in pairs}
            child = SubElement(element, name.removesuffix("/").split(":", 1)[-1], attributes)
            if not token[0].endswith("/>"):
                open_elements.append((child, []))
        elif element is not root:
            element.text = "".join(open_elements.pop()[1])
    return root


def _resolve_references(text: str) -> str:
    def resolve_reference(match: re.Match[str]) -> str:
        if match[3]:
            return ENTITIES[match[3]]
        return chr(min(int(match[1]) if match[1] else int(match[2], 16), sys.maxunicode))

    return REFERENCE.sub(resolve_reference, text)
